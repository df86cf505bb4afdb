#include "daemon/toml_config.h"

#include <fmt/format.h>
#include <toml++/toml.h>

namespace fieldmesh::daemon {
namespace {

std::string format_option_value(std::string_view name, const toml::node& value) {
  if (const auto* text = value.as_string()) return text->get();
  if (const auto* number = value.as_integer()) return std::to_string(number->get());
  if (const auto* flag = value.as_boolean()) return flag->get() ? "true" : "false";
  throw CLI::ConfigError(
      fmt::format("--config, line {}: {:?} must be a string, an integer or a boolean",
                  value.source().begin.line, name));
}

}  // namespace

std::vector<CLI::ConfigItem> TomlConfig::from_config(std::istream& input) const {
  toml::table table;
  try {
    table = toml::parse(std::string(std::istreambuf_iterator<char>(input), {}));
  } catch (const toml::parse_error& error) {
    throw CLI::ConfigError(
        fmt::format("--config, line {}: {}", error.source().begin.line, error.description()));
  }
  std::vector<CLI::ConfigItem> options;
  for (const auto& [name, value] : table)
    options.push_back({{}, std::string(name.str()), {format_option_value(name.str(), value)}});
  return options;
}

}  // namespace fieldmesh::daemon
