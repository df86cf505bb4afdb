// Splits a pump's table into the attachments and the changes of a summary, so that the other pumps
// need as little new content as possible.
#pragma once

#include "pump/attachment_exchange.h"

namespace fieldmesh {

class TableEncoder {
 public:
  explicit TableEncoder(AttachmentExchange& attachments) : attachments_(attachments) {}

  /// The controllers that the site list gives this pump, all confirmed.
  void set_listed_table(ConfirmationTable table) { listed_table_ = std::move(table); }
  /// Returns Summary::table_changes for the present attachments.
  ByteVector encode_changes(const ConfirmationTable& table) const {
    return encode_table_changes(patched_table_, table);
  }
  /// Makes the listed table the only attachment, if that shortens the changes to `table`. The other
  /// pumps compute it, so it takes no transfer.
  void prefer_listed_table(const ConfirmationTable& table, Summary& summary);
  /// Sets Summary::table and `table_patch` to ones that leave few changes to `table`.
  void replace_attachments(const ConfirmationTable& table, Summary& summary, Instant now);
  /// Returns nullopt if the other pumps have the attachments, which they do if those are from
  /// before `spread_at`, or if no short subset exists.
  std::optional<ConfirmedSubset> select_subset(const ConfirmationTable& table, Instant spread_at);

 private:
  AttachmentExchange& attachments_;
  ConfirmationTable listed_table_;
  ConfirmationTable base_table_;
  ConfirmationTable patched_table_;
  std::optional<Instant> base_changed_at_;
  std::optional<Instant> patch_changed_at_;
};

/// Returns the entries of `confirmed`, and the other ones of `previous`. If `previous` is of
/// another state, its confirmed controllers become unconfirmed, with a last contact at `time`.
ConfirmationTable merge_confirmed_subset(const ConfirmationTable& confirmed,
                                         const ConfirmationTable& previous, bool has_same_state,
                                         WallTime time);

}  // namespace fieldmesh
