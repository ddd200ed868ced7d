// One run of `feedrelay publish`: from the input, through keyframe marking, to the publisher and the saver.
#pragma once

#include <memory>
#include <optional>

#include "archive/saver.h"
#include "cli/abandoned_spool_saver.h"
#include "cli/client_setup.h"
#include "cli/command.h"
#include "media/input.h"
#include "media/input_loss_reporter.h"
#include "media/keyframe_marker.h"
#include "node/publisher.h"
#include "runtime/udp_network.h"

namespace feedrelay {

class PublishSession final : public InputListener {
 public:
  PublishSession(ClientSetup& setup, UdpNetwork& network);

  // Both precede run. The saver needs a network of its own.
  Result<> open_input();
  Result<> start_saving(UdpNetwork& network, const std::filesystem::path& spool_root, uint64_t max_spool_bytes);
  // Returns once the input has ended or a signal has arrived, and what was published is delivered and saved.
  ExitStatus run();

  void on_packets(Instant now, InputPackets packets) override;
  void on_discard(Instant /*now*/, uint64_t count, const std::string& reason) override {
    input_losses_.add_discard(count, reason);
  }
  void on_end(Instant now, const Result<>& result) override;

 private:
  struct Sample {
    Verdict verdict{Decision::kQueued, "no answer yet"};
    uint64_t published_packets = 0;
    uint64_t keyframes = 0;
    uint64_t rejected_packets = 0;
    InputLossCounters input_losses;
    std::optional<SaverStatus> saving;
  };

  static void write_status(const Sample& sample, StatusReport& report);
  Sample take_sample(Instant now) const;
  void handle_verdict(const Verdict& verdict);
  Instant start_unaccepted_input();
  void handle_signal(Instant now);
  void end_input(Instant now);
  Instant publish_packets(Instant now);
  void warn_of_splitting(size_t payload_size);
  void reject_packet(Instant now, const std::string& cause);
  Instant check_drain(Instant now);
  bool is_saving_finished(Instant now);
  ExitStatus finish();

  ClientSetup& setup_;
  UdpNetwork& network_;
  EventLoop loop_;
  const std::shared_ptr<PublicationState> publication_ = std::make_shared<PublicationState>();
  Publisher publisher_;
  Timer input_start_timer_;
  std::optional<Saver> saver_;
  UdpNetwork* saver_network_ = nullptr;
  std::optional<AbandonedSpoolSaver> abandoned_spool_saver_;
  InputLossReporter input_losses_{setup_.events};
  KeyframeMarker marker_;
  InputPackets marked_packets_;
  Sample sample_;
  bool was_accepted_ = false;
  bool has_signal_arrived_ = false;
  bool has_warned_of_splitting_ = false;
  bool is_publisher_finished_ = false;
  bool is_publisher_closed_ = false;
  std::optional<Instant> end_time_;  // Of the input.
  Instant save_time_ = kLongAgo;
  Instant next_rejection_log_time_ = kLongAgo;
  Result<> input_result_;
  Timer drain_timer_;
  std::unique_ptr<Input> input_;
};

}  // namespace feedrelay
