#include "roles/relay/upstream.h"

namespace feedrelay {

LinkStatus Upstream::get_status(Instant now) const {
  if (!link_.is_dormant()) return link_.get_status(now);
  return {.peer = link_.get_peer_name(),
          .is_upstream = true,
          .is_healthy = get_connection() != nullptr && now < message_deadline_};
}

bool Upstream::review_health(Instant now) {
  if (link_.is_dormant()) return false;
  return std::exchange(was_healthy_, link_.is_healthy(now)) != link_.is_healthy(now);
}

Instant Upstream::poll(Instant now) {
  if (link_.is_dormant()) return std::min(dialer_.poll(now, message_deadline_, link_.get_delay()), kNever);
  const Duration input_wait = now - link_.get_input_time(now);
  const Instant failure_time = link_.get_failure_time() + input_wait;
  const Instant silence_time = std::min(link_.get_failure_time(), message_deadline_) + input_wait;
  return std::min({link_.poll(now), dialer_.poll(now, silence_time, link_.get_delay()),
                   failure_time > now ? failure_time : kNever});
}

void Upstream::on_connected(Instant now) {
  message_deadline_ = kNever;
  link_.attach(now, dialer_.get_connection());
  listener_.on_connection_changed(now, *this, dialer_.get_connection());
}

void Upstream::on_message(Instant now, size_t path_index, Bytes message) {
  message_deadline_ = kNever;
  if (!link_.receive_message(now, path_index, message)) listener_.on_upstream_message(now, *this, message);
  if (link_.take_news()) listener_.on_link_news(now);
}

void Upstream::on_media(Instant now, size_t path_index, std::span<const Packet* const> packets) {
  link_.receive_media(now, path_index, packets);
}

void Upstream::on_closed(Instant now, CloseReason /*reason*/) {
  link_.attach(now, nullptr);
  listener_.on_connection_changed(now, *this, nullptr);
}

}  // namespace feedrelay
