// Records that pass their checksum, but that no version of the stores writes.
#include <gtest/gtest.h>

#include "core/transport/field_codec.h"
#include "core/transport/flash_message_store.h"
#include "flash/memory_flash.h"

namespace fieldmesh {
namespace {

void append_outbox_record(Flash& flash, std::uint32_t sequence, std::size_t payload_bytes) {
  ByteBuffer<kMaxRecordPayloadBytes> record(
      encode_message_id({StreamId{1}, SequenceNumber{sequence}}));
  record.resize(record.size() + sizeof(MessageKind) + payload_bytes);
  ASSERT_TRUE(RecordLog(flash, kOutboxRegion, 1).append_record(RecordType::kOutboxMessage, record));
}

TEST(InvalidRecordTest, OversizedMessageCountsAsCorrupt) {
  MemoryFlash flash;
  append_outbox_record(flash, 0, kMaxPayloadBytes + 1);
  append_outbox_record(flash, 1, kMaxPayloadBytes);
  const FlashMessageStore store(flash);
  EXPECT_FALSE(store.read_outbox(SequenceNumber{0}));
  EXPECT_TRUE(store.read_outbox(SequenceNumber{1}));
}

TEST(InvalidRecordTest, SequenceGapDoesNotInflateTheOutbox) {
  MemoryFlash flash;
  append_outbox_record(flash, 0, 1);
  append_outbox_record(flash, 1'000'000'000, 1);
  const OutboxRange range = FlashMessageStore(flash).get_outbox_range();
  EXPECT_LT(range.end - range.oldest, kOutboxRegion.page_count * kFlashPageBytes);
}

}  // namespace
}  // namespace fieldmesh
