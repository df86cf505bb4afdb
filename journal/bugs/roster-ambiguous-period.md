# `4.900` metres was read as 4.9

**Found by** an independent test of plain use, with Excel's "Unicode Text".

**Cause.** A period counted as a possible thousands separator only beside semicolons. The delimiter says
nothing about that: Excel writes tabs in every locale.

**Fix.** A number that both separators can read is refused with any delimiter, unless another value decides.

**Cost.** A roster whose fractional metres all have three decimals and at most three digits before them needs one
other value with two.

**Test.** `test_ambiguous_metres_are_refused_with_any_delimiter` in `tests/blackbox/authority/test_authority_repetition.py`.
