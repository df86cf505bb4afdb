// The expected bytes follow docs/storage.md, with checksums from zlib. A change to them needs a new
// format version.

#include "core/epoch/key_store.h"
#include "core/epoch/stored_order.h"
#include "core/storage/crc32.h"
#include "core/transport/flash_message_store.h"
#include "core/wire/codec.h"
#include "host/text.h"
#include "support/storage/flash_faults.h"

namespace fieldmesh {
namespace {

std::string dump_region(MemoryFlash& flash, FlashRegion region) {
  std::vector<std::uint8_t> bytes = read_region(flash, region);
  while (!bytes.empty() && bytes.back() == 0xFF) bytes.pop_back();
  return encode_hex(bytes);
}

TEST(StoredFormatTest, EpochKey) {
  MemoryFlash flash;
  StoredKey stored{.epoch = Epoch{7},
                   .state_digest = {0xBB},
                   .rotation_count = 6,
                   .id_counts = {1},
                   .id_checksum = {{0x0102030405060708}}};
  stored.key[0] = 0xAA;
  ASSERT_TRUE(KeyStore(flash).save_key(stored));
  EXPECT_EQ(dump_region(flash, kKeyRegion).size() / 2, kPageHeaderBytes + kKeyRecordBytes);
  EXPECT_EQ(dump_region(flash, kKeyRegion),
            "010504000000000068bd8d2b"
            "0266aa000000000000000000000000000000000007bb000000000000000000000000000000"
            "0000060100000000000000000000000000000000000000000000000000000000000000"
            "0102030405060708000000000000000000000000000000000000000000000000e4b175bf");
}

TEST(StoredFormatTest, EpochKeyWithoutCountsIsLoadedAndKept) {
  const std::string image =
      "0105010000000000a05d025b"
      "0223aa000000000000000000000000000000000007bb000000000000000000000000000000000000f1cfc137";
  MemoryFlash flash;
  ASSERT_TRUE(flash.write_bytes(0, decode_hex(image).value()));
  const StoredKey stored = KeyStore(flash).load_key().value();
  EXPECT_EQ(stored.key[0], 0xAA);
  EXPECT_EQ(stored.epoch, Epoch{7});
  EXPECT_EQ(stored.state_digest, StateDigest{0xBB});
  EXPECT_EQ(dump_region(flash, kKeyRegion), image);
}

TEST(StoredFormatTest, OrderChunks) {
  MemoryFlash flash;
  RecordLog log(flash, kOrderRegion, 1);
  const LogPosition head = append_order_chunk(log, std::nullopt, to_bytes("head")).value();
  ASSERT_TRUE(append_order_chunk(log, head, to_bytes("next")));
  EXPECT_EQ(dump_region(flash, kOrderRegion),
            "0105040000000000b62f8e2c"
            "0304686561640000f8143d01"
            "04086e6578740000000c0000b9a4bd98");
}

TEST(StoredFormatTest, Messages) {
  constexpr MessageId kId{StreamId{0x0102030405060708}, SequenceNumber{5}};
  MemoryFlash flash;
  FlashMessageStore store(flash);
  ASSERT_TRUE(store.append_outbox(kId.stream, MessageKind::kApplication, to_bytes("hi"),
                                  {0xABC, TimeAnchor{Uptime{0x1ABC}, PumpTime{0x0102030405}}}));
  ASSERT_TRUE(store.complete_outbox(MessageState::kAcknowledged));
  ASSERT_TRUE(store.save_inbox_marks(InboxMarks(std::array{InboxMark{kId}})));
  ASSERT_TRUE(store.append_inbox(NodeId{3}, kId, MessageKind::kValve, to_bytes("hi")));
  ASSERT_TRUE(store.save_valve_record(ValveRecord(to_bytes("v"))));
  EXPECT_EQ(dump_region(flash, kOutboxRegion),
            "0105040000000000d48f5e5e"
            "8519010203040506070800000000e8bc00001abc01020304056869008b508234e12c6f30");
  EXPECT_EQ(dump_region(flash, kInboxRegion),
            "010504000000000054f39555"
            "081500000000000000000101020304050607080000000500fef39ca6"
            "871a0000000000000001000003010203040506070800000005016869b2b1a2c5ffd83955"
            "081600000000000000010101020304050607080000000576201cb7e9");
}

TEST(StoredFormatTest, TaggedMessage) {
  MemoryFlash flash;
  FlashMessageStore store(flash);
  ASSERT_TRUE(store.append_tagged_inbox(NodeId{3},
                                        {StreamId{0x0102030405060708}, SequenceNumber{5}},
                                        MessageTag{0xA1A2A3A4A5A6A7}, to_bytes("hi")));
  EXPECT_TRUE(
      dump_region(flash, kInboxApplicationRegion)
          .starts_with(
              "0105040000000000ec34961d"
              "92200000000000000001000003010203040506070800000005a1a2a3a4a5a6a76869000089db75b3"));
}

TEST(StoredFormatTest, MessagesOfVersion1) {
  MemoryFlash flash;
  const auto write_region = [&flash](FlashRegion region, std::string_view hex) {
    ASSERT_TRUE(flash.write_bytes(region.first_page * kFlashPageBytes, decode_hex(hex).value()));
  };
  write_region(kOutboxRegion,
               "01050100000000001c6fd12e"
               "050f0102030405060708000000000068690000008eb0af1d"
               "060a00000000020a0b0c0d0e73d7aa55");
  write_region(kInboxRegion,
               "01050100000000009c131a25"
               "081500000000000000000101020304050607080000000500fef39ca6"
               "071a0000000000000001000003010203040506070800000005016869684f2c45"
               "081600000000000000010101020304050607080000000676f08caed1");
  const FlashMessageStore store(flash);
  const OutboxMessage message = store.read_outbox(SequenceNumber{0}).value();
  EXPECT_EQ(to_string_view(message.payload), "hi");
  EXPECT_EQ(message.state, MessageState::kAcknowledged);
  EXPECT_FALSE(message.send_time);
  EXPECT_EQ(store.get_inbox_marks()[0].sequence, SequenceNumber{6});
  EXPECT_EQ(to_string_view(store.get_valve_record()), "v");
}

TEST(StoredFormatTest, PageOfAnOlderVersionTakesNoRecord) {
  for (const std::string header :
       {"01050100000000007ecf015c", "0105020000000000396f7b8c", "0105030000000000040f523c"}) {
    const std::string page = header + "0304686561640000f8143d01";
    MemoryFlash flash;
    ASSERT_TRUE(
        flash.write_bytes(kOrderRegion.first_page * kFlashPageBytes, decode_hex(page).value()));
    for (const std::size_t record_index : {0, 1}) {
      RecordLog log(flash, kOrderRegion, 1);
      EXPECT_EQ(log.append_record(RecordType::kOrderHead, {}),
                get_page_begin(1) + kPageHeaderBytes + record_index * get_record_bytes(0));
      EXPECT_EQ(to_string_view(log.find_record(0).value().payload), "head");
    }
    EXPECT_EQ(dump_region(flash, {kOrderRegion.first_page, 1}), page);
    EXPECT_TRUE(dump_region(flash, {kOrderRegion.first_page + 1, 1}).starts_with("010504"));
  }
}

TEST(StoredFormatTest, RegionWithUnknownVersionIsNeverChanged) {
  constexpr Bytes<11> kAddressAndHeader{0, 0, 0, 0, 1, 5, /*version=*/5, 0, 0, 0, 0};
  ByteBuffer<kPageHeaderBytes> header(ByteView(kAddressAndHeader).subspan(4));
  Writer(header).write_u8(0).write_u32(compute_crc32(kAddressAndHeader));
  MemoryFlash flash;
  ASSERT_TRUE(flash.write_bytes(0, header));

  RecordLog log(flash, kKeyRegion, 1);
  EXPECT_EQ(log.append_record(RecordType::kEpochKey, {}),
            tl::unexpected(LogError::kUnsupportedVersion));
  EXPECT_FALSE(log.step_maintenance());
  EXPECT_FALSE(KeyStore(flash).save_key({}));
  EXPECT_EQ(dump_region(flash, kKeyRegion), encode_hex(header));
}

}  // namespace
}  // namespace fieldmesh
