#include "station/firmware_json.h"

#include "client/firmware_progress.h"

namespace fieldmesh::station {

Json query_firmware_progress(PumpClient& pump, const SqlitePumpStore& store,
                             const SiteIndex& sites) {
  const Json status = pump.call_method({{"method", "firmware_status"}});
  const Json& image = status.at("image");
  std::map<NodeId, FirmwareReport> reports;
  if (!image.is_null()) {
    const ControllerTable table = load_controller_table(pump, store, sites);
    for (const auto& [id, entry] : table.entries) {
      // A controller reports a change of its image only to its own pump, not to a standby.
      if (entry.state == ControllerState::kRevoked || entry.is_stored_spare || entry.is_on_standby)
        continue;
      reports[id] = entry.diagnostics ? entry.diagnostics->report.firmware : FirmwareReport{};
    }
  }
  Json json{{"image", image}, {"activation", status.at("activation")}};
  json.update(client::summarize_firmware_progress(
      image.is_null() ? 0 : image.at("serial").get<std::uint32_t>(), reports));
  for (Json& straggler : json.at("stragglers")) {
    const Site* site = sites.find_site(straggler.at("id").get<NodeId>());
    straggler["site"] = site != nullptr ? site->name : "";
  }
  return json;
}

}  // namespace fieldmesh::station
