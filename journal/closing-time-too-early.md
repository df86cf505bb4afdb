# `closes_us` can be too early

**Open.** Found by `ValveFaultTest`, in 2 of about 5,000 fresh seeds: 7120531 and 7130167.

**Symptom.** A pump shows `open` with a `closes_us` that is 7 s or 71 s before the end of the controller's opening.

**Not traced,** for lack of time. The fix that [keeps an opening across a pump's restart](pump-image-drops-close.md) is the first suspect.

**Test.** The expected failure `KnownIssueClosingTimeIsTooEarly`.
