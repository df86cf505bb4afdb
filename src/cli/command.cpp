#include "cli/command.h"
#include "host/command_line.h"

#include <iostream>

namespace fieldmesh {
namespace {

/// An error may quote a file, whose control characters must not reach the terminal. Escapes the C0
/// controls other than the newline, DEL, and the UTF-8 form of the C1 controls.
std::string escape_control_characters(std::string_view text) {
  std::string escaped;
  for (const char character : text) {
    const auto byte = static_cast<unsigned char>(character);
    const bool ends_c1_control = escaped.ends_with('\xC2') && byte >= 0x80 && byte < 0xA0;
    if (ends_c1_control) escaped.pop_back();
    if (ends_c1_control || (byte < 0x20 && character != '\n') || byte == 0x7F) {
      escaped += fmt::format("\\x{:02x}", byte);
    } else {
      escaped += character;
    }
  }
  return escaped;
}

}  // namespace

void Output::print_result(const nlohmann::ordered_json& json, std::string_view text) {
  if (is_json_) {
    std::cout << json.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) << std::endl;
  } else {
    std::cout << text << std::endl;
  }
  has_result_ = true;
}

void Output::print_error(const Error& error) {
  std::cerr << "fieldmesh: error: " << escape_control_characters(error.message) << '\n';
  if (is_json_ && !has_result_) print_result({{"error", error.message}}, {});
}

std::string strip_leading_zeros(std::string text) {
  const std::size_t begin = text.find_first_not_of(" \t+");
  if (begin == std::string::npos) return text;
  const std::size_t end = std::min(text.find_first_not_of('0', begin), text.size() - 1);
  return text.erase(begin, end - begin);
}

void set_action(CLI::App& command, std::function<Result<>(Output&)> action) {
  const CLI::Option* json_flag =
      command.add_flag("--json")->description("Print the result as JSON");
  command.callback([json_flag, action = std::move(action)] {
    Output output(json_flag->as<bool>());
    Result<> result = action(output);
    if (result && !std::cout) result = make_failure("cannot write to standard output");
    if (result) return;
    output.print_error(result.error());
    throw CLI::RuntimeError(get_exit_code(result.error()));
  });
}

int run_command_line(const char* program_name, const char* description,
                     void (*add_commands)(CLI::App&), int argument_count, char** arguments) {
  CLI::App app(description, program_name);
  try {
    app.set_version_flag("--version", app.get_name() + " " FIELDMESH_VERSION);
    app.require_subcommand(0, 1);
    app.failure_message([](const CLI::App* command, const CLI::Error& error) {
      return escape_control_characters(CLI::FailureMessage::simple(command, error));
    });
    add_commands(app);
    parse_command_line(app, argument_count, arguments);
  } catch (const CLI::RuntimeError& error) {
    return error.get_exit_code();
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kExitBadInput;
  } catch (const std::exception& exception) {
    Output(/*is_json=*/false).print_error({ErrorKind::kFailure, exception.what()});
    return kExitFailure;
  }
  if (!app.get_subcommands().empty()) return 0;
  std::cerr << app.help();
  return kExitBadInput;
}

}  // namespace fieldmesh
