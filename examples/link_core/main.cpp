// Encodes a frame header and parses it again.
#include <iostream>

#include "core/wire/frame.h"

int main() {
  const fieldmesh::FrameBuffer bytes =
      fieldmesh::encode_frame_header({.type = fieldmesh::FrameType::kHello,
                                      .source = fieldmesh::NodeId{17},
                                      .destination = fieldmesh::NodeId{1}});
  const auto frame = fieldmesh::parse_frame(bytes);
  if (!frame) return 1;
  std::cout << fieldmesh::get_frame_type_name(frame->header.type) << " from node "
            << static_cast<unsigned>(frame->header.source) << '\n';
}
