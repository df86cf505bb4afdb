#include "cli/station/station_command.h"

namespace fieldmesh::station {

void set_station_action(CLI::App& command, StationAction action) {
  const CLI::Option* path_option = command.add_option("-d,--data-directory")
                                       ->description("The data directory of the pump's fieldmeshd")
                                       ->type_name("DIR")
                                       ->required();
  set_action(command, [path_option, action = std::move(action)](Output& output) -> Result<> {
    try {
      const PumpDirectory directory(path_option->as<std::string>());
      if (!std::filesystem::exists(directory.get_database_path())) {
        return make_input_error(
            "{} does not exist; check that {} is a pump's data directory, and start the pump's "
            "fieldmeshd first",
            directory.get_database_path().native(), directory.get_root().native());
      }
      action(directory, output);
      return {};
    } catch (const std::exception& exception) {
      const auto [code, message] = describe_exception(exception);
      return code == kBadRequest ? make_input_error("{}", message) : make_failure("{}", message);
    }
  });
}

void add_sites_option(CLI::App& command, std::optional<std::string>& path) {
  command
      .add_option("--sites", path, "Site list from `fieldmesh provision` (default: DIR/sites.json)")
      ->type_name("FILE");
}

}  // namespace fieldmesh::station
