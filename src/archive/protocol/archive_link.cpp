#include "archive/protocol/archive_link.h"

#include "transport/connection/dial_options.h"

namespace feedrelay {
namespace {

constexpr Duration kRedialDelay = 50ms;
constexpr Duration kRedialDelayAfterRefusal = 2s;
// A handshake that an archive's restart interrupted cannot complete. This still allows round trips of a second.
constexpr Duration kHandshakeTimeout = 3s;
// Exceeds DialOptions::max_retransmission_interval, so the first dial wins when an archive returns on all paths.
constexpr Duration kFallbackDelay = 500ms;

std::string_view describe_certificate_problem(CloseReason reason) {
  switch (reason) {
    case CloseReason::kUntrusted:
      return "a certificate is not trusted";
    case CloseReason::kExpired:
      return "a certificate has expired";
    case CloseReason::kRevoked:
      return "a certificate is revoked";
    case CloseReason::kPeerRevoked:
      return "its certificate is revoked";
    case CloseReason::kVersionMismatch:
      return "it speaks an older version of the protocol";
    default:
      return {};
  }
}

}  // namespace

ArchiveLink::ArchiveLink(std::string name, std::vector<Route> routes) { add_dial(std::move(name), std::move(routes)); }

ArchiveLink::ArchiveLink(const NodeContact& contact, std::span<const SocketAddress> uplinks)
    : ArchiveLink(contact.name, make_dial_options(contact, 0, uplinks).routes) {
  for (size_t index = kMaxPaths; index < uplinks.size() * contact.addresses.size(); index += kMaxPaths)
    add_dial(contact.name, make_dial_options(contact, 0, uplinks, index).routes);
}

void ArchiveLink::add_dial(std::string name, std::vector<Route> routes) {
  dials_.push_back(
      {{.peer_name = std::move(name), .routes = std::move(routes), .handshake_timeout = kHandshakeTimeout}});
}

bool ArchiveLink::replace_closed_channel(Instant now, Endpoint& endpoint) {
  if (get_selected_channel() == nullptr) {
    if (now < dial_time_) return false;
    for (Dial& dial : dials_) {
      dial.channel = std::make_unique<BulkChannel>(now, endpoint, dial.options);
      dial.channel->set_base_delays(dial.base_delays);
    }
  }
  select_channel(now);
  Dial& selected = dials_[selected_index_];
  const std::optional<CloseReason> close_reason = selected.channel->get_close_reason();
  if (!close_reason) return false;
  certificate_problem_ = describe_certificate_problem(*close_reason);
  dial_time_ = now + (certificate_problem_.empty() ? kRedialDelay : kRedialDelayAfterRefusal);
  selected.base_delays = selected.channel->get_base_delays();
  close();
  for (Dial& dial : dials_) dial.channel.reset();
  selected_index_ = 0;
  return true;
}

void ArchiveLink::select_channel(Instant now) {
  const auto open = std::ranges::find_if(dials_, [](const Dial& dial) { return dial.channel->is_open(); });
  const Instant fallback_time = std::min(std::exchange(fallback_time_, kNever), now + kFallbackDelay);
  if (open == dials_.end() || get_selected_channel()->get_close_reason()) return;
  if (!get_selected_channel()->is_open() && now < fallback_time) {
    fallback_time_ = fallback_time;
    return;
  }
  selected_index_ = static_cast<size_t>(open - dials_.begin());
  for (const Dial& dial : dials_) {
    if (&dial != &*open) dial.channel->close();
  }
}

BulkChannel* ArchiveLink::find_channel() const {
  BulkChannel* const channel = get_selected_channel();
  return channel != nullptr && channel->is_open() ? channel : nullptr;
}

std::vector<Buffer> ArchiveLink::take_messages() {
  BulkChannel* const channel = find_channel();
  std::vector<Buffer> messages = channel != nullptr ? channel->take_messages() : std::vector<Buffer>{};
  if (!messages.empty()) certificate_problem_ = {};
  return messages;
}

void ArchiveLink::close() {
  for (const Dial& dial : dials_) {
    if (dial.channel != nullptr) dial.channel->close();
  }
}

Instant ArchiveLink::poll(Instant now) {
  BulkChannel* const channel = get_selected_channel();
  if (channel == nullptr) return std::max(now, dial_time_);
  return channel->get_close_reason() ? now : std::min(channel->poll(now), std::max(now, fallback_time_));
}

}  // namespace feedrelay
