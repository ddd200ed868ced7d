// The part of SecureConnection that measures the MTU of each path, and fits datagrams to it.
#include <spdlog/spdlog.h>

#include "transport/connection/secure_connection.h"

namespace feedrelay {
namespace {

void log_mtu_change(const std::string& peer_name, std::string_view direction, size_t path_index, size_t limit) {
  if (limit == PathMtu::kNoLimit) {
    spdlog::info("path {} {} {} passes full-size datagrams again", path_index, direction, peer_name);
  } else {
    spdlog::warn(
        "path {} {} {} has a small MTU: it drops full-size datagrams, which now travel in parts of at most {} bytes; "
        "raise its MTU to 1500 to save bandwidth and CPU time",
        path_index, direction, peer_name, limit);
  }
}

}  // namespace

void SecureConnection::probe_mtu(size_t path_index) {
  if (is_established() && find_route(path_index) != nullptr) request_mtu_probe(path_index, kFullDatagramBytes);
}

void SecureConnection::request_mtu_probe(size_t path_index, size_t size) {
  PathMtu& mtu = paths_[path_index].mtu;
  if (mtu.request_probe(size)) table_.advance_deadline(local_id_, mtu.get_deadline());
}

size_t SecureConnection::get_datagram_limit(size_t path_index) const {
  const PathState& path = paths_[path_index];
  return std::min(path.mtu.get_limit(), get_max_datagram_bytes(*path.route));
}

void SecureConnection::send_datagrams(size_t path_index, std::span<const Datagram> datagrams, size_t unprobed_size) {
  const Route& route = *paths_[path_index].route;
  const size_t limit = get_datagram_limit(path_index);
  size_t max_size = 0;
  for (const Datagram& datagram : datagrams) max_size = std::max(max_size, datagram.get_size());
  if (max_size > std::min(limit, unprobed_size))
    request_mtu_probe(path_index, std::min(max_size, get_max_datagram_bytes(route)));
  if (max_size > limit) datagrams = split_datagrams(datagrams, limit, {peer_worker_index_, get_opposite_id(local_id_)});
  if (!datagrams.empty()) network_.send(route, datagrams);
}

Instant SecureConnection::poll_mtu(Instant now) {
  Instant deadline = kNever;
  for (size_t path_index = 0; path_index < paths_.size(); ++path_index) {
    PathState& path = paths_[path_index];
    if (now >= path.mtu.get_deadline()) {
      for (const size_t size : path.mtu.start_round(now)) {
        Buffer probe = encode_message(MtuProbeFrame{});
        probe.resize(size - kControlOverheadBytes);
        send_frame(path_index, *path.route, probe);
      }
      send_frame(path_index, *path.route,
                 encode_message(MtuRequestFrame{static_cast<uint16_t>(path.mtu.get_limit()), path.mtu.has_failed()}));
    }
    deadline = std::min(deadline, path.mtu.get_deadline());
  }
  return deadline;
}

bool SecureConnection::receive_mtu_frame(Instant now, size_t path_index, Bytes frame) {
  PathState& path = paths_[path_index];
  if (decode_message<MtuProbeFrame>(frame)) {
    const auto size = static_cast<uint16_t>(frame.size() + kControlOverheadBytes);
    path.largest_probe_size = std::max(path.largest_probe_size, size);
    path.probe_bytes += size;
  } else if (const auto request = decode_message<MtuRequestFrame>(frame)) {
    const Buffer answer = encode_message(MtuAnswerFrame{
        request->is_repeat ? path.largest_datagram_size : path.largest_probe_size, std::exchange(path.probe_bytes, 0)});
    path.largest_probe_size = path.largest_datagram_size = 0;
    if (path.route) send_frame(path_index, *path.route, answer);
    // The peer chooses the limit, so it must not choose the rate of log messages too.
    if (request->limit != path.peer_mtu_limit && now >= next_mtu_log_time_) {
      path.peer_mtu_limit = request->limit;
      next_mtu_log_time_ = now + 1s;
      log_mtu_change(peer_.name, "from", path_index, request->limit);
    }
  } else if (const auto answer = decode_message<MtuAnswerFrame>(frame)) {
    if (!path.route) return true;
    const size_t previous_limit = path.mtu.get_limit();
    path.mtu.receive_answer(now, answer->largest_size, answer->probe_bytes);
    table_.advance_deadline(local_id_, path.mtu.get_deadline());
    if (path.mtu.get_limit() != previous_limit && now >= std::exchange(next_mtu_log_time_, now + 1s))
      log_mtu_change(peer_.name, "to", path_index, path.mtu.get_limit());
  } else {
    return false;
  }
  return true;
}

void SecureConnection::record_datagram_size(size_t path_index, size_t size) {
  uint16_t& largest_size = paths_[path_index].largest_datagram_size;
  largest_size = std::max(largest_size, static_cast<uint16_t>(size));
}

std::optional<Buffer> SecureConnection::join_part(const Datagram& part) {
  if (part_joiner_ == nullptr) part_joiner_ = std::make_unique<PartJoiner>();
  return part_joiner_->add_part(part);
}

}  // namespace feedrelay
