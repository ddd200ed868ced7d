#include "operations/records/record_spool.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include "operations/admin/text_file.h"

namespace feedrelay {

RecordSpool::Contents RecordSpool::load_records(WallTime now) {
  Contents contents;
  Ledger ledger;
  for (const RecordFiles& files : generations_) {
    RecordReader reader = files.create_reader({});
    merge_records(reader, ledger);
    if (reader.get_error()) contents.error = reader.get_error();
  }
  contents.records = ledger.select_records({});
  std::ranges::sort(contents.records, {}, &Record::get_end);
  int64_t start_ns = 0;
  is_start_stored_ = !contents.error && absl::SimpleAtoi(read_text_file(start_path_).value_or(""), &start_ns);
  contents.retention_start = retention_start_ = is_start_stored_ ? WallTime{start_ns * 1ns} : now;
  return contents;
}

Result<> RecordSpool::append_records(std::span<const Record> records) {
  // The other generation may have records of a failed write.
  const Result<> retried = generations_.at(1 - generation_index_).append_records({});
  Result<> written = generations_.at(generation_index_).append_records(records);
  if (written) written = retried;
  if (written && !is_start_stored_) {
    written = create_directory_tree(start_path_.parent_path()).and_then([&] {
      return replace_text_file(start_path_, fmt::format("{}\n", retention_start_.time_since_epoch() / 1ns));
    });
  }
  is_start_stored_ = written.has_value();
  if (std::error_code error; !written) std::filesystem::remove(start_path_, error);
  return written;
}

void RecordSpool::remove_old_generation() {
  generation_index_ = 1 - generation_index_;
  generations_.at(generation_index_).remove_files();
}

}  // namespace feedrelay
