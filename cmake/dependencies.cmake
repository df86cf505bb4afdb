# Libraries of the host code. tools/packages/ lists the Debian packages that provide them.

find_package(PkgConfig REQUIRED)
find_package(Threads REQUIRED)
find_package(Boost 1.74 CONFIG REQUIRED)
find_package(fmt REQUIRED)
find_package(spdlog REQUIRED)
find_package(CLI11 REQUIRED)
find_package(ICU REQUIRED COMPONENTS uc)
find_package(mimalloc REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(simdjson REQUIRED)
find_package(tomlplusplus REQUIRED)
find_package(SQLite3 REQUIRED)
pkg_check_modules(sodium REQUIRED IMPORTED_TARGET libsodium)
pkg_check_modules(mosquitto REQUIRED IMPORTED_TARGET libmosquitto)
# libmosquitto exposes its TLS connection, which only OpenSSL can query.
pkg_check_modules(ssl REQUIRED IMPORTED_TARGET openssl)
target_link_libraries(PkgConfig::mosquitto INTERFACE PkgConfig::ssl)
find_library(MBEDCRYPTO_LIBRARY mbedcrypto REQUIRED)
find_library(CSV_LIBRARY csv REQUIRED)

# Asio 1.22 selects its allocator by include order, so two translation units can disagree.
add_compile_definitions(ASIO_DISABLE_STD_ALIGNED_ALLOC)
