// One run of `feedrelay publish`: from the inputs to the publisher and the saver.
#pragma once

#include <memory>
#include <optional>

#include "app/cli/abandoned_spool_saver.h"
#include "app/cli/client_setup.h"
#include "app/cli/command.h"
#include "archive/save/saver.h"
#include "media/endpoints/input_group.h"
#include "platform/client_network.h"
#include "roles/publisher/publisher.h"

namespace feedrelay {

class PublishSession {
 public:
  PublishSession(ClientSetup& setup, const InputGroupOptions& inputs, ClientNetwork& network, bool starts_as_standby);

  // Of opening the inputs. After an error, call nothing else.
  const Result<>& get_open_result() const { return open_result_; }
  // Precedes run. The saver needs a network of its own.
  Result<> start_saving(ClientNetwork& network, const std::filesystem::path& spool_root, uint64_t max_spool_bytes);
  // Returns once the input has ended or a signal has arrived, and what was published is delivered and saved.
  ExitStatus run();

 private:
  struct Sample {
    Verdict verdict{Decision::kQueued, "no answer yet"};
    uint64_t published_packets = 0;
    uint64_t keyframes = 0;
    uint64_t rejected_packets = 0;
    InputGroupStatus inputs;
    std::optional<SaverStatus> saving;
  };

  void write_status(const Sample& sample, StatusReport& report) const;
  Sample take_sample(Instant now) const;
  void handle_verdict(const Verdict& verdict);
  Instant start_unaccepted_input(Instant now);
  void handle_signal(Instant now, int signal_number);
  void handle_input_end(Instant now, const Result<>& result);
  void end_input(Instant end_time);
  Instant publish_packets(Instant now);
  void write_held_packets(Instant now);
  void write_tentative_packet(const PacketHeader& header, Bytes payload);
  void write_packet_ahead(const PacketHeader& header, Bytes payload, bool is_keyframe_final);
  void save_packet(Instant now, const PacketHeader& header, Bytes payload);
  void warn_of_splitting(size_t payload_size);
  void reject_oversized_packet(Instant now, size_t payload_size);
  void reject_packet(Instant now, const std::string& cause);
  Instant report_rejections(Instant now);
  Instant check_drain(Instant now);
  bool is_saving_finished(Instant now);
  ExitStatus finish();

  ClientSetup& setup_;
  UdpNetwork& network_;
  EventLoop loop_;
  InputGroup inputs_;
  const Result<> open_result_;  // Before `publisher_`, whose timeouts must not include the wait for a port.
  const std::shared_ptr<PublicationState> publication_ = std::make_shared<PublicationState>();
  Publisher publisher_;
  Timer input_start_timer_;
  std::optional<Saver> saver_;
  std::filesystem::path spool_root_;
  UdpNetwork* saver_network_ = nullptr;
  std::optional<AbandonedSpoolSaver> abandoned_spool_saver_;
  InputPackets marked_packets_;
  // Of the last packets that the publisher has taken and has written ahead.
  std::optional<RtpHeader> last_rtp_header_;
  std::optional<RtpHeader> ahead_rtp_header_;
  Sample sample_;
  Instant predecessor_stopping_time_ = kLongAgo;  // When an ingest last reported a stopping predecessor.
  bool was_accepted_ = false;                     // As the active publisher or as the standby.
  bool has_signal_arrived_ = false;
  Instant signal_time_ = kLongAgo;
  bool is_refused_ = false;  // Finally, and before any signal.
  bool has_warned_of_splitting_ = false;
  bool is_publisher_finished_ = false;
  bool is_publisher_closed_ = false;
  std::optional<Instant> end_time_;  // Of the input. After a signal, it may be in the future.
  Instant save_time_ = kLongAgo;
  std::optional<std::string> unreported_rejection_;  // Its cause.
  Instant next_rejection_log_time_ = kLongAgo;
  Result<> input_result_;
  Timer drain_timer_;
};

}  // namespace feedrelay
