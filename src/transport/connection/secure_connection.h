// The implementation of Connection. secure_connection.cpp has its life cycle and receive side. The files with the
// suffixes _send, _mtu, _revocations and _tickets have the rest.
#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>
#include <optional>
#include <vector>

#include "core/wire/control_datagram.h"
#include "core/wire/replay_window.h"
#include "transport/connection/connection_frames.h"
#include "transport/connection/connection_table.h"
#include "transport/connection/datagram_parts.h"
#include "transport/connection/dial_handshake.h"
#include "transport/connection/entry_offerer.h"
#include "transport/connection/frame_assembler.h"
#include "transport/connection/handshake_acceptor.h"
#include "transport/connection/media_tags.h"
#include "transport/connection/path_mtu.h"
#include "transport/connection/revocation_sender.h"
#include "transport/connection/tag_lists.h"

namespace feedrelay {

static_assert(kControlOverheadBytes == kControlHeaderBytes + kTagBytes);

class SecureConnection final : public Connection {
 public:
  SecureConnection(ConnectionTable& table, ConnectionId local_id, size_t path_count)
      : table_(table), network_(*table.get_environment().network), paths_(path_count), local_id_(local_id) {}

  // Exactly one of these two is called first.
  void start_dialling(Instant now, const DialOptions& options, ConnectionHandler& handler);
  void start_accepted(Instant now, AcceptedHandshake handshake, const Endpoint::AcceptCallback& accept);

  // At the acceptor, `datagram` has a valid cookie.
  void receive_handshake(Instant now, const Route& route, const HandshakeDatagram& datagram);
  // `datagram` has at most kMaxDatagramBytes. `is_joined`: it came in parts.
  void receive_control(Instant now, const Route& route, const ControlHeader& header, const Datagram& datagram,
                       bool is_joined);
  void receive_media(Instant now, const Route& route, std::span<const Datagram> datagrams, bool is_joined);
  // As PartJoiner::add_part.
  std::optional<Buffer> join_part(const Datagram& part);
  void poll(Instant now);
  // These two are for a connection that ConnectionTable has retained.
  void send_last_message(Bytes message);
  void receive_last_message(Instant now, const ControlHeader& header, const Datagram& datagram);
  void send_frames_once(std::span<const Buffer> frames);

  const Environment& get_environment() const override { return table_.get_environment(); }
  bool is_established() const override { return phase_ == Phase::kEstablished; }
  const Identity& get_peer() const override { return peer_; }
  uint64_t get_capabilities() const override { return peer_version_.capabilities; }
  size_t get_path_count() const override { return paths_.size(); }
  uint8_t get_dialled_worker_byte() const override { return dialled_worker_byte_; }
  const Route* find_route(size_t path_index) const override;
  Duration get_message_wait() const override { return std::max(message_wait_, network_.get_batching_wait()); }
  bool is_address_pending(size_t path_index) const override { return paths_[path_index].challenge != nullptr; }
  void set_message_wait(Duration wait) { message_wait_ = wait; }
  void send_messages(size_t path_index, std::span<const Bytes> messages) override;
  void send_media(size_t path_index, std::span<const Packet* const> packets, Bytes trailing_message) override;
  void send_unsplit_message(size_t path_index, Bytes message) override;
  void probe_mtu(size_t path_index) override;
  bool has_small_mtu(size_t path_index) const override {
    return paths_[path_index].mtu.get_limit() < kFullDatagramBytes;
  }
  void send_tickets(std::span<const std::string> node_names) override;
  void set_bundling(bool is_enabled) override { is_bundling_ = is_enabled; }
  void allow_tag_lists(Instant now) override {
    has_spare_capacity_ = true;
    may_list_packets_ = now >= list_pause_end_ && network_.has_zero_copy();
  }
  void prefetch_send_state() const override;
  void enable_media_input() override;
  void start_handshake(Instant now) override;
  void extend_idle_timeout() override { has_long_idle_timeout_ = true; }
  bool has_delivered_revocations() const override {
    return is_established() && revocation_sender_.is_up_to_date(get_revocations()) &&
           (!entry_offerer_ || entry_offerer_->is_up_to_date(get_revocations()));
  }
  void send_revocation_query(const RevocationQueryFrame& query) override;
  void close(CloseReason reason) override;

 private:
  enum class Phase : uint8_t { kDialling, kEstablished, kClosed };

  struct AddressChallenge {
    Route route;
    Block token;
    Instant next_send_time = kLongAgo;
  };

  struct PathState {
    std::optional<Route> route;
    // Where this path's datagrams arrive. It tells apart the media of two paths with one remote address.
    SocketAddress arrival_address;
    uint64_t next_counter = 0;
    std::unique_ptr<AddressChallenge> challenge;
    PathMtu mtu;
    uint16_t largest_probe_size = 0;     // Since the last answer to the peer.
    uint16_t largest_datagram_size = 0;  // The same for all authentic datagrams that came whole.
    uint32_t probe_bytes = 0;            // Since the last answer to the peer.
    uint16_t peer_mtu_limit = PathMtu::kNoLimit;
    ControlCipher send_cipher;
    ControlCipher receive_cipher;
    ReplayWindow replay_window;
  };

