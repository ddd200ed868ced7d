// Runs a SourceSelector on an event loop, between an input that any sender can reach and its listener.
#pragma once

#include <functional>

#include "media/common/input.h"
#include "media/common/source_selector.h"

namespace feedrelay {

class SingleSourceInput final : public Input, public InputListener {
 public:
  using InputOpener = std::function<Result<std::unique_ptr<Input>>(InputListener& listener)>;
  // May refine the packet's source. Returns false if the packet is to be ignored.
  using SourceIdentifier = std::function<bool(Instant now, InputPacket& packet)>;

  static Result<std::unique_ptr<Input>> open(EventLoop& loop, InputListener& listener, const InputOpener& open_input,
                                             SourceIdentifier identify_source = {});
  SingleSourceInput(EventLoop& loop, InputListener& listener, SourceIdentifier identify_source);

  Duration get_hold_time() const override { return selector_.get_hold_time(); }
  Duration get_receive_delay() const override { return input_->get_receive_delay() + get_hold_time(); }
  void start(DataRate declared_rate) override { input_->start(declared_rate); }
  Instant get_unread_time() const override { return input_->get_unread_time(); }
  void note_source_end(const RtpHeader& last_header) override;

  void on_packets(Instant now, InputPackets packets) override;
  void on_discard(Instant now, uint64_t count, const std::string& reason) override;
  void on_unknown_loss(Instant now, const std::string& reason) override { listener_.on_unknown_loss(now, reason); }
  void on_stall(Instant end_time) override { listener_.on_stall(end_time); }
  void on_end(Instant now, const Result<>& result) override { listener_.on_end(now, result); }
  Duration get_read_interval() const override { return listener_.get_read_interval(); }

 private:
  Instant deliver_packets(Instant now, InputPackets packets);

  InputListener& listener_;
  SourceIdentifier identify_source_;
  SourceSelector selector_;
  Timer takeover_timer_;
  std::unique_ptr<Input> input_;
};

}  // namespace feedrelay
