#include "transport/connection/entry_offerer.h"

#include <algorithm>

#include "transport/connection/connection_frames.h"

namespace feedrelay {
namespace {

// The IDs of one frame, and the entries that one reply can request.
constexpr size_t kMaxOfferedCount = 48;
constexpr size_t kMaxOfferedBytes = 20'000;
constexpr size_t kMaxOpenOfferCount = 12;
constexpr Duration kOfferInterval = 25ms;
// After a reply that defers entries, because the peer is busy with those of others.
constexpr Duration kDeferralPause = 75ms;
// From a reply until the entries that the peer lacked are offered again.
constexpr Duration kRepetitionDelay = 150ms;
constexpr Duration kMinReplyTimeout = 300ms;
constexpr Duration kMaxReplyTimeout = 2s;

}  // namespace

std::optional<Buffer> EntryOfferer::poll(Instant now, RevocationList& list) {
  deadline_ = kNever;
  if (is_up_to_date(list)) {
    offers_ = std::vector<Offer>();
    return std::nullopt;
  }
  expire_offers(now);
  std::optional<Buffer> frame;
  const auto open_count = static_cast<size_t>(std::ranges::count(offers_, false, &Offer::is_answered));
  if (now >= send_time_ && open_count < (is_peer_answering_ ? kMaxOpenOfferCount : 1)) {
    if (list.get_exchange().can_send(now)) {
      RangeSet candidates = RangeSet{{0, list.get_size()}}.get_difference(held_);
      for (const Offer& offer : offers_) {
        for (const RevocationList::OfferedEntry& entry : offer.entries)
          candidates.remove({entry.index, entry.index + 1});
      }
      Offer offer{++last_number_, list.select_offers(candidates, kMaxOfferedCount, kMaxOfferedBytes, held_), now,
                  now + reply_timeout_};
      EntryOfferFrame offer_frame{offer.number, list.get_digest().value};
      for (const RevocationList::OfferedEntry& entry : offer.entries) {
        offer_frame.entry_ids.push_back(entry.id);
        list.get_exchange().charge_bytes(static_cast<double>(entry.byte_count));
      }
      if (!offer.entries.empty()) {
        frame = encode_message(offer_frame);
        offers_.push_back(std::move(offer));
        send_time_ = now + kOfferInterval;
      }
    } else {
      send_time_ = now + kOfferInterval;
    }
  }
  if (now < send_time_) deadline_ = send_time_;
  for (const Offer& offer : offers_) deadline_ = std::min(deadline_, offer.expiry);
  return frame;
}

void EntryOfferer::expire_offers(Instant now) {
  const auto is_unanswered = [now](const Offer& offer) { return offer.expiry <= now && !offer.is_answered; };
  if (std::ranges::any_of(offers_, is_unanswered)) {
    is_peer_answering_ = false;
    reply_timeout_ = std::min(reply_timeout_ * 3 / 2, kMaxReplyTimeout);
  }
  std::erase_if(offers_, [now](const Offer& offer) { return offer.expiry <= now; });
}

void EntryOfferer::compare_digests(uint64_t peer_digest, const RevocationList& list) {
  if (const RevocationList::Digest digest = list.get_digest(); digest.value == peer_digest) held_.add({0, digest.size});
}

std::vector<Buffer> EntryOfferer::receive_reply(Instant now, const EntryReplyFrame& reply, RevocationList& list) {
  const auto offer = std::ranges::find(offers_, reply.number, &Offer::number);
  if (offer == offers_.end() || offer->is_answered || reply.replies.size() != offer->entries.size()) return {};
  offer->is_answered = is_peer_answering_ = true;
  offer->expiry = now + kRepetitionDelay;
  reply_timeout_ = std::clamp(2 * (now - offer->send_time), kMinReplyTimeout, kMaxReplyTimeout);
  compare_digests(reply.digest, list);
  std::vector<Buffer> frames;
  for (size_t position = 0; position < reply.replies.size(); ++position) {
    const RevocationList::OfferedEntry& offered = offer->entries[position];
    if (reply.replies[position] == OfferReply::kRequested) {
      if (std::optional<Revocation> entry = list.find_entry_at(offered.index))
        frames.push_back(encode_message(EntryFrame{std::move(*entry)}));
      continue;
    }
    list.get_exchange().charge_bytes(-static_cast<double>(offered.byte_count));
    if (reply.replies[position] == OfferReply::kHeld) {
      held_.add({offered.index, offered.index + 1});
    } else {
      send_time_ = std::max(send_time_, now + kDeferralPause);
    }
  }
  return frames;
}

EntryReplyFrame EntryOfferer::answer_offer(Instant now, const EntryOfferFrame& offer, RevocationList& list,
                                           const Identity& peer) {
  compare_digests(offer.digest, list);
  EntryReplyFrame reply{offer.number, list.get_digest().value};
  for (const uint64_t id : offer.entry_ids) {
    const std::optional<size_t> index = list.find_index(id);
    if (index) held_.add({*index, *index + 1});
    reply.replies.push_back(index ? OfferReply::kHeld : list.get_exchange().answer_offer(now, id, peer.serial));
  }
  return reply;
}

}  // namespace feedrelay
