// Reads the file of `fieldmeshd --config`. CLI11's own reader cuts a quoted value at a `#`.
#pragma once

#include <CLI/CLI.hpp>

namespace fieldmesh::daemon {

class TomlConfig final : public CLI::ConfigTOML {
 public:
  /// Throws CLI::ConfigError unless `input` is TOML with only strings, integers and booleans.
  std::vector<CLI::ConfigItem> from_config(std::istream& input) const override;
};

}  // namespace fieldmesh::daemon
