// One authenticated SRT caller: a subscriber with its credentials, whose releases go to an SRT sender.
#pragma once

#include "roles/srt_server/local_network.h"
#include "roles/srt_server/plaintext_cache.h"
#include "roles/srt_server/srt_authenticator.h"
#include "roles/srt_server/srt_group_member.h"
#include "roles/subscriber/subscriber.h"
#include "transport/srt/srt_handshake.h"

namespace feedrelay {

// The latency of a caller that asks for less. The output is due at the slot in any case, so more latency costs only
// the decoder's buffer, of which it may fill half.
Duration choose_min_srt_latency(Duration delay, DataRate bitrate, const SrtRequest& request);

struct SrtSessionOptions {
  uint32_t socket_id = 0;  // Also the ID of its local address.
  SrtRequest request;
  std::string feed;
  uint32_t receiver_id = 0;  // Equal for the connections of one receiver, and not 0.
  SrtAuthentication authentication;
  Duration latency{};
  Duration delay{};
  std::shared_ptr<PlaintextCache> plaintexts;
  std::optional<ResumptionTicket> ticket;        // Of the edge, for the holder.
  std::unique_ptr<SrtGroupMember> group_member;  // Null unless the request has a group.
  // The edge calls. `request` then has only the address and this end's socket ID, and connect_listener sets `latency`.
  bool is_outgoing = false;
};

class SrtSession final : private SubscriberListener {
 public:
  // `edge` is the environment of the worker, which gets the contents of `edge_queue`. `network` reaches the caller.
  SrtSession(Instant now, SrtSessionOptions options, const Environment& edge, LocalQueue& edge_queue, Network& network);

  void receive_from_caller(Instant now, Duration wait, const SrtPacket& packet);
  void receive_from_edge(Instant now, std::span<const Datagram> datagrams);
  // Of an outgoing session that is admitted: the listener has accepted the call.
  void connect_listener(Instant now, SrtConnectionTerms terms);
  // Continues the subscription under `grant`, if that is another one.
  void replace_grant(Instant now, std::shared_ptr<const SrtGrant> grant);
  // The caller has repeated its request.
  void repeat_acceptance(Instant now);
  void poll(Instant now);
  // Disconnects or rejects the caller. Unless `disconnect_reason` is empty, the records expect it to return. That is a
  // static text in snake_case.
  void close(Instant now, const std::string& reason, std::string_view disconnect_reason = {});

  Instant get_deadline() const { return deadline_; }
  bool is_admitted() const { return is_admitted_; }
  bool is_closed() const { return is_closed_; }
  bool is_outgoing() const { return options_.is_outgoing; }
  // Of the newest released packet.
  Instant get_last_slot() const { return last_slot_; }
  // The start of the current suspension, or kNever.
  Instant get_suspension_time() const { return suspension_time_; }
  const SrtGrant& get_grant() const { return *options_.authentication.grant; }
  // Null unless the caller is a group.
  SrtGroupMember* get_group_member() const { return options_.group_member.get(); }
  const SrtRequest& get_request() const { return options_.request; }
  const std::string& get_holder() const { return options_.authentication.grant->credentials.get_identity().name; }
  const std::string& get_feed() const { return options_.feed; }
  // Null unless the caller has been accepted.
  const SrtSender* get_sender() const { return sender_ ? &*sender_ : nullptr; }
  // Why it has ended or is ending.
  const std::string& get_close_reason() const { return close_reason_; }

 private:
  void on_verdict(Instant now, const Verdict& verdict) override;
  void on_release(Instant now, Instant deadline, std::span<const Packet* const> packets, const MediaKey& key) override;
  void on_gap(Instant /*now*/, EpochId /*epoch*/, SequenceRange /*range*/) override {}
  void on_late_packet(Duration /*lateness*/) override { ++late_count_; }
  void on_epoch_changed(Instant /*now*/, EpochId /*epoch*/) override {}
  void on_signal_changed(Instant /*now*/, bool /*has_signal*/) override {}
  void on_suspended(Instant now, const std::string& /*reason*/) override {
    suspension_time_ = std::min(suspension_time_, now);
  }
  void on_resumed(Instant /*now*/) override { suspension_time_ = kNever; }
  OutputLosses get_output_losses() const override;
  std::optional<Duration> get_release_lead() const override { return release_lead_; }
  uint32_t get_host_id() const override { return options_.receiver_id; }
  std::vector<OutputFault> take_output_faults() override;
  std::optional<OutputEnd> finish_output(Instant now) override;
  std::string_view find_disconnect_reason(SrtCloseReason reason) const;
  void accept_caller(Instant now);
  void update_deadline();

  SrtSessionOptions options_;
  Duration release_lead_{};
  Network& network_;
  LocalNetwork local_network_;
  std::optional<SrtSender> sender_;
  Subscriber subscriber_;
  Instant last_slot_ = kLongAgo;
  Instant suspension_time_ = kNever;
  Instant verdict_deadline_;
  Instant subscriber_deadline_ = kLongAgo;
  Instant group_deadline_ = kNever;
  Instant deadline_ = kLongAgo;
  std::string close_reason_;
  std::string_view disconnect_reason_;
  uint64_t late_count_ = 0;
  bool is_admitted_ = false;
  bool is_closed_ = false;
};

}  // namespace feedrelay
