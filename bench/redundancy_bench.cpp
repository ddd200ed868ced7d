// Compares copies with Reed-Solomon parity on one link that has no time for a repair round. It uses the lab's link
// model and the product's coder, and compares every restored packet with its original.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <chrono>
#include <deque>
#include <numeric>

#include "core/base/error.h"
#include "core/wire/media_key.h"
#include "lab/link/channel.h"
#include "transport/link/parity.h"
#include "transport/link/redundancy.h"

namespace feedrelay::lab {
namespace {

constexpr size_t kPayloadBytes = 1316;
constexpr size_t kFramePackets = 52;  // 27.5 Mbit/s at 50 frames per second.
constexpr Duration kFrameInterval = 20ms;
constexpr double kLoss = 0.03;
constexpr EpochId kEpoch{1};

struct Condition {
  uint8_t path_count = 2;
  double burst_packets = 1;
  bool is_cut = false;  // Path 0 is cut, and the sender has not noticed.
};

struct Scheme {
  size_t copy_count = 0;    // 0 selects parity.
  bool is_striped = false;  // Parity: the frame's own packets take the paths in turn, instead of path 0.
};

struct Totals {
  uint64_t missed_count = 0;
  uint64_t wire_bytes = 0;
  Duration encode_time{};
  Duration decode_time{};
};

using PacketsByPath = std::array<std::vector<PacketRef>, kMaxPaths>;

PacketsByPath assign_packets(const std::vector<PacketRef>& frame, uint8_t path_count, Scheme scheme) {
  PacketsByPath packets;
  for (size_t copy = 0; copy < scheme.copy_count; ++copy)
    packets[copy % path_count].insert(packets[copy % path_count].end(), frame.begin(), frame.end());
  if (scheme.copy_count > 0) return packets;

  for (size_t index = 0; index < frame.size(); ++index)
    packets[scheme.is_striped ? index % path_count : 0].push_back(frame[index]);
  PathList paths;
  PathCounters sent_counts{};
  for (uint8_t path = 0; path < path_count; ++path) {
    paths.push_back(path);
    sent_counts[path] = packets[path].size();
  }
  const PathCounters row_counts =
      distribute_rows(paths, sent_counts, frame.size() + count_spare_rows(frame.size(), kLoss));
  const std::vector<PacketRef> rows =
      encode_parity(frame, std::accumulate(row_counts.begin(), row_counts.end(), size_t{0}));
  auto row = rows.begin();
  for (const uint8_t path : paths) {
    for (size_t count = 0; count < row_counts[path]; ++count) packets[path].push_back(*row++);
  }
  return packets;
}

// Returns how many packets of `frame` neither are in `arrivals` nor can be restored from them.
size_t count_missed(const std::vector<PacketRef>& frame, const std::vector<const Packet*>& arrivals) {
  PacketRing ring;
  ParityDecoder decoder;
  size_t held_count = 0;
  for (const Packet* packet : arrivals) {
    if (is_parity(*packet)) {
      decoder.add_row(*packet, ring);
    } else if (ring.insert(*packet)) {
      ++held_count;
    }
  }
  for (const PacketRef& packet : decoder.restore_packets(kEpoch, ring, {})) {
    FEEDRELAY_CHECK(packet->get_digest() == frame.at(packet->get_header().sequence)->get_digest());
    ++held_count;
  }
  return frame.size() - held_count;
}

Totals run_scheme(Condition condition, Scheme scheme, size_t frame_count) {
  LinkValues values{};
  values[kLossPercent] = 100 * kLoss;
  values[kLossBurstPackets] = condition.burst_packets;
  values[kRateMbps] = kUnlimitedRate.to_mbps();
  values[kMtuBytes] = 1500;
  RateQueue queue;
  std::deque<Channel> channels;
  for (uint8_t path = 0; path < condition.path_count; ++path) channels.emplace_back(values, Random(path), queue);
  const MediaKey key = MediaKey::generate();
  std::vector<PacketRef> frame;
  frame.reserve(kFramePackets);
  for (Sequence sequence = 0; sequence < kFramePackets; ++sequence)
    frame.push_back(Packet::seal({kEpoch, sequence}, Buffer(kPayloadBytes), key));

  Totals totals;
  for (size_t frame_index = 0; frame_index < frame_count; ++frame_index) {
    const auto encode_start = std::chrono::steady_clock::now();
    const PacketsByPath packets = assign_packets(frame, condition.path_count, scheme);
    totals.encode_time += std::chrono::steady_clock::now() - encode_start;
    std::vector<const Packet*> arrivals;
    for (uint8_t path = 0; path < condition.path_count; ++path) {
      std::vector<Transit> transits;
      for (const PacketRef& packet : packets[path]) {
        transits.push_back({static_cast<uint32_t>(transits.size()), static_cast<uint16_t>(packet->get_wire_size())});
        totals.wire_bytes += packet->get_wire_size();
      }
      if (condition.is_cut && path == 0) continue;
      channels[path].transmit(kFrameInterval * static_cast<int64_t>(frame_index), transits);
      for (const Transit& transit : transits) arrivals.push_back(packets[path][transit.index].get());
    }
    const auto decode_start = std::chrono::steady_clock::now();
    totals.missed_count += count_missed(frame, arrivals);
    totals.decode_time += std::chrono::steady_clock::now() - decode_start;
  }
  return totals;
}

void print_scheme(uint8_t path_count, Scheme scheme, size_t frame_count) {
  const auto packet_count = static_cast<double>(frame_count * kFramePackets);
  std::vector<uint64_t> missed_counts;
  Totals totals;
  for (const double burst_packets : {1, 3, 10}) {
    for (const bool is_cut : {false, true}) {
      totals = run_scheme({path_count, burst_packets, is_cut}, scheme, frame_count);
      missed_counts.push_back(totals.missed_count);
    }
  }
  const std::string name = scheme.copy_count > 0 ? fmt::format("{} copies", scheme.copy_count)
                           : scheme.is_striped   ? "parity, striped"
                                                 : "parity";
  fmt::print("| {} | {} | {:.2f} | {} | {:.1f} / {:.1f} |\n", path_count, name,
             static_cast<double>(totals.wire_bytes) / packet_count / kPayloadBytes, fmt::join(missed_counts, " | "),
             to_seconds(totals.encode_time) * 1e6 / packet_count, to_seconds(totals.decode_time) * 1e6 / packet_count);
}

}  // namespace
}  // namespace feedrelay::lab

int main(int argument_count, char** arguments) {
  using namespace feedrelay::lab;
  CLI::App app("Compares copies with Reed-Solomon parity at 3% loss on two to four paths.");
  size_t frame_count = 20'000;
  app.add_option("--frames", frame_count, "Frames of 52 packets per table cell")->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argument_count, arguments);
  fmt::print("Missed packets of {} per cell. Times are per packet, during a cut.\n\n", frame_count * kFramePackets);
  fmt::print(
      "| Paths | Scheme | Overhead | Random | Random, cut | Bursts of 3 | Bursts of 3, cut | Bursts of 10 | Bursts of "
      "10, cut | Encode / decode, µs |\n|---|---|---|---|---|---|---|---|---|---|\n");
  for (const uint8_t path_count : {2, 3, 4}) {
    for (const Scheme scheme : {Scheme{2}, Scheme{3}, Scheme{4}, Scheme{8}, Scheme{0, false}, Scheme{0, true}})
      print_scheme(path_count, scheme, frame_count);
  }
}
