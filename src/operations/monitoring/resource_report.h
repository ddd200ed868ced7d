// What runs out unless an operator acts: a certificate's validity and a disk's free space.
#pragma once

#include <filesystem>

#include "core/security/identity.h"
#include "core/security/revocation_list.h"
#include "operations/monitoring/status_report.h"

namespace feedrelay {

// For clients. A near expiry is no problem, because a grant may be meant for one match.
void write_certificate_status(const Identity& identity, WallTime now, StatusReport& report);
// A client that reaches only revoked nodes cannot tell, so it shows how well its list is confirmed.
void write_revocation_status(const RevocationList& list, WallTime now, StatusReport& report);
// Of the file system that holds `directory`. Less than 2% of available space is a problem.
void write_disk_status(const std::filesystem::path& directory, StatusReport& report);
void write_disk_status(const std::filesystem::space_info& space, StatusReport& report);

}  // namespace feedrelay
