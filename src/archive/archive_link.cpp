#include "archive/archive_link.h"

#include "node/dial_options.h"

namespace feedrelay {
namespace {

constexpr Duration kRedialDelay = 50ms;
constexpr Duration kRedialDelayAfterRefusal = 2s;
// A handshake that an archive's restart interrupted cannot complete. This still allows round trips of a second.
constexpr Duration kHandshakeTimeout = 3s;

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

ArchiveLink::ArchiveLink(std::string name, std::vector<Route> routes)
    : options_{.peer_name = std::move(name), .routes = std::move(routes), .handshake_timeout = kHandshakeTimeout} {}

ArchiveLink::ArchiveLink(const NodeContact& contact, std::span<const SocketAddress> uplinks)
    : ArchiveLink(contact.name, make_dial_options(contact, 0, uplinks).routes) {}

bool ArchiveLink::replace_closed_channel(Instant now, Endpoint& endpoint) {
  if (channel_ == nullptr && now >= dial_time_) {
    channel_ = std::make_unique<BulkChannel>(now, endpoint, options_);
    channel_->set_base_delays(base_delays_);
  }
  if (channel_ == nullptr || !channel_->get_close_reason()) return false;
  certificate_problem_ = describe_certificate_problem(*channel_->get_close_reason());
  dial_time_ = now + (certificate_problem_.empty() ? kRedialDelay : kRedialDelayAfterRefusal);
  base_delays_ = channel_->get_base_delays();
  channel_.reset();
  return true;
}

std::vector<Buffer> ArchiveLink::take_messages() {
  std::vector<Buffer> messages = find_channel() != nullptr ? channel_->take_messages() : std::vector<Buffer>{};
  if (!messages.empty()) certificate_problem_ = {};
  return messages;
}

void ArchiveLink::close() {
  if (channel_ != nullptr) channel_->close();
}

Instant ArchiveLink::poll(Instant now) {
  if (channel_ == nullptr) return std::max(now, dial_time_);
  return channel_->get_close_reason() ? now : channel_->poll(now);
}

}  // namespace feedrelay
