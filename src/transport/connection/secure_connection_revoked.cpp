// What remains of a client's connection after a node has closed it for the client's certificate: the client may send a
// few last messages, and the node sends nothing.
#include "transport/connection/secure_connection.h"

namespace feedrelay {
namespace {

// Includes the messages that were under way when the connection closed.
constexpr int kMaxLastMessageCount = 64;

}  // namespace

void SecureConnection::retain_if_revoked(Instant now, CloseReason reason) {
  if (reason != CloseReason::kRevoked && reason != CloseReason::kExpired) return;
  if (!is_dialler()) last_message_handler_ = handler_->create_last_message_handler();
  if (is_dialler() || last_message_handler_) table_.retain_connection(now, local_id_, *this);
}

void SecureConnection::send_last_message(Bytes message) {
  if (!check_message_size(message)) return;
  std::array<uint8_t, kMaxDatagramBytes> storage;
  for (size_t path_index = 0; is_dialler() && path_index < paths_.size(); ++path_index) {
    const Route* route = find_route(path_index);
    if (route == nullptr) continue;
    const Datagram datagram = seal_plaintext(path_index, false, message, storage.data());
    network_.send(*route, {&datagram, 1});
  }
}

void SecureConnection::receive_last_message(Instant now, const ControlHeader& header, const Datagram& datagram) {
  if (!last_message_handler_ || header.is_frame || header.path_index >= paths_.size() ||
      last_message_count_ == kMaxLastMessageCount) {
    return;
  }
  PathState& path = paths_[header.path_index];
  if (!path.replay_window.is_fresh(header.counter)) return;
  std::array<uint8_t, kMaxDatagramBytes> storage;
  const Bytes plaintext = path.receive_cipher.open(header, datagram, storage.data());
  if (plaintext.empty()) return;
  path.replay_window.insert(header.counter);
  ++last_message_count_;
  last_message_handler_(now, plaintext);
}

}  // namespace feedrelay
