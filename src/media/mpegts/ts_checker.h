// The first-priority checks of ETSI TR 101 290, section 5.2.1. They only count: the stream is published as it is.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <set>
#include <string_view>

#include "core/base/units.h"
#include "core/wire/ts_packet.h"

namespace feedrelay {

// Indicators 1.1, 1.2, 1.3.a, 1.4, 1.5.a and 1.6.
enum class TsIndicator : uint8_t { kSyncLoss, kSyncByte, kPat, kContinuity, kPmt, kPid };

inline constexpr std::array<std::string_view, 6> kTsIndicatorNames{
    "ts_sync_loss", "sync_byte_error", "pat_error", "continuity_count_error", "pmt_error", "pid_error"};

using TsErrorCounts = std::array<uint64_t, kTsIndicatorNames.size()>;  // By TsIndicator.

// Has its own framing, because TsFramer skips the datagrams whose sync bytes it must count. Input that has never been
// MPEG-TS has no errors, and neither has silence.
class TsChecker {
 public:
  void add_datagram(Instant arrival_time, Bytes datagram);
  const TsErrorCounts& get_counts() const { return counts_; }

 private:
  struct Continuity {
    uint8_t counter = 0;
    bool is_repeated = false;
  };
  struct Pmt {
    Instant deadline;
    Buffer section;
    std::map<uint16_t, std::set<uint16_t>> media_pids;  // By program number.
  };
  struct Stream {
    Buffer bytes;            // Not framed yet. While synchronized, it starts at a sync byte.
    size_t packet_size = 0;  // 0 without synchronization.
    bool was_synchronized = false;
    bool has_bad_sync_byte = false;  // In the previous packet.
    std::map<uint16_t, Continuity> continuities;
    Instant pat_deadline = kNever;
    Buffer pat_section;
    // By the PAT's section number, and then by program number.
    std::map<uint8_t, std::map<uint16_t, uint16_t>> pmt_pids;
    std::map<uint16_t, Pmt> pmts;
    std::map<uint16_t, Instant> media_deadlines;
  };

  size_t acquire_sync(size_t offset);
  void check_packet(Bytes bytes);
  void check_continuity(Bytes bytes, const TsPacket& packet);
  void check_tables(const TsPacket& packet);
  void read_pat(Buffer& section);
  void read_pmt(Pmt& pmt, Buffer& section);
  void update_media_pids();
  void check_deadlines();
  void count_error(TsIndicator indicator) { ++counts_.at(static_cast<size_t>(indicator)); }

  Stream stream_;
  Instant now_ = kLongAgo;
  TsErrorCounts counts_{};
};

}  // namespace feedrelay
