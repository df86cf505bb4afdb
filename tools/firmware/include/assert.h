// Replaces newlib's header. A failed assertion traps, and the fault's address identifies it, so the
// image needs no file names, signatures or expressions.
#undef assert
// NOLINTNEXTLINE(readability-identifier-naming)
#define assert(...) ((__VA_ARGS__) ? (void)0 : __builtin_trap())
