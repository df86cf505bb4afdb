// Parses a command line, and refuses the values that an unset shell variable produces.
#pragma once

#include <CLI/CLI.hpp>
#include <span>

#include "host/result.h"

namespace fieldmesh {

/// Returns nullptr unless `argument` is an option of `command`, with or without `=VALUE`.
inline const CLI::Option* find_option(const CLI::App& command, const std::string& argument) {
  if (!argument.starts_with('-')) return nullptr;
  return command.get_option_no_throw(argument.substr(0, argument.find('=')));
}

/// Refuses `--NAME=` and `--NAME --OPTION`, whose value CLI11 would take from the next argument.
inline void check_option_values(const CLI::App& app, std::span<char* const> arguments) {
  const CLI::App* command = &app;
  for (std::size_t index = 1; index < arguments.size(); ++index) {
    const std::string argument = arguments[index];
    if (argument == "--") break;
    bool is_missing = argument.starts_with("--") && argument.find('=') == argument.size() - 1;
    const CLI::Option* option = find_option(*command, argument);
    if (option == nullptr) {
      const auto subcommands = command->get_subcommands(
          [&](const CLI::App* subcommand) { return subcommand->check_name(argument); });
      if (!argument.empty() && !subcommands.empty()) command = subcommands.front();
    } else if (option->get_items_expected_min() > 0 && argument.find('=') == std::string::npos &&
               ++index < arguments.size()) {
      const std::string value = arguments[index];
      is_missing = value == "--" || find_option(*command, value) != nullptr;
    }
    if (is_missing) throw CLI::ValidationError(fmt::format("{:?} has no value", argument));
  }
}

/// An empty path, host or key would otherwise select the current directory or a default.
inline void refuse_empty_values(CLI::App& app) {
  std::vector<CLI::App*> commands{&app};
  for (std::size_t index = 0; index < commands.size(); ++index) {
    for (CLI::Option* option : commands[index]->get_options()) {
      const std::string type = option->get_type_name();
      const bool is_path = type == "DIR" || type == "FILE" || type == "PATH";
      if (!is_path && type != "HOST" && type != "KEY") continue;
      const char* message = is_path ? "the path is empty" : "the value is empty";
      option->check([message](const std::string& value) { return value.empty() ? message : ""; });
    }
    std::ranges::copy(commands[index]->get_subcommands({}), std::back_inserter(commands));
  }
}

/// Throws what CLI::App::parse() throws.
inline void parse_command_line(CLI::App& app, int argument_count, char** arguments) {
  refuse_empty_values(app);
  check_option_values(app, {arguments, arguments + argument_count});
  app.parse(argument_count, arguments);
}

}  // namespace fieldmesh
