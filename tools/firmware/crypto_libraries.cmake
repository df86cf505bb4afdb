# Builds crypto_libraries from Debian's sources of the libraries that the host programs link.

set(library_root ${PROJECT_BINARY_DIR}/sources)
execute_process(COMMAND ${CMAKE_CURRENT_LIST_DIR}/fetch_sources.sh ${library_root} libsodium mbedtls
                COMMAND_ERROR_IS_FATAL ANY)

set(sodium_root ${library_root}/libsodium/src/libsodium)
set(sodium_sources
    crypto_core/ed25519/core_ed25519.c
    crypto_core/ed25519/ref10/ed25519_ref10.c
    crypto_generichash/blake2b/ref/blake2b-compress-ref.c
    crypto_generichash/blake2b/ref/blake2b-ref.c
    crypto_generichash/blake2b/ref/generichash_blake2b.c
    crypto_generichash/crypto_generichash.c
    crypto_hash/sha512/cp/hash_sha512_cp.c
    crypto_scalarmult/crypto_scalarmult.c
    crypto_scalarmult/curve25519/ref10/x25519_ref10.c
    crypto_scalarmult/curve25519/scalarmult_curve25519.c
    crypto_scalarmult/ed25519/ref10/scalarmult_ed25519_ref10.c
    crypto_sign/crypto_sign.c
    crypto_sign/ed25519/ref10/keypair.c
    crypto_sign/ed25519/ref10/open.c
    crypto_sign/ed25519/ref10/sign.c
    crypto_verify/sodium/verify.c
    sodium/utils.c)
list(TRANSFORM sodium_sources PREPEND ${sodium_root}/)
configure_file(${library_root}/libsodium/builds/msvc/version.h include/sodium/version.h COPYONLY)

set(mbedtls_sources aes.c ccm.c cipher.c cipher_wrap.c memory_buffer_alloc.c platform.c platform_util.c)
list(TRANSFORM mbedtls_sources PREPEND ${library_root}/mbedtls/library/)

# These run for every frame; see journal/forwarding-cost.md.
set(hot_library_sources ${sodium_sources} ${mbedtls_sources})
list(FILTER hot_library_sources INCLUDE REGEX "/(aes|ccm|cipher|blake2b-compress-ref|blake2b-ref)\\.c$")
set_source_files_properties(${hot_library_sources} PROPERTIES COMPILE_OPTIONS -O3)

add_library(crypto_libraries STATIC ${sodium_sources} ${mbedtls_sources})
target_include_directories(crypto_libraries SYSTEM PUBLIC
  ${PROJECT_BINARY_DIR}/include ${sodium_root}/include ${sodium_root}/include/sodium
  ${library_root}/mbedtls/include)
target_compile_definitions(crypto_libraries PRIVATE CONFIGURED=1 NATIVE_LITTLE_ENDIAN
                           PUBLIC MBEDTLS_CONFIG_FILE="${CMAKE_CURRENT_LIST_DIR}/mbedtls_config.h")
target_compile_options(crypto_libraries PRIVATE -w)
