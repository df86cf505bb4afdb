#include "authority/device_selector.h"

#include <algorithm>
#include <regex>
#include <sstream>

#include "host/table.h"
#include "host/text.h"

namespace fieldmesh {

using Kind = DeviceSelector::Kind;

namespace {

/// A spreadsheet quotes a cell that has a separator or a quotation mark, or every cell.
std::string unquote_cell(std::string_view cell) {
  if (cell.size() < 2 || !cell.starts_with('"') || !cell.ends_with('"')) return std::string(cell);
  return std::regex_replace(std::string(cell.substr(1, cell.size() - 2)), std::regex(R"("")"),
                            "\"");
}

}  // namespace

Result<std::vector<DeviceSelector>> parse_selectors(std::string_view text,
                                                    const SiteRegistry& registry) {
  std::vector<DeviceSelector> selectors;
  for (const auto& [names, kind] :
       {std::pair{get_id_headers(), Kind::kId}, std::pair{get_site_headers(), Kind::kSiteName}}) {
    const TableColumn columns[] = {
        {.names = names, .is_required = true, .is_exclusive = kind == Kind::kId}};
    if (!has_table_header(text, columns)) continue;
    FIELDMESH_TRY_ASSIGN(const Table table, parse_table(text, columns));
    for (const TableRow& row : table.title_rows) {
      const bool is_device = kind == Kind::kId ? parse_id_cell(row.cells[0]).has_value()
                                               : !registry.find_ids_by_name(row.cells[0]).empty();
      if (is_device) return make_misplaced_row_error(row.row_number);
    }
    for (const TableRow& row : table.rows) {
      if (row.cells[0].empty())
        return make_input_error("row {}: {} is empty", row.row_number, names[0]);
      selectors.push_back({row.cells[0], kind});
    }
    return selectors;
  }
  std::string list(text);
  std::ranges::replace(list, '\r', '\n');
  std::istringstream lines{list};
  for (std::string line; std::getline(lines, line);) {
    if (const auto cell = unquote_cell(trim_whitespace(line)); !cell.empty())
      selectors.push_back({cell});
  }
  return selectors;
}

Result<NodeId> resolve_selector(const SiteRegistry& registry, const DeviceSelector& selector,
                                bool allow_unknown_id) {
  NodeIdSet matches;
  if (selector.kind != Kind::kId) {
    for (const NodeId id : registry.find_ids_by_name(selector.text)) {
      if (fold_lookup_name(registry.find_site(id)->name) == fold_lookup_name(selector.text))
        matches.insert(id);
    }
    // As in resolve_device(), a retired site counts only if no other has the name.
    const auto is_retired = [&](NodeId id) { return registry.find_site(id)->is_retired; };
    if (!std::ranges::all_of(matches, is_retired)) std::erase_if(matches, is_retired);
  }
  // Outside a column of ids, "2.0" is a site name.
  const auto parse_id = selector.kind == Kind::kId ? parse_id_cell : parse_node_id;
  const NodeId id =
      selector.kind == Kind::kSiteName ? kNoNode : parse_id(selector.text).value_or(kNoNode);
  if (id != kNoNode && (allow_unknown_id || registry.find_site(id) != nullptr)) matches.insert(id);

  if (matches.size() == 1) return *matches.begin();
  if (matches.size() > 1) {
    return make_input_error("{:?} is ambiguous: it matches ids {}; select with --id", selector.text,
                            fmt::join(matches, ", "));
  }
  if (id != kNoNode) return make_input_error("id {} is not provisioned by this authority", id);
  return make_input_error("{:?} is not a provisioned id or site name", selector.text);
}

}  // namespace fieldmesh
