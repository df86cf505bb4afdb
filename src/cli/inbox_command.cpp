#include <iostream>

#include "cli/commands.h"
#include "cli/node_connection.h"
#include "client/cursor_ranges.h"
#include "host/text.h"

namespace fieldmesh {
namespace {

using client::NodeClient;

struct InboxOptions {
  ConnectionOptions connection;
  std::uint64_t after = 0;
  std::optional<std::string> boot;
  std::optional<std::uint64_t> last_count;
  std::optional<std::uint64_t> limit;
  bool follow = false;
};

/// Payloads come from other devices, so only printable ASCII reaches the terminal.
std::string escape_payload(ByteView payload) {
  std::string text;
  for (const std::uint8_t byte : payload) {
    if (byte >= ' ' && byte <= '~' && byte != '\\') {
      text += static_cast<char>(byte);
    } else {
      text += fmt::format("\\x{:02x}", byte);
    }
  }
  return text;
}

std::string describe_message(std::uint64_t cursor, const InboxMessage& message) {
  constexpr std::array kKindLabels{"", " (valve)", " (unordered)", " (standby)"};
  return fmt::format("{} from {}{}: {}", cursor, message.source,
                     kKindLabels.at(to_underlying(message.kind)), escape_payload(message.payload));
}

void warn_of_missing_messages(std::uint64_t count, std::uint64_t next_cursor) {
  if (count == 0) return;
  std::cerr << fmt::format(
      "fieldmesh: warning: the inbox no longer has the {} message(s) before cursor {}\n", count,
      next_cursor);
}

/// They do not change while the node runs.
Result<client::CursorRanges> fetch_cursor_ranges(NodeConnection& connection) {
  client::CursorRanges ranges;
  for (client::Json request{{"method", "cursor_ranges"}};;) {
    FIELDMESH_TRY_ASSIGN(const client::Json page,
                         connection.call_method<client::Json>(&NodeClient::send_request, request));
    std::ranges::copy(client::decode_cursor_ranges(page), std::back_inserter(ranges));
    if (!page.contains("next")) return ranges;
    request["first"] = page.at("next");
  }
}

Result<InboxCursor> find_start_cursor(const InboxOptions& options,
                                      const client::CursorRanges& ranges,
                                      NodeConnection& connection) {
  FIELDMESH_TRY_ASSIGN(const auto status,
                       connection.call_method<client::Status>(&NodeClient::get_status));
  const std::uint64_t last_cursor = to_underlying(status.last_inbox_cursor);
  if (options.last_count)
    return InboxCursor{last_cursor - std::min(last_cursor, *options.last_count)};
  const InboxCursor start =
      translate_reading_cursor(ranges, client::ReadingCursor{options.after}).cursor;
  if (options.boot || start <= status.last_inbox_cursor) return start;
  return make_input_error("--after {} is past the inbox's last cursor {}; start at 0",
                          options.after,
                          to_underlying(to_reading_cursor(ranges, status.last_inbox_cursor)));
}

Result<> run_inbox(const InboxOptions& options, Output& output) {
  const auto boot = options.boot ? client::parse_boot_id(*options.boot) : std::nullopt;
  if (options.boot && !boot)
    return make_input_error("--boot is {:?}, expected 16 hexadecimal digits", *options.boot);
  NodeConnection connection(options.connection);
  FIELDMESH_TRY_ASSIGN(const client::Greeting greeting, connection.connect_socket());
  FIELDMESH_TRY_ASSIGN(const client::CursorRanges ranges, fetch_cursor_ranges(connection));
  FIELDMESH_TRY_ASSIGN(const InboxCursor after, find_start_cursor(options, ranges, connection));
  const client::InboxQuery query{.after = after,
                                 .boot = boot,
                                 .limit = options.limit,
                                 .follow = options.follow,
                                 .peek = options.last_count.has_value()};
  // The node takes the cursor 0 for a new reader, but a lost disk also translates `--after` to it.
  const bool is_resumed = boot && options.after > 0;
  std::uint64_t missing_count = 0;
  const auto print_item = [&](const client::InboxItem& item) {
    if (is_resumed) missing_count += item.skipped_count;
    if (missing_count > 0) return connection.disconnect();
    // Without a cursor, the listing starts at the oldest message that a pump has not pruned.
    const std::uint64_t cursor = to_underlying(to_reading_cursor(ranges, item.message.cursor));
    if (greeting.role != Role::kPump || options.after > 0 ||
        to_underlying(item.message.cursor) > item.skipped_count + 1) {
      warn_of_missing_messages(item.skipped_count, cursor);
    }
    client::Json json = item;
    json.erase("time_us");  // The time of this read could be mistaken for the receive time.
    json["cursor"] = cursor;
    json["boot"] = client::format_boot_id(greeting.boot);
    output.print_result(json, describe_message(cursor, item.message));
    if (!std::cout) connection.disconnect();
    connection.restart_timeout();
  };
  if (options.follow) connection.disable_timeout();
  const auto result =
      connection.call_method<client::InboxResult>(&NodeClient::read_inbox, query, print_item);
  if (!std::cout) return make_failure("cannot write to standard output");
  if (missing_count > 0) {
    return make_failure(
        "the inbox no longer has the first {} message(s) after --after; to continue without them, "
        "omit --boot",
        missing_count);
  }
  FIELDMESH_TRY(result);
  const InboxCursor next{to_underlying(result->cursor) + 1};
  warn_of_missing_messages(result->skipped_count, to_underlying(to_reading_cursor(ranges, next)));
  return {};
}

}  // namespace

void add_inbox_command(CLI::App& parent) {
  CLI::App& command =
      *parent.add_subcommand("inbox", "Print a running node's messages, each after its cursor");
  auto& options = bind_action(command, run_inbox);
  add_connection_options(command, options.connection);
  const auto count_range = CLI::Range(std::int64_t{0}, INT64_MAX).description("");
  CLI::Option* after = command.add_option("--after", options.after, "Start after this cursor")
                           ->transform(strip_leading_zeros)
                           ->check(count_range);
  command
      .add_option("--boot", options.boot,
                  "The boot that --json printed with that cursor; then no restore can make it "
                  "skip a message")
      ->type_name("BOOT")
      ->needs(after);
  command.add_option("--last", options.last_count, "Start with this many of the newest messages")
      ->transform(strip_leading_zeros)
      ->check(count_range)
      ->excludes(after);
  command.add_option("--limit", options.limit, "Stop after this many messages")
      ->transform(strip_leading_zeros)
      ->check(count_range);
  command.add_flag("-f,--follow", options.follow, "Wait for new messages");
}

}  // namespace fieldmesh
