// select_group_sites() of valve_client.h. It is apart so that the fuzzer can link it alone.
#include <map>
#include <unordered_map>

#include "client/request.h"
#include "client/valve_client.h"
#include "host/text.h"

namespace fieldmesh::client {
namespace {

constexpr std::size_t kMaxSuggestedBlockCount = 20;
/// Exceeds every spelling of a roster's 200 bytes. The time of folding is quadratic in the length.
constexpr std::size_t kMaxBlockNameBytes = 1024;

RequestError describe_unknown_block(const std::string& block, const std::vector<Site>& sites) {
  std::set<std::string> names;
  for (const Site& site : sites) {
    if (!site.block.empty() && names.size() < kMaxSuggestedBlockCount) names.insert(site.block);
  }
  return {"unknown_block",
          fmt::format("the site list has no block {:?}; {}", block,
                      names.empty()
                          ? "add a block column to the roster, provision it and copy sites.json"
                          : fmt::format("its blocks include {}", fmt::join(names, ", ")))};
}

}  // namespace

Reply<std::vector<const Site*>> select_group_sites(const ValveGroup& group,
                                                   const std::vector<Site>& sites) {
  if (group && group->size() > kMaxBlockNameBytes) {
    return tl::unexpected(RequestError{
        kBadRequest, fmt::format("block must have at most {} bytes", kMaxBlockNameBytes)});
  }
  const auto search_key = fold_lookup_name(group.value_or(""));
  std::map<std::wstring, std::vector<const Site*>> blocks;
  // Folding takes far longer than a lookup, and a block has many sites.
  std::unordered_map<std::string_view, bool> matches{{"", false}};
  for (const Site& site : sites) {
    if (site.role != Role::kController) continue;
    if (!group) {
      blocks[{}].push_back(&site);
      continue;
    }
    const auto [match, is_new] = matches.try_emplace(site.block);
    if (is_new) match->second = fold_lookup_name(site.block) == search_key;
    if (match->second) blocks[fold_block_name(site.block)].push_back(&site);
  }
  if (!group) return blocks[{}];
  if (blocks.size() == 1) return blocks.begin()->second;
  if (const auto block = blocks.find(fold_block_name(*group)); block != blocks.end())
    return block->second;
  return tl::unexpected(describe_unknown_block(*group, sites));
}

}  // namespace fieldmesh::client
