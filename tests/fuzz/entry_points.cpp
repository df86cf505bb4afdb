// Usage: fieldmesh_fuzz --target=NAME CORPUS_DIRECTORY|INPUT_FILE [libFuzzer options]
//
// Writes the target's seeds into CORPUS_DIRECTORY before fuzzing. Lists the targets if it has no
// arguments.
#include <cstdlib>

#include "fuzz/fuzz_target.h"
#include "host/file.h"

namespace fieldmesh::fuzz {
namespace {

constexpr std::array kTargets{
    &kNodeTarget,    &kWireTarget,       &kOrderTarget,    &kFlashTarget,      &kMediumTarget,
    &kSocketTarget,  &kRosterTarget,     &kScenarioTarget, &kCredentialTarget, &kMacTarget,
    &kSummaryTarget, &kAssignmentTarget, &kDutyTarget,     &kUpdateTarget,     &kSettingsTarget,
    &kCodecTarget,   &kProgramTarget,    &kStandbyTarget,  &kSerialTarget,     &kSignedFileTarget,
    &kRecordTarget,  &kCommandTarget};
const FuzzTarget* selected_target = nullptr;

void select_target(std::span<char*> arguments) {
  for (const FuzzTarget* target : kTargets) {
    if (arguments.empty()) {
      fmt::print("{}\n", target->name);
    } else if (arguments[0] == fmt::format("--target={}", target->name)) {
      selected_target = target;
    }
  }
  if (arguments.empty()) std::exit(EXIT_SUCCESS);
  if (selected_target == nullptr || arguments.size() < 2) {
    fmt::print(stderr, "usage: fieldmesh_fuzz --target=NAME CORPUS_DIRECTORY|INPUT_FILE\n");
    std::exit(kExitBadInput);
  }
}

void write_seeds(const std::filesystem::path& corpus_directory) {
  int seed_index = 0;
  for (const ByteVector& seed : selected_target->generate_seeds()) {
    const auto path = corpus_directory / fmt::format("seed-{}", seed_index++);
    check_property(write_file_atomically(path, to_string_view(seed)).has_value(),
                   "cannot write a seed");
  }
}

}  // namespace

extern "C" int LLVMFuzzerInitialize(int* argument_count, char*** argument_values) {
  const auto arguments = std::span(*argument_values, *argument_count).subspan(1);
  select_target(arguments);
  if (std::filesystem::is_directory(arguments[1])) write_seeds(arguments[1]);
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  selected_target->run_input({data, size});
  return 0;
}

}  // namespace fieldmesh::fuzz
