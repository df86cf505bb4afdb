// Replaces the library functions that need the heap or an operating system.

extern "C" void sodium_misuse() { __builtin_trap(); }
extern "C" void abort() { __builtin_trap(); }
// NOLINTBEGIN(bugprone-reserved-identifier)
extern "C" void __assert_func(const char*, int, const char*, const char*) { __builtin_trap(); }
/// An image never exits, so it registers no destructors.
extern "C" int __aeabi_atexit(void*, void (*)(void*), void*) { return 0; }
void* __dso_handle = nullptr;
// NOLINTEND(bugprone-reserved-identifier)