  bool is_dialler() const { return is_dialler_id(local_id_); }
  RevocationList& get_revocations() const { return get_environment().credentials.get_revocations(); }
  void install_keys(Instant now, HandshakeResult result);
  void complete_dialling(Instant now, HandshakeResult result);
  void count_completed_handshake();
  void set_counted(bool is_counted);
  void record_authentic_input(Instant now);
  void receive_frame(Instant now, size_t path_index, Bytes frame);
  void deliver_listed_packets(Instant now, size_t path_index);
  void observe_route(Instant now, size_t path_index, const Route& route);
  void set_route(size_t path_index, const Route& route);
  size_t find_media_path(const Route& route) const;
  void add_media_sources();
  // Closes without telling the peer or the handler.
  void discard();
  // Call it directly after an established connection was discarded.
  void retain_if_revoked(Instant now, CloseReason reason);
  // Closes, and tells both the peer and the handler.
  void fail(Instant now, CloseReason reason);

  Datagram seal_plaintext(size_t path_index, bool is_frame, Bytes plaintext, uint8_t* output);
  // Writes the lists and the untagged datagrams of `packets` to `datagrams`, and returns their count.
  size_t list_packets(size_t path_index, std::span<const Packet* const> packets, const Block* tags,
                      Datagram* datagrams);
  // As one datagram of any size.
  // Logs an error and returns false if `message` exceeds kMaxMessageBytes.
  bool check_message_size(Bytes message) const;
  void send_frame(size_t path_index, const Route& route, Bytes frame);
  void send_plaintexts(size_t path_index, bool are_frames, std::span<const Bytes> plaintexts);
  void send_frame_on_all_paths(Bytes frame);

  // These three need a route on the path.
  void request_mtu_probe(size_t path_index, size_t size);
  size_t get_datagram_limit(size_t path_index) const;
  // Splits what exceeds the path's MTU. A datagram above `unprobed_size` is a reason to measure that.
  void send_datagrams(size_t path_index, std::span<const Datagram> datagrams, size_t unprobed_size);
  void record_datagram_size(size_t path_index, size_t size);
  Instant poll_mtu(Instant now);
  // Returns false if `frame` is of another type.
  bool receive_mtu_frame(Instant now, size_t path_index, Bytes frame);

  Instant poll_revocations(Instant now);
  Instant poll_digest_request(Instant now);
  void send_revocation_frame(Buffer frame);
  // Null unless both ends are nodes or the operator.
  EntryOfferer* find_entry_offerer();
  bool receive_offer_frame(Instant now, Bytes frame);
  // Returns false if `frame` is of another type.
  bool receive_revocation_frame(Instant now, Bytes frame);
  void receive_revocations(Instant now, const RevocationFrame& frame);
  void answer_revocation_query(Instant now, const RevocationQueryFrame& query);

  void send_own_ticket(Instant now);
  void poll_delegation(Instant now);
  void receive_ticket_frame(Bytes frame);

  ConnectionTable& table_;
  Network& network_;
  absl::InlinedVector<PathState, 1> paths_;
  SoftwareVersion peer_version_;
  bool is_counted_ = false;               // In EndpointCounters::client_connections.
  ConnectionHandler* handler_ = nullptr;  // Null until an accepted connection has been announced.
  Phase phase_ = Phase::kDialling;
  bool is_media_input_enabled_ = false;
  bool is_resumed_ = false;
  bool accepts_delegated_tickets_ = false;
  // These two are for the next call of send_media.
  bool has_spare_capacity_ = false;
  bool may_list_packets_ = false;
  uint16_t next_list_number_ = 0;
  bool is_bundling_ = false;
  uint8_t peer_worker_index_ = 0;
  uint8_t dialled_worker_byte_ = 0;
  ConnectionId local_id_;
  Instant last_input_time_;
  Instant list_pause_end_ = kLongAgo;
  Instant delegation_time_ = kNever;        // When a DelegationFrame is due.
  Instant digest_request_time_ = kLongAgo;  // Of the last one.
  Instant next_mtu_log_time_ = kLongAgo;
  Duration message_wait_{};
  bool has_long_idle_timeout_ = false;
  std::unique_ptr<DialHandshake> handshake_;
  MediaTagger send_tagger_;
  MediaTagger receive_tagger_;
  Identity peer_;
  std::unique_ptr<Identity> issuer_;  // As in Resumption.
  RevocationSender revocation_sender_;
  std::unique_ptr<EntryOfferer> entry_offerer_;
  std::unique_ptr<FrameAssembler> frame_assembler_;  // Null until a part arrives.
  std::unique_ptr<PartJoiner> part_joiner_;
  // Null until media input is enabled.
  std::unique_ptr<TagList> tag_list_;
  LastMessageHandler last_message_handler_;
  int last_message_count_ = 0;
};

}  // namespace feedrelay
