#include "station/order_image.h"

#include "core/storage/page_map.h"
#include "crypto/host_crypto.h"
#include "host/order_ids.h"
#include "host/text.h"

namespace fieldmesh::station {

class ImageFlash final : public Flash {
 public:
  explicit ImageFlash(std::string image) : image_(std::move(image)) {
    image_.resize(kFlashImageBytes, kErasedByte);
  }

  void read_bytes(std::size_t address, MutableByteView output) override {
    std::ranges::copy(to_bytes(image_).subspan(address, output.size()), output.begin());
  }
  bool write_bytes(std::size_t address, ByteView bytes) override {
    for (const std::uint8_t byte : bytes) {
      char& stored = image_[address++];
      stored = static_cast<char>(static_cast<std::uint8_t>(stored) & byte);
    }
    return true;
  }
  EraseProgress step_erase(std::size_t page_index) override {
    image_.replace(page_index * kFlashPageBytes, kFlashPageBytes, kFlashPageBytes, kErasedByte);
    return EraseProgress::kComplete;
  }
  bool sync_writes() override { return true; }

  const std::string& get_image() const { return image_; }

 private:
  static constexpr char kErasedByte = '\xFF';

  std::string image_;
};

namespace {

std::vector<ByteVector> read_orders(const RevocationLog& log) {
  std::vector<ByteVector> orders(log.get_order_count());
  for (std::size_t order_index = 0; order_index < orders.size(); ++order_index) {
    for (std::size_t index = 0; const auto chunk = log.read_chunk(order_index, index); ++index)
      orders[order_index].insert(orders[order_index].end(), chunk->begin(), chunk->end());
  }
  std::erase_if(orders, [](const ByteVector& order) { return !parse_order(order); });
  return orders;
}

}  // namespace

struct OrderImage::Components final : Observer {
  Components(std::string image, const RootPublicKey& key)
      : root_key(key),
        flash(extract_order_pages(std::move(image))),
        log(pages, crypto, key, *this) {}

  RootPublicKey root_key;
  HostCrypto crypto;
  ImageFlash flash;
  PageMap pages{flash};
  RevocationLog log;
};

OrderImage::OrderImage(std::string image, const RootPublicKey& root_key)
    : components_(std::make_unique<Components>(std::move(image), root_key)) {
  const auto is_foreign = [&](const ByteVector& order) {
    return parse_order(order)->kind != OrderKind::kDuty &&
           !verify_order(components_->crypto, root_key, order);
  };
  if (std::ranges::any_of(read_orders(get_log()), is_foreign))
    components_ = std::make_unique<Components>("", root_key);
}

OrderImage::OrderImage(OrderImage&& other) noexcept = default;
OrderImage& OrderImage::operator=(OrderImage&& other) noexcept = default;
OrderImage::~OrderImage() = default;

const RevocationLog& OrderImage::get_log() const { return components_->log; }

std::string OrderImage::get_bytes() const { return components_->flash.get_image(); }

bool OrderImage::merge_orders(OrderImage other) {
  const auto get_rank = [](const RevocationLog& log) {
    return std::pair(log.get_state().epoch, log.count_revoked_ids());
  };
  const bool is_other_newer = get_rank(other.get_log()) > get_rank(get_log());
  if (is_other_newer) std::swap(components_, other.components_);
  return add_orders(other.get_log()) || is_other_newer;
}

bool OrderImage::add_orders(const RevocationLog& other) {
  RevocationLog& log = components_->log;
  std::vector<ByteVector> orders = read_orders(other);
  const auto store_order = [&](const ByteVector& order) {
    const OrderId id = parse_order(order)->id;
    // As when it loads its own flash, the log takes a duty order whose key has since been retired.
    return !log.find_order(id) && log.add_refused_order(order) && log.find_order(id);
  };
  // An order may need the delegation that a later one brings, or the room that it frees.
  bool is_changed = false;
  while (std::erase_if(orders, store_order) > 0) is_changed = true;
  for (const ByteVector& order : orders) is_changed |= append_expired_order(order);
  return is_changed;
}

bool OrderImage::append_expired_order(ByteView order) {
  const OrderHead head = parse_order(order).value();
  const StoredOrder stored(head, order);
  const DutyLog& duty_log = get_log().get_duty_log();
  const auto is_revoked = [&](NodeId id) { return get_log().is_revoked(id); };
  if (head.kind != OrderKind::kDuty || head.is_evidence ||
      (head.duty_serial > duty_log.get_void_serial() &&
       !duty_log.read_key(head.duty_serial).is_closed()) ||
      std::ranges::all_of(list_order_ids(stored), is_revoked) || !duty_log.has_capacity_for(stored))
    return false;
  ImageFlash flash(get_bytes());
  PageMap pages(flash);
  const auto indexed_ids = std::make_unique<IdBitmap>();
  OrderStore store(pages, *indexed_ids);
  if (!store.has_capacity_for(stored) || !store.begin_order(head.chunk_count) ||
      !store.append_chunk(order))
    return false;
  components_ = std::make_unique<Components>(flash.get_image(), components_->root_key);
  return true;
}

std::string extract_order_pages(std::string image) {
  ImageFlash flash(std::move(image));
  for (std::size_t page = 0; page < kFlashPageCount; ++page) {
    const auto logical_page = find_logical_page(flash, page, kFlashPageBytes);
    if (logical_page < kOrderRegion.first_page ||
        logical_page >= kOrderRegion.first_page + kOrderRegion.page_count) {
      std::ignore = flash.step_erase(page);
    }
  }
  return flash.get_image();
}

}  // namespace fieldmesh::station
