#include "harness/cluster/sandbox/sandbox_setup.h"

#include "authority/authority_store.h"
#include "authority/identity_export.h"
#include "harness/cluster/daemon_set.h"
#include "harness/field.h"
#include "harness/layout.h"
#include "host/identity_file.h"
#include "host/site_list.h"

namespace fieldmesh::cluster {
namespace {

/// 40,000 nodes on 600 square kilometres.
constexpr double kSquareMetresPerNode = 15'000;

Result<SandboxConfig> create_empty_sandbox(const MeshDirectory& directory,
                                           const harness::Scenario& scenario,
                                           const std::vector<Site>& sites) {
  FIELDMESH_TRY(prepare_host(sites.size()));
  FIELDMESH_TRY(directory.create_directories());
  FIELDMESH_TRY(save_site_list(get_site_list_path(directory), sites));
  return SandboxConfig{.seed = scenario.seed,
                       .mesh = scenario.mesh,
                       .range_m = scenario.range_m,
                       .loss = scenario.loss};
}

Result<std::vector<Site>> generate_sites(const harness::Scenario& scenario) {
  FIELDMESH_TRY_ASSIGN(auto nodes, harness::generate_layout(scenario));
  const harness::Field field(std::move(nodes), scenario.range_m, scenario.seed);
  std::vector<Site> sites;
  for (const harness::FieldNode& node : field.get_nodes()) {
    const std::string default_name =
        fmt::format("{} {}", node.is_pump() ? "Pump" : "Plot", node.id);
    sites.push_back({.id = node.id,
                     .role = node.role,
                     .name = node.site_name.empty() ? default_name : node.site_name,
                     .position = SitePosition{node.position.x_m, node.position.y_m},
                     .pump_id = node.pump_id});
  }
  StandbyMap standbys = scenario.field.has_standbys ? choose_standbys(sites, {}) : StandbyMap{};
  for (Site& site : sites) {
    if (site.role == Role::kPump) site.standby_ids = standbys[site.id];
  }
  return sites;
}

Result<Authority> create_authority(const MeshDirectory& directory, const std::vector<Site>& sites,
                                   Entropy& entropy) {
  const std::string passphrase = encode_hex(entropy.generate_array<Secret<16>>());
  FIELDMESH_TRY_ASSIGN(AuthorityState state, create_authority_state(passphrase, entropy));
  state.sites = sites;
  FIELDMESH_TRY(AuthorityStore::create_directory(get_authority_directory(directory), state));
  FIELDMESH_TRY(write_file_atomically(get_passphrase_path(directory), passphrase + '\n',
                                      {.mode = kSecretFileMode}));
  return unlock_authority(state, passphrase);
}

/// `fieldmesh-station export` and `backup` read the site list from the pump's data directory.
Result<> link_site_list(const MeshDirectory& directory, NodeId pump_id) {
  const std::filesystem::path data_directory = directory.get_data_directory(pump_id);
  FIELDMESH_TRY(ensure_directory(data_directory, kSecretDirectoryMode));
  const std::filesystem::path link = data_directory / kSiteListFileName;
  if (!exists(link))
    create_symlink(get_site_list_path(directory).lexically_relative(data_directory), link);
  return {};
}

}  // namespace

std::filesystem::path get_site_list_path(const MeshDirectory& directory) {
  return directory.get_identity_directory() / kSiteListFileName;
}

std::filesystem::path get_authority_directory(const MeshDirectory& directory) {
  return directory.get_root() / "authority";
}

std::filesystem::path get_passphrase_path(const MeshDirectory& directory) {
  return directory.get_root() / "passphrase";
}

harness::FieldSettings create_square_field(std::size_t node_count) {
  const double side_m = std::sqrt(kSquareMetresPerNode * static_cast<double>(node_count));
  return {.node_count = node_count, .width_m = side_m, .height_m = side_m};
}

Result<SandboxConfig> generate_sandbox(const MeshDirectory& directory,
                                       const harness::Scenario& scenario) {
  FIELDMESH_TRY_ASSIGN(const std::vector<Site> sites, generate_sites(scenario));
  FIELDMESH_TRY_ASSIGN(auto config, create_empty_sandbox(directory, scenario, sites));
  SystemEntropy entropy;
  FIELDMESH_TRY_ASSIGN(const Authority authority, create_authority(directory, sites, entropy));
  for (const Site& site : sites) {
    Identity identity = authority.derive_identity(site);
    if (site.role == Role::kController)
      identity.standbys =
          to_standbys(std::ranges::find(sites, site.pump_id, &Site::id)->standby_ids);
    FIELDMESH_TRY(
        add_sandbox_node(directory, config, identity, {site.position->x_m, site.position->y_m}));
  }
  return config;
}

Result<SandboxConfig> import_sandbox(const MeshDirectory& directory,
                                     const harness::Scenario& scenario,
                                     const std::vector<Site>& sites,
                                     const std::filesystem::path& identity_directory) {
  FIELDMESH_TRY_ASSIGN(auto config, create_empty_sandbox(directory, scenario, sites));
  for (const Site& site : sites) {
    if (!site.position) {
      return make_input_error("node {} has no position; pass a --roster that has one", site.id);
    }
    const auto path = identity_directory / directory.get_identity_path(site.id).filename();
    FIELDMESH_TRY_ASSIGN(const Identity identity, load_identity(path));
    FIELDMESH_TRY(
        add_sandbox_node(directory, config, identity, {site.position->x_m, site.position->y_m}));
  }
  return config;
}

Result<> add_sandbox_node(const MeshDirectory& directory, SandboxConfig& config,
                          const Identity& identity, radio::Position position) {
  const NodeId id = identity.get_id();
  if (config.find_index(id)) return make_input_error("the mesh already has node {}", id);
  if (!config.nodes.empty()) {
    FIELDMESH_TRY_ASSIGN(const Identity first_identity,
                         load_identity(directory.get_identity_path(config.nodes.front().id)));
    if (identity.root_key != first_identity.root_key) {
      return make_input_error("node {} was provisioned by another authority than node {}", id,
                              first_identity.get_id());
    }
  }
  FIELDMESH_TRY(save_identity(directory.get_identity_path(id), identity));
  if (identity.certificate.role == Role::kPump) FIELDMESH_TRY(link_site_list(directory, id));
  config.nodes.push_back({id, identity.certificate.role, position});
  return {};
}

Result<> record_site(const MeshDirectory& directory, const Site& site) {
  FIELDMESH_TRY_ASSIGN(std::vector<Site> sites, load_site_list(get_site_list_path(directory)));
  std::erase_if(sites, [&](const Site& other) {
    return other.id == site.id || std::ranges::count(site.replaced_ids, other.id) > 0;
  });
  sites.push_back(site);
  return save_site_list(get_site_list_path(directory), sites);
}

std::map<NodeId, NodeId> load_successors(const MeshDirectory& directory) {
  std::map<NodeId, NodeId> successors;
  for (const Site& site :
       load_site_list(get_site_list_path(directory)).value_or(std::vector<Site>{})) {
    for (const NodeId id : site.replaced_ids) successors[id] = site.id;
  }
  return successors;
}

Result<NodeId> resolve_node(const MeshDirectory& directory, std::string_view text) {
  FIELDMESH_TRY_ASSIGN(const auto sites, load_site_list(get_site_list_path(directory)));
  return resolve_device(text, sites);
}

}  // namespace fieldmesh::cluster
