// The files in which `feedrelay subscribe` keeps its unsent delivery reports for its next run. Each subscription has
// its own, PROFILE.ID.report, so processes can share a profile. A process locks the files of its running subscriptions,
// which no other one may end. A failure is logged, and affects no delivery.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "core/base/error.h"
#include "platform/file_descriptor.h"
#include "roles/protocol/report_resender.h"

namespace feedrelay {

class UnsentReportFiles {
 public:
  // Reads the reports of `feed` that were stored with the certificate `serial`.
  UnsentReportFiles(const std::filesystem::path& profile_path, std::string serial, const std::string& feed);

  const std::vector<UnsentReport>& get_loaded_reports() const { return loaded_reports_; }
  // The certificate with which later reports are stored.
  void set_serial(std::string serial) { serial_ = std::move(serial); }
  // Call it once a second while the subscription runs, so that SIGKILL loses no more. Without a `report`, it removes
  // the previous one.
  void store_interim_report(const std::optional<UnsentReport>& report);
  // Writes `reports`, and removes the files of the other loaded ones and of the interim one.
  void store_reports(const std::vector<UnsentReport>& reports);

 private:
  std::filesystem::path get_path(const UnsentReport& unsent) const;
  Result<> write_report(const UnsentReport& unsent) const;
  void remove_interim_report();

  std::filesystem::path prefix_;
  std::string serial_;
  std::vector<UnsentReport> loaded_reports_;
  std::filesystem::path interim_path_;  // Empty unless this process holds `interim_lock_`.
  FileDescriptor interim_lock_;
  bool has_logged_failure_ = false;
};

}  // namespace feedrelay
