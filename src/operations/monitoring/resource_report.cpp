#include "operations/monitoring/resource_report.h"

#include <algorithm>

namespace feedrelay {
namespace {

constexpr double kMinAvailableFraction = 0.02;

}  // namespace

void write_certificate_status(const Identity& identity, WallTime now, StatusReport& report) {
  const Duration remaining = identity.expiry - now;
  report.get_root()
      .add_section("certificate")
      .add_gauge("remaining_seconds", "Time until this process's certificate expires.", to_seconds(remaining));
}

void write_revocation_status(const RevocationList& list, WallTime now, StatusReport& report) {
  const StatusSection section = report.get_root().add_section("revocations");
  section.add_gauge("sources", "Nodes that have sent their whole list. A revoked node does not list itself.",
                    static_cast<double>(list.count_sources()));
  std::vector<Revocation> entries = list.get_snapshot().entries;
  std::erase_if(entries, [](const Revocation& entry) { return !entry.srt_grant.empty(); });
  if (entries.empty()) return;
  const uint64_t version = std::ranges::max(entries, {}, &Revocation::version).version;
  section.add_gauge("age_seconds", "Time since the newest entry was signed.",
                    to_seconds(now.time_since_epoch()) - static_cast<double>(version) / 1000);
}

void write_disk_status(const std::filesystem::path& directory, StatusReport& report) {
  std::error_code error;
  const std::filesystem::space_info space = std::filesystem::space(directory, error);
  if (!error) return write_disk_status(space, report);
  report.add_problem(fmt::format("cannot read the free space of {}: {}", directory.string(), error.message()));
}

void write_disk_status(const std::filesystem::space_info& space, StatusReport& report) {
  const auto size = static_cast<double>(space.capacity);
  const auto available = static_cast<double>(space.available);
  const StatusSection section = report.get_root().add_section("disk");
  section.add_gauge("size_bytes", "Size of the file system that holds the recordings or the spool.", size);
  section.add_gauge("available_bytes", "Space on it that this process may use.", available);
  if (available < size * kMinAvailableFraction)
    report.add_problem(
        fmt::format("the disk is nearly full: {:.1f} of {:.1f} GB are available", available / 1e9, size / 1e9));
}

}  // namespace feedrelay
