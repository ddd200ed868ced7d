#include "transport/link/redundancy.h"

#include <algorithm>
#include <cmath>

#include "transport/link/parity.h"
#include "transport/link/timing.h"

namespace feedrelay {
namespace {

constexpr double kRepairResidualLoss = 1e-13;
constexpr double kBlockResidualLoss = 1e-10;
// With this many later rounds, one copy is enough: the last of them can still carry many.
constexpr int64_t kAmpleRounds = 3;
constexpr size_t kMaxRepairCopies = 7;
// Loss can rise faster than its estimate, and a block without a repair round has no second attempt.
constexpr double kMinBlockLoss = 0.02;
// A shorter estimate is within the noise of independent losses.
constexpr double kMinBurstLength = 1.5;
constexpr double kMaxLoss = 0.3;

// A round counts only with time for a host to stall, and for a few progress messages or reports to be lost.
constexpr Duration kStallAllowance = 12ms;
constexpr int64_t kLostMessageAllowance = 4;

constexpr Duration kMaxBlockDuration = 25ms;
// Copies and spare rows are spaced, so that one burst of loss does not take them all.
constexpr Duration kMaxSpacing = 25ms;
constexpr size_t kInstalmentCount = 3;

// Each path's budget, as a multiple of the link's demand. With a short delay, parity is the normal case and not an
// emergency.
constexpr double kBudgetFactor = 1.5;
constexpr double kShortDelayBudgetFactor = 5;
constexpr double kFreshRateFactor = 1.2;
constexpr size_t kMaxSmallPacketCount = 4;

Sequence get_sequence(const PacketRef& packet) { return packet->get_header().sequence; }

}  // namespace

size_t count_repair_copies(int64_t later_rounds, double loss) {
  if (later_rounds >= kAmpleRounds) return 1;
  const double attempts = std::log(kRepairResidualLoss) / std::log(std::clamp(loss, 0.001, kMaxLoss));
  // A repair follows at least one attempt, and the estimate of a small loss is too uncertain to skip another.
  return std::min(static_cast<size_t>(std::ceil((attempts - 1) / static_cast<double>(later_rounds + 1))),
                  kMaxRepairCopies);
}

size_t count_spare_rows(size_t packet_count, double loss, double burst_length) {
  if (burst_length >= kMinBurstLength) {
    // Whole bursts are lost independently. Once each instalment alone restores the block, more rows gain little.
    const auto burst_count = static_cast<size_t>(std::ceil(static_cast<double>(packet_count) / burst_length));
    const auto row_count = static_cast<size_t>(burst_length * static_cast<double>(count_spare_rows(burst_count, loss)));
    return std::min(row_count, count_spare_rows(packet_count, loss) + kInstalmentCount * (packet_count - 1));
  }
  loss = std::clamp(loss, kMinBlockLoss, kMaxLoss);
  // The probability that exactly spare_count + 1 datagrams are lost, which dominates the binomial tail past its mode.
  const auto count = static_cast<double>(packet_count);
  double probability = count * loss * std::pow(1 - loss, count - 1);
  size_t spare_count = 0;
  for (double lost_count = 1; probability > kBlockResidualLoss || lost_count < count * loss; ++lost_count) {
    probability *= loss * (count + lost_count) / (lost_count + 1);
    ++spare_count;
  }
  return spare_count;
}

PathCounters distribute_rows(const PathList& paths, const PathCounters& sent_counts, size_t required_count) {
  PathCounters row_counts{};
  const auto get_count = [&](uint8_t index) { return sent_counts[index] + row_counts[index]; };
  for (size_t row_count = 0; row_count < kMaxParityRows; ++row_count) {
    const auto [least, most] = std::minmax_element(
        paths.begin(), paths.end(), [&](uint8_t left, uint8_t right) { return get_count(left) < get_count(right); });
    size_t total_count = 0;
    for (const uint8_t index : paths) total_count += get_count(index);
    if (total_count - (paths.size() > 1 ? get_count(*most) : 0) >= required_count) break;
    ++row_counts[*least];
  }
  return row_counts;
}

bool RedundancySender::OpenBlock::can_add(const Packet& packet) const {
  const PacketHeader& header = packet.get_header();
  const auto has_sequence = [&](const PacketRef& held) { return get_sequence(held) == header.sequence; };
  return packets.front()->get_header().epoch == header.epoch &&
         header.sequence < get_sequence(packets.front()) + kMaxBlockSpan &&
         get_sequence(packets.back()) < header.sequence + kMaxBlockSpan &&
         std::max(packet.get_payload_size(), packets.front()->get_payload_size()) <= kMaxCodedPayloadBytes &&
         (header.sequence > get_sequence(packets.back()) || std::none_of(packets.begin(), packets.end(), has_sequence));
}

int64_t RedundancySender::count_later_rounds(const Transmission& transmission) const {
  const Duration round_time = paths_.get_path(transmission.path_index).get_round_trip() +
                              load_.interval * (load_.is_progress_in_batches ? 1 : 6) / 4 +
                              get_reorder_allowance(load_.slack) + 1ms;
  const Duration allowance = kStallAllowance + std::min<Duration>(kLostMessageAllowance * load_.interval, 20ms);
  return std::max<int64_t>((transmission.time_left - allowance) / round_time, 0);
}

void RedundancySender::protect_packets(Instant now, const Transmission& transmission) {
  const int64_t later_rounds = count_later_rounds(transmission);
  if (later_rounds >= kAmpleRounds && policy_.bonding != BondingMode::kBroadcast) return;
  const PathList used_paths = send_on_other_paths(now, transmission, later_rounds);
  if (paths_.is_constrained() && transmission.packets.size() > kMaxSmallPacketCount) return;
  if (later_rounds == 0) {
    add_to_blocks(now, transmission, used_paths);
  } else if (transmission.is_repair) {
    const size_t copy_count = count_repair_copies(later_rounds, paths_.get_path(transmission.path_index).get_loss());
    if (copy_count > used_paths.size()) schedule_copies(now, transmission, copy_count - used_paths.size());
  } else if (later_rounds == 1 && replaces_second_path()) {
    schedule_copies(now, transmission, 1);
  }
}

// A second path also covers bursts of loss on the first. While it is down, the first carries its share too.
bool RedundancySender::replaces_second_path() const {
  return paths_.get_count() > 1 && paths_.get_ranking().size() == 1 && policy_.bonding != BondingMode::kBackup &&
         load_.slack < kShortSlack && !paths_.is_slow_to_catch_up();
}

// Returns the paths that have carried the packets.
PathList RedundancySender::send_on_other_paths(Instant now, const Transmission& transmission, int64_t later_rounds) {
  // A cut is noticed only a round later, so the last round but one already needs a second path.
  const bool needs_second_path =
      policy_.bonding == BondingMode::kAuto && !transmission.is_repair && later_rounds == 1 && !paths_.is_constrained();
  const size_t path_count = policy_.bonding == BondingMode::kBroadcast ? kMaxPaths : needs_second_path ? 2 : 1;
  PathList used_paths{transmission.path_index};
  // Copies would take the capacity that a lagging link needs to catch up.
  const bool is_lagging = transmission.time_left < load_.slack * 3 / 4 && !transmission.is_repair;
  if (paths_.is_constrained() && (is_lagging || (later_rounds >= 2 && transmission.is_behind))) return used_paths;
  // Paths that cannot carry a copy each get copies only in the time that the originals leave.
  if (later_rounds >= kAmpleRounds && transmission.time_left < load_.slack * 15 / 16 && !paths_.can_carry_copies())
    return used_paths;
  for (const uint8_t index : paths_.get_ranking()) {
    if (index == transmission.path_index || used_paths.size() == path_count ||
        paths_.get_path(index).has_limited_credit(now) || !paths_.has_capacity(now, index))
      continue;
    send_(now, index, transmission.packets);
    used_paths.push_back(index);
  }
  return used_paths;
}

// Spreads the copies over the first half of the time left. They take the paths in turn. Those that
// wait for a batch leave by themselves only if none has come.
void RedundancySender::schedule_copies(Instant now, const Transmission& transmission, size_t copy_count) {
  const Duration spacing = std::min(transmission.time_left / static_cast<int64_t>(2 * copy_count), kMaxSpacing);
  const Duration batch_wait = transmission.saves_sends ? transmission.time_left * 3 / 4 : 0s;
  const PathList& ranking = paths_.get_ranking();
  for (size_t copy = 1; copy <= copy_count; ++copy) {
    DelayedSend send{.path_index = ranking[policy_.bonding == BondingMode::kBackup ? 0 : copy % ranking.size()],
                     .is_small = transmission.packets.size() <= kMaxSmallPacketCount,
                     .awaits_batch = transmission.saves_sends,
                     .expiry = now + transmission.time_left};
    for (const Packet* packet : transmission.packets) send.packets.emplace_back(packet);
    delayed_sends_.emplace(now + std::max(batch_wait, spacing * static_cast<int64_t>(copy)), std::move(send));
  }
}

std::vector<PacketRef> RedundancySender::take_copies(Instant now, uint8_t path_index, size_t max_count) {
  std::vector<PacketRef> copies;
  if (delayed_sends_.empty() || paths_.get_path(path_index).has_limited_credit(now)) return copies;
  std::erase_if(delayed_sends_, [&](const auto& entry) {
    const DelayedSend& send = entry.second;
    const bool is_taken = send.awaits_batch && send.path_index == path_index && now <= send.expiry &&
                          (send.is_small || !paths_.is_constrained()) &&
                          copies.size() + send.packets.size() <= max_count;
    if (is_taken) copies.insert(copies.end(), send.packets.begin(), send.packets.end());
    return is_taken;
  });
  return copies;
}

void RedundancySender::add_to_blocks(Instant now, const Transmission& transmission, const PathList& used_paths) {
  // The remaining hops are those of the farthest subscriber. Without time for that one, rows still serve the others.
  const Duration time_left = std::max<Duration>(transmission.time_left, 0s);
  for (const Packet* packet : transmission.packets) {
    const auto found =
        std::find_if(blocks_.begin(), blocks_.end(), [&](const OpenBlock& open) { return open.can_add(*packet); });
    OpenBlock& block = found != blocks_.end() ? *found : blocks_.emplace_back();
    const auto position = std::partition_point(block.packets.begin(), block.packets.end(), [&](const PacketRef& held) {
      return get_sequence(held) < packet->get_header().sequence;
    });
    block.packets.emplace(position, packet);
    for (const uint8_t index : used_paths) ++block.sent_counts[index];
    const Duration wait = std::clamp<Duration>((time_left - kStallAllowance) / 4, 0s, kMaxBlockDuration);
    block.close_time = block.packets.size() == kMaxBlockSpan ? now : std::min(block.close_time, now + wait);
    block.last_send_time = std::min(block.last_send_time, now + time_left);
  }
}

// The best path, and the others that work well and are fast enough.
PathList RedundancySender::select_parity_paths(Duration time_left) const {
  PathList selected;
  for (const uint8_t index : paths_.get_ranking()) {
    const Path& path = paths_.get_path(index);
    const bool is_suitable = policy_.bonding != BondingMode::kBackup && path.get_state() != PathState::kLossy &&
                             path.get_typical_transit() - paths_.get_best_path().get_typical_transit() <
                                 std::max(time_left, kStallAllowance);
    if (selected.empty() || is_suitable) selected.push_back(index);
  }
  return selected;
}

void RedundancySender::close_block(Instant now, const OpenBlock& block) {
  const Duration time_left = std::max<Duration>(block.last_send_time - now, 0s);
  const PathList paths = select_parity_paths(time_left);
  double loss = 0;
  double burst_length = 1;
  for (const uint8_t index : paths) {
    loss = std::max(loss, paths_.get_path(index).get_loss());
    burst_length = std::max(burst_length, paths_.get_path(index).get_loss_burst_length());
  }
  const size_t packet_count = block.packets.size();
  size_t spare_count = count_spare_rows(packet_count, loss, burst_length);
  if (replaces_second_path()) spare_count += packet_count + spare_count;
  const Duration spacing = std::clamp<Duration>((time_left - kStallAllowance) / 6, 0s, kMaxSpacing);

  std::array<PathCounters, kInstalmentCount> row_counts;
  PathCounters sent_counts = block.sent_counts;
  size_t total_row_count = 0;
  for (size_t instalment = 0; instalment < kInstalmentCount; ++instalment) {
    const size_t later_count = spare_count * (kInstalmentCount - 1 - instalment) / kInstalmentCount;
    row_counts[instalment] = distribute_rows(paths, sent_counts, packet_count + spare_count - later_count);
    for (const uint8_t index : paths) {
      size_t& row_count = row_counts[instalment][index];
      row_count = std::min(row_count, kMaxParityRows - total_row_count);
      sent_counts[index] += row_count;
      total_row_count += row_count;
    }
  }
  if (total_row_count == 0) return;

  // The parity of one packet is a copy of it.
  const std::vector<PacketRef> rows = packet_count == 1 ? std::vector(total_row_count, block.packets.front())
                                                        : encode_parity(block.packets, total_row_count);
  auto next_row = rows.begin();
  for (size_t instalment = 0; instalment < kInstalmentCount; ++instalment) {
    for (const uint8_t index : paths) {
      const auto first_row = std::exchange(next_row, next_row + static_cast<ptrdiff_t>(row_counts[instalment][index]));
      if (first_row == next_row) continue;
      delayed_sends_.emplace(now + spacing * static_cast<int64_t>(instalment),
                             DelayedSend{.path_index = index,
                                         .is_small = packet_count <= kMaxSmallPacketCount,
                                         .expiry = block.last_send_time + kStallAllowance,
                                         .packets = {first_row, next_row}});
    }
  }
}

void RedundancySender::send_within_budget(Instant now, const DelayedSend& send) {
  // The paths may have turned out to be constrained since `send` was scheduled.
  if ((paths_.is_constrained() && !send.is_small) || paths_.get_path(send.path_index).has_limited_credit(now)) return;
  // On a narrow path, redundancy must not displace the packets that are waiting.
  if (paths_.is_slow_to_catch_up() && !paths_.has_capacity(now, send.path_index)) return;
  DataRate rate = load_.demand * (load_.slack < kShortSlack ? kShortDelayBudgetFactor : kBudgetFactor);
  // Nor on a wider one: once delayed, they would need parity themselves, and the link would never catch up.
  const DataRate spare_rate = paths_.get_rate(send.path_index) - load_.demand * kFreshRateFactor;
  if (send.path_index == paths_.get_ranking().front() && !paths_.is_slow_to_catch_up())
    rate = std::min(rate, std::max(spare_rate, DataRate{}));
  TokenBucket& budget = budgets_[send.path_index];
  budget.refill(now, rate, rate.get_bytes(135ms) + kPacketsPerSend * kFullPacketBytes);
  // The last part of the budget is kept for small blocks: those are repairs of random loss, which gain the most.
  if (now > send.expiry || budget.get_balance() < (send.is_small ? 0 : load_.demand.get_bytes(50ms))) return;
  std::vector<const Packet*> packets;
  for (const PacketRef& packet : send.packets) {
    packets.push_back(packet.get());
    budget.consume(static_cast<double>(packet->get_wire_size()));
  }
  for (size_t index = 0; index < packets.size(); index += kMaxBatchPackets)
    send_(now, send.path_index, PacketSpan(packets).subspan(index, std::min(kMaxBatchPackets, packets.size() - index)));
}

void RedundancySender::handle_timers(Instant now) {
  std::erase_if(blocks_, [&](const OpenBlock& block) {
    if (block.close_time <= now) close_block(now, block);
    return block.close_time <= now;
  });
  while (!delayed_sends_.empty() && delayed_sends_.begin()->first <= now)
    send_within_budget(now, delayed_sends_.extract(delayed_sends_.begin()).mapped());
}

Instant RedundancySender::get_deadline() const {
  Instant deadline = delayed_sends_.empty() ? kNever : delayed_sends_.begin()->first;
  for (const OpenBlock& block : blocks_) deadline = std::min(deadline, block.close_time);
  return deadline;
}

}  // namespace feedrelay
