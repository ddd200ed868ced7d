// Stands in for a payload in a fetch reply, if the receiver probably has that payload under another epoch.
#pragma once

#include <vector>

#include "archive/storage/packet_run.h"

namespace feedrelay {

// Replaces each payload by the first 16 bytes of its SHA-256.
void replace_payloads_by_digests(std::vector<PacketRun>& runs);
// The first 8 bytes of that digest, as a little-endian number.
uint64_t compute_short_digest(Bytes payload);

// The packets of `digest_runs` whose payloads `source_runs` has, with those payloads. Omits isolated matches, such as
// stuffing, which would fragment the log.
std::vector<PacketRun> restore_payloads(const std::vector<PacketRun>& digest_runs,
                                        const std::vector<PacketRun>& source_runs);

}  // namespace feedrelay
