#pragma once

#include <stdexcept>

#include "host/text.h"

namespace fieldmesh::fuzz {

struct Seeds : std::vector<ByteVector> {
  void add_bytes(ByteView bytes) { emplace_back(bytes.begin(), bytes.end()); }
  void add_text(std::string_view text) { add_bytes(to_bytes(text)); }
};

struct FuzzTarget {
  std::string_view name;
  /// An exception, a failed assertion and a sanitizer report are all findings.
  void (*run_input)(ByteView input);
  Seeds (*generate_seeds)();
};

extern const FuzzTarget kWireTarget, kOrderTarget, kFlashTarget, kMediumTarget, kNodeTarget,
    kSocketTarget, kRosterTarget, kScenarioTarget, kCredentialTarget, kMacTarget, kSummaryTarget,
    kAssignmentTarget, kDutyTarget, kUpdateTarget, kSettingsTarget, kCodecTarget, kProgramTarget,
    kStandbyTarget, kSerialTarget, kSignedFileTarget, kRecordTarget, kCommandTarget;

inline void check_property(bool holds, const char* failure_message) {
  if (!holds) throw std::logic_error(failure_message);
}

/// If `input` parses, its canonical encoding must parse to a value with the same encoding.
void check_round_trip(ByteView input, auto parse, auto encode) {
  const auto value = parse(input);
  if (!value) return;
  const auto encoded = encode(*value);
  const auto reparsed = parse(encoded);
  check_property(reparsed && std::ranges::equal(encode(*reparsed), encoded),
                 "an encoding does not survive a round trip");
}

}  // namespace fieldmesh::fuzz
