#include "media/common/single_source_input.h"

#include <algorithm>

namespace feedrelay {
namespace {

std::string describe_source(const SourceId& source) {
  if (source.address == SocketAddress{}) return fmt::format("flow {}", source.stream_id);
  if (source.stream_id == 0) return source.address.to_string();
  return fmt::format("{} with SSRC {}", source.address.to_string(), source.stream_id);
}

}  // namespace

Result<std::unique_ptr<Input>> SingleSourceInput::open(EventLoop& loop, InputListener& listener,
                                                       const InputOpener& open_input,
                                                       SourceIdentifier identify_source) {
  auto result = std::make_unique<SingleSourceInput>(loop, listener, std::move(identify_source));
  Result<std::unique_ptr<Input>> input = open_input(*result);
  if (!input) return input;
  result->input_ = std::move(*input);
  return result;
}

SingleSourceInput::SingleSourceInput(EventLoop& loop, InputListener& listener, SourceIdentifier identify_source)
    : listener_(listener), identify_source_(std::move(identify_source)), takeover_timer_(loop, [this](Instant now) {
        InputPackets packets;
        // After a stall, further packets of the selected source may still be in the socket.
        const Instant read_time = std::min(now, get_unread_time());
        selector_.expire_source(read_time, packets);
        return std::max(deliver_packets(now, std::move(packets)), read_time < now ? now + kMinReadInterval : kLongAgo);
      }) {}

void SingleSourceInput::note_source_end(const RtpHeader& last_header) {
  if (selector_.note_source_end(last_header)) takeover_timer_.set_deadline(selector_.get_deadline());
}

void SingleSourceInput::on_packets(Instant now, InputPackets packets) {
  selector_.set_timeout(listener_.get_takeover_timeout());
  InputPackets selected_packets;
  selected_packets.reserve(packets.size());
  for (InputPacket& packet : packets) {
    if (!identify_source_ || identify_source_(now, packet)) selector_.add_packet(std::move(packet), selected_packets);
  }
  takeover_timer_.set_deadline(std::max(deliver_packets(now, std::move(selected_packets)), now + kInputReadTimeout));
}

void SingleSourceInput::on_discard(Instant now, uint64_t count, const std::string& reason) {
  listener_.on_discard(now, count, reason);
}

// Returns the deadline of a takeover.
Instant SingleSourceInput::deliver_packets(Instant now, InputPackets packets) {
  if (const uint64_t count = selector_.take_discard_count(); count > 0) {
    on_discard(now, count,
               fmt::format("a second sender ({}) sends while the first ({}) is live",
                           describe_source(selector_.get_last_discarded_source()),
                           describe_source(selector_.get_source().value_or(SourceId{}))));
  }
  if (!packets.empty()) listener_.on_packets(now, std::move(packets));
  return selector_.get_deadline();
}

}  // namespace feedrelay
