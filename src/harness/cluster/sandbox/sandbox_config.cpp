#include "harness/cluster/sandbox/sandbox_config.h"

#include "host/json_document.h"
#include "radio/profile_names.h"

namespace fieldmesh::cluster {
namespace {

using Json = nlohmann::ordered_json;

constexpr DocumentFormat kFormat{"fieldmesh cluster", 1};

SandboxConfig decode_config(Json& json) {
  SandboxConfig config{.source = json.at("source"),
                       .is_up = json.at("is_up"),
                       .seed = json.at("seed"),
                       .mesh = {radio::find_profile(json.at("profile").get<std::string>()).value(),
                                json.at("is_low_power") ? PowerMode::kLow : PowerMode::kAlwaysOn},
                       .range_m = json.at("range_m"),
                       .loss = json.at("loss"),
                       .partitions = json.at("partitions")};
  for (const Json& node : json.at("nodes")) {
    config.nodes.push_back({.id = node.at("id"),
                            .role = node.at("is_pump") ? Role::kPump : Role::kController,
                            .position = {node.at("x_m"), node.at("y_m")},
                            .is_stopped = node.at("is_stopped")});
  }
  if (config.nodes.empty() || config.range_m <= 0) {
    throw std::invalid_argument("expected at least one node and a positive range_m");
  }
  return config;
}

}  // namespace

Result<radio::NodeIndex> SandboxConfig::find_index(NodeId id) const {
  const auto node = std::ranges::find(nodes, id, &SandboxNode::id);
  if (node == nodes.end()) return make_input_error("the mesh has no node {}", id);
  return static_cast<radio::NodeIndex>(node - nodes.begin());
}

std::filesystem::path get_config_path(const MeshDirectory& directory) {
  return directory.get_root() / "cluster.json";
}

Result<SandboxConfig> load_sandbox_config(const MeshDirectory& directory) {
  if (!std::filesystem::exists(get_config_path(directory))) {
    return make_input_error("{} holds no mesh; pass --directory or run `fieldmesh cluster up`",
                            directory.get_root().native());
  }
  return load_document(get_config_path(directory), kFormat, decode_config);
}

Result<> save_sandbox_config(const MeshDirectory& directory, const SandboxConfig& config) {
  Json json = create_document(kFormat);
  json.update({{"source", config.source},
               {"is_up", config.is_up},
               {"seed", config.seed},
               {"profile", radio::get_profile_name(config.mesh.profile)},
               {"is_low_power", config.mesh.power_mode == PowerMode::kLow},
               {"range_m", config.range_m},
               {"loss", config.loss},
               {"partitions", config.partitions}});
  for (const SandboxNode& node : config.nodes) {
    json["nodes"].push_back({{"id", node.id},
                             {"is_pump", node.role == Role::kPump},
                             {"x_m", node.position.x_m},
                             {"y_m", node.position.y_m},
                             {"is_stopped", node.is_stopped}});
  }
  // `cluster down` must work on a full disk. A partition of every node less than doubles the text.
  const std::string text = json.dump(2) + '\n';
  return write_file_with_spare(get_config_path(directory), text, 2 * text.size());
}

}  // namespace fieldmesh::cluster
