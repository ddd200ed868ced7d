#include "archive/protocol/offered_inputs.h"

#include <algorithm>

namespace feedrelay {
namespace {

// Outlasts the restart of a gateway.
constexpr Duration kMaxOfferAge = 1min;
// Within this time of a publisher's end, another one has offered its later packets.
constexpr Duration kHandoverTimeout = 1500ms;
constexpr size_t kMaxRunCount = 4;

// Converts `time` from the publisher's clock to the archive's.
Instant convert_time(const OfferedInput& offer, Instant time) {
  return offer.receive_time - std::clamp<Duration>(offer.send_time - time, 0s, 24h);
}

// Whether a publisher that was last heard at `receive_time` was active after `end_time`, or may yet report that.
bool may_continue_after(Instant now, Instant end_time, Instant active_time, Instant receive_time) {
  return active_time > end_time || now - std::min(end_time, receive_time) < kHandoverTimeout;
}

}  // namespace

void OfferedInputs::add_offer(const OfferedInput& offer) {
  std::erase_if(offers_, [&](const OfferedInput& other) { return other.input.run_id == offer.input.run_id; });
  if (offers_.size() == kMaxRunCount) offers_.erase(offers_.begin());
  offers_.push_back(offer);
}

std::vector<OfferedInput> OfferedInputs::list_offers(Instant now) const {
  const auto is_continued_after = [&](Instant end_time, bool is_standby) {
    if (is_standby && may_continue_after(now, end_time, aired_offer_time_, aired_offer_time_)) return true;
    return std::ranges::any_of(offers_, [&](const OfferedInput& other) {
      // A standby takes over only with input, but an active publisher also continues while its encoder is silent.
      const Instant active_time = other.input.is_standby
                                      ? convert_time(other, other.input.last_packet_time.value_or(kLongAgo))
                                      : other.receive_time;
      return !other.input.end_time && may_continue_after(now, end_time, active_time, other.receive_time);
    });
  };
  std::vector<OfferedInput> offers;
  for (OfferedInput offer : offers_) {
    if (now - offer.receive_time > kMaxOfferAge) continue;
    std::optional<Instant>& end_time = offer.input.end_time;
    if (end_time && is_continued_after(convert_time(offer, *end_time), offer.input.is_standby)) end_time.reset();
    offers.push_back(offer);
  }
  return offers;
}

}  // namespace feedrelay
