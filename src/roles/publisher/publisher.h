// Stamps one feed's packets and serves them to the venue's ingests.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "control/admission/protocol/verdict.h"
#include "core/config/network_config.h"
#include "core/feed/publication_state.h"
#include "roles/protocol/input_history.h"
#include "roles/protocol/status.h"
#include "roles/publisher/source_epoch.h"
#include "transport/connection/environment.h"

namespace feedrelay {

struct PublisherOptions {
  std::string feed;
  std::vector<NodeContact> ingests;
  Sequence first_sequence = 0;
  // Called when the verdict changes. After a final refusal the publisher does nothing more.
  std::function<void(Instant now, const Verdict& verdict)> on_verdict;
  // Shared with the Saver. If it is null, timestamps follow the host's clock, whatever the network's time.
  std::shared_ptr<PublicationState> publication;
  // Waits beside the active publisher, with the verdict kStandbyReason. So does any publisher that a standby replaces.
  bool is_standby = false;
  // Called for each packet that gets a sequence number, in order.
  std::function<void(Instant now, const PacketHeader& header, Bytes payload)> on_published;
  // The first input waits for the ingests' replies, so that the epoch's ID continues the RTP sequence numbers of the
  // feed's previous publisher. Until then, get_epoch may change.
  bool continues_rtp_sequence = false;
  // Called for input that waits, in order. Unless the publisher is replaced, on_published gets the same packet later.
  std::function<void(const PacketHeader& header, Bytes payload, bool is_keyframe_final)> on_write_ahead;
  // Called for input that has no sequence number in the current epoch. See TentativeInput.
  std::function<void(const PacketHeader& header, Bytes payload)> on_tentative_packet;
  InputQueries input_queries;
  // The input is a file or a pipe. Unless it is a copy, what it delivers before the predecessor's end airs afterwards.
  bool airs_whole_input = false;
};

// Within an epoch, timestamps advance with the monotonic clock. A step of the wall clock starts the next epoch.
class Publisher final : public Node {
 public:
  Publisher(const Environment& environment, PublisherOptions options);
  ~Publisher() override;

  // Publishes `input`, or as a standby keeps it for a takeover. Its timestamp is `arrival_time`, which is not after
  // `now`. Those of an epoch never decrease. Packets published before the feed is accepted are kept until their slots.
  // Fails, without using a sequence number, if the payload exceeds kMaxPayloadBytes or the input exceeds a limit in
  // publish_messages.h.
  Result<> add_input(Instant now, const PublisherInput& input);
  // As add_input, but fails if the input has to wait.
  Result<PacketHeader> publish(Instant now, Instant arrival_time, Bytes payload, bool is_keyframe);
  // Passes `input`, which is held back, to on_write_ahead, unless that is impossible now. add_input must get it after
  // get_written_ahead_count other packets, with no change except to a keyframe flag that is not final.
  bool write_ahead(Instant now, const PublisherInput& input, bool is_keyframe_final);
  // How many of the next packets for add_input have been written ahead.
  size_t get_written_ahead_count() const;
  // Content has arrived until `time`, although the input may still hold it back. A standby waits for such content.
  void set_content_time(Instant time);

  // The current one.
  EpochId get_epoch() const;
  WallTime get_timestamp(Instant arrival_time) const;
  // The network's delay and the feed's declared bitrate. Until the feed is accepted they are defaults.
  Duration get_delay() const;
  DataRate get_bitrate() const;
  // True while input waits, because it has arrived earlier than at the previous publisher. Call finish only afterwards.
  bool has_paced_input() const;
  // Announces that finish follows shortly. A successor is then queued instead of refused.
  void announce_stop();
  // True for at most two standby timeouts, or a round trip plus one. An ingest may already count this publisher as the
  // active one, and needs its end, so call `finish` only afterwards.
  bool has_pending_claim() const;
  // True while an ingest queues this publisher behind one that has called announce_stop.
  bool is_predecessor_stopping() const;
  // Announces that no packet follows, so that a successor is accepted at once. Repairs go on. The feed goes off air,
  // unless `has_input_failed`: that is an outage.
  void finish(Instant now, bool has_input_failed = false);
  // When the slot of the last published packet has passed, and the ingests have had time to acknowledge the end.
  // Exiting earlier may lose packets, or count as an outage.
  Instant get_drain_time() const;
  // Tells the ingests that the publisher is gone.
  void close();

  void receive(Instant now, const Route& route, std::span<const Datagram> datagrams) override;
  Instant poll(Instant now) override;
  NodeStatus get_status(Instant now) const;

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace feedrelay
