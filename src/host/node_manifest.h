#pragma once

#include "host/json_document.h"

namespace fieldmesh {

/// The format of node.json. The version covers the whole data directory. It rises with that of the
/// flash pages or orders, so that an older daemon refuses to start instead of running without the
/// records that it cannot read.
inline constexpr DocumentFormat kManifestFormat{"fieldmesh-node", 5};

}  // namespace fieldmesh
