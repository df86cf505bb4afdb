# A cancellation was withheld, and the cancelled image was installed

**Found by** an independent test, before the release, in two forms.

**How it showed.** A pump that waited for witnesses stored a cancellation and sent it to nobody. And a relay that had fetched one over the frozen link passed it on after 65 s.
Both times, a controller further on installed the image.

**Cause.** `may_serve_parts`, which [keeps an image behind the revocations](image-overtakes-revocation.md), held back every manifest. The wait for a newer file covers only direct neighbours, and 0.4.0 has none.

**Fix.** A source sends a cancellation whatever that predicate says.

**Rejected.** Exempting every withdrawal. The manifest of a newer image names its board and version, so it is still withheld.

**Cost.** A thief whose revocation the source lacks can get a cancellation: a signed serial without content.

**Test.** `UpdateServingTest.WaitingPumpServesACancellationButNoOtherManifest` and `RelayPassesOnACancellationFromTheFrozenLinkWithoutDelay`.
