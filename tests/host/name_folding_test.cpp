#include <gtest/gtest.h>

#include <fstream>

#include "host/text.h"

namespace fieldmesh {
namespace {

TEST(NameFoldingTest, NamesMatchTheirTypedFormAndNoOther) {
  std::ifstream cases(FIELDMESH_SOURCE_DIR "/tests/host/name_folding.tsv");
  std::set<std::wstring> keys;
  for (std::string name, typed; std::getline(cases, name, '\t') && std::getline(cases, typed);) {
    EXPECT_EQ(fold_name(name), fold_name(typed)) << name;
    keys.insert(fold_name(name));
  }
  EXPECT_EQ(keys.size(), 10U);
  EXPECT_TRUE(keys.contains(L"north field 7"));
  EXPECT_NE(fold_name("Field 1-12"), fold_name("Field 11-2"));
}

}  // namespace
}  // namespace fieldmesh
