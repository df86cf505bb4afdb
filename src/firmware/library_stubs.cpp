// Replaces the library functions that need the heap or an operating system, or are never called.

extern "C" void sodium_misuse() { __builtin_trap(); }
extern "C" void mbedtls_aes_setkey_dec() { __builtin_trap(); }
extern "C" void mbedtls_internal_aes_decrypt() { __builtin_trap(); }
extern "C" void abort() { __builtin_trap(); }
// NOLINTBEGIN(bugprone-reserved-identifier)
extern "C" void __assert_func(const char*, int, const char*, const char*) { __builtin_trap(); }
/// Never called: it replaces the only user of the table that the product's images omit.
extern "C" void __wrap_ge25519_scalarmult_base() { __builtin_trap(); }
/// An image never exits, so it registers no destructors.
extern "C" int __aeabi_atexit(void*, void (*)(void*), void*) { return 0; }
void* __dso_handle = nullptr;
// NOLINTEND(bugprone-reserved-identifier)
