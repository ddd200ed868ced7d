// The files in which `feedrelay subscribe` keeps its unsent delivery reports for its next run. Each subscription has
// its own, PROFILE.ID.report, so processes can share a profile. A failure is logged, and affects no delivery.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "node/report_resender.h"

namespace feedrelay {

class UnsentReportFiles {
 public:
  // Reads the reports of `feed` that were stored with the certificate `serial`.
  UnsentReportFiles(const std::filesystem::path& profile_path, std::string serial, const std::string& feed);

  const std::vector<UnsentReport>& get_loaded_reports() const { return loaded_reports_; }
  // The certificate with which later reports are stored.
  void set_serial(std::string serial) { serial_ = std::move(serial); }
  // Writes `reports`, and removes the files of the other loaded ones.
  void store_reports(const std::vector<UnsentReport>& reports) const;

 private:
  std::filesystem::path get_path(const UnsentReport& unsent) const;

  std::filesystem::path prefix_;
  std::string serial_;
  std::vector<UnsentReport> loaded_reports_;
};

}  // namespace feedrelay
