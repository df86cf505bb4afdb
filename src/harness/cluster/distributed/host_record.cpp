#include "harness/cluster/distributed/host_record.h"

#include <fcntl.h>
#include <unistd.h>

#include <fstream>

#include "harness/cluster/distributed/record_json.h"
#include "host/json_document.h"

namespace fieldmesh::cluster {
namespace {

constexpr DocumentFormat kHostRecordFormat{"fieldmesh host record", 1};

Json encode_header(const HostIdentity& identity) {
  Json json = create_document(kHostRecordFormat);
  json["run"] = encode_run_identity(identity.run);
  json["host_index"] = identity.host_index;
  json["host_count"] = identity.host_count;
  return json;
}

HostIdentity decode_header(const Json& json) {
  if (json.at("format") != kHostRecordFormat.name ||
      json.at("version") != kHostRecordFormat.version) {
    throw std::invalid_argument(fmt::format("expected a {} of version {}", kHostRecordFormat.name,
                                            kHostRecordFormat.version));
  }
  return {decode_run_identity(json.at("run")), json.at("host_index"), json.at("host_count")};
}

}  // namespace

std::vector<NodeIndex> HostIdentity::list_nodes(const harness::Field& field) const {
  std::vector<NodeIndex> nodes;
  for (NodeIndex node = host_index; node < field.get_node_count(); node += host_count) {
    nodes.push_back(node);
  }
  return nodes;
}

Result<HostRecord> load_host_record(const std::filesystem::path& path) {
  std::ifstream file(path);
  if (!file) return make_input_error("cannot open {}: {}", path.native(), describe_errno());
  HostRecord record;
  std::size_t line_number = 1;
  try {
    for (std::string line; std::getline(file, line) && !file.eof(); ++line_number) {
      if (line_number == 1) {
        record.identity = decode_header(Json::parse(line));
      } else {
        record.entries.push_back(decode_entry(Json::parse(line)));
      }
      record.valid_byte_count += line.size() + 1;
    }
  } catch (const std::exception& exception) {
    return make_input_error("{}: line {}: {}", path.native(), line_number, exception.what());
  }
  if (file.bad()) return make_input_error("cannot read {}: {}", path.native(), describe_errno());
  if (line_number == 1)
    return make_input_error("{} is not a {}", path.native(), kHostRecordFormat.name);
  return record;
}

Result<HostRecordWriter> HostRecordWriter::open(const std::filesystem::path& path,
                                                const HostIdentity& identity) {
  if (!std::filesystem::exists(path)) {
    FIELDMESH_TRY(
        write_file_atomically(path, encode_header(identity).dump() + '\n', {.overwrite = false}));
  }
  HostRecordWriter writer;
  writer.path_ = path;
  FIELDMESH_TRY_ASSIGN(writer.lock_, lock_path(path));
  FIELDMESH_TRY_ASSIGN(HostRecord record, load_host_record(path));
  if (record.identity != identity) {
    return make_input_error(
        "{} was recorded with another scenario, --seed, --start-time, --host-index or --host-count",
        path.native());
  }
  writer.earlier_entries_ = std::move(record.entries);
  writer.file_ = FileDescriptor(::open(path.c_str(), O_WRONLY | O_APPEND | O_CLOEXEC));
  if (!writer.file_.is_open() ||
      ftruncate(writer.file_.get(), static_cast<off_t>(record.valid_byte_count)) != 0) {
    writer.record_failure();
  }
  FIELDMESH_TRY(writer.status_);
  return writer;
}

void HostRecordWriter::append_entry(const RecordEntry& entry) {
  if (status_ && dprintf(file_.get(), "%s\n", encode_entry(entry).dump().c_str()) < 0) {
    record_failure();
  }
}

void HostRecordWriter::sync_entries() {
  if (status_ && fdatasync(file_.get()) != 0) record_failure();
}

void HostRecordWriter::record_failure() {
  status_ = make_failure("cannot write {}: {}", path_.native(), describe_errno());
}

}  // namespace fieldmesh::cluster
