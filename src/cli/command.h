// What all subcommands share: --json, error reporting and exit codes.
//
// A command file defines one function, which commands.h declares and main.cpp calls:
//
//   void add_example_command(CLI::App& parent) {
//     CLI::App& command = *parent.add_subcommand("example", "Description");
//     auto& options = bind_action(command, run_example);
//     command.add_option("file", options.file, "Description")->required();
//   }
//
// where run_example is a Result<>(const ExampleOptions&, Output&).
#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <memory>
#include <nlohmann/json.hpp>

#include "host/result.h"

namespace fieldmesh {

/// Results go to stdout. Errors, prompts and progress go to stderr.
class Output {
 public:
  explicit Output(bool is_json) : is_json_(is_json) {}

  bool is_json() const { return is_json_; }
  /// Prints `json` on one line under --json, and otherwise `text`. Adds a newline and flushes.
  void print_result(const nlohmann::ordered_json& json, std::string_view text);
  /// Under --json, a command that has printed no result also prints {"error": message}.
  void print_error(const Error& error);

 private:
  bool is_json_;
  bool has_result_ = false;
};

/// For Option::transform() on every integer option: CLI11 reads a leading zero as an octal prefix.
std::string strip_leading_zeros(std::string text);

/// Adds --json to `command` and runs `action` when the command is selected. An error that
/// `action` returns is printed and sets the exit code.
void set_action(CLI::App& command, std::function<Result<>(Output&)> action);

/// As set_action(). Returns the options that `action` receives, which live as long as `command`.
template <typename Options>
Options& bind_action(CLI::App& command, Result<> (*action)(const Options&, Output&)) {
  auto options = std::make_shared<Options>();
  set_action(command, [options, action](Output& output) { return action(*options, output); });
  return *options;
}

/// Runs the subcommand that `arguments` select, and returns the program's exit code.
int run_command_line(const char* program_name, const char* description,
                     void (*add_commands)(CLI::App&), int argument_count, char** arguments);

}  // namespace fieldmesh
