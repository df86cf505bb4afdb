fieldmesh_add_library(crypto LINK fieldmesh::core PkgConfig::sodium ${MBEDCRYPTO_LIBRARY})
