// SecureConnection's frames that replicate revocations and amendments, and that confirm them to the operator.
#include "transport/connection/connection_frames.h"
#include "transport/connection/secure_connection.h"

namespace feedrelay {
namespace {

// Each connection is polled once a second, so a confirmation is renewed in the first half of its lifetime.
constexpr Duration kConfirmationRenewalAge = 500ms;
constexpr Duration kDigestRequestInterval = 200ms;

}  // namespace

// A RevocationFrame without entries requests the peer's digest, which every acknowledgement has.
Instant SecureConnection::poll_digest_request(Instant now) {
  if (!peer_.is_node) return kNever;
  const ListConfirmation& confirmation = get_revocations().get_confirmation();
  if (confirmation.is_confirmed(now, kConfirmationRenewalAge) || !confirmation.is_source(peer_.name)) return kNever;
  if (now >= digest_request_time_ + kDigestRequestInterval) {
    digest_request_time_ = now;
    send_frames_once(std::array{encode_message(RevocationFrame{})});
  }
  return digest_request_time_ + kDigestRequestInterval;
}

Instant SecureConnection::poll_revocations(Instant now) {
  RevocationList& list = get_revocations();
  for (Buffer& frame : revocation_sender_.poll(now, list, get_environment().credentials.get_identity(), peer_))
    send_revocation_frame(std::move(frame));
  EntryOfferer* const offerer = peer_.is_node && list.get_size() > 0 ? find_entry_offerer() : nullptr;
  if (offerer == nullptr) return revocation_sender_.get_deadline();
  if (const std::optional<Buffer> offer = offerer->poll(now, list)) send_frames_once({&*offer, 1});
  return std::min(revocation_sender_.get_deadline(), offerer->get_deadline());
}

EntryOfferer* SecureConnection::find_entry_offerer() {
  const auto is_trusted = [](const Identity& identity) { return identity.is_node || is_operator(identity); };
  if (!entry_offerer_ && is_trusted(peer_) && is_trusted(get_environment().credentials.get_identity()))
    entry_offerer_ = std::make_unique<EntryOfferer>();
  return entry_offerer_.get();
}

bool SecureConnection::receive_offer_frame(Instant now, Bytes frame) {
  RevocationList& list = get_revocations();
  if (const auto offer = decode_message<EntryOfferFrame>(frame); offer && find_entry_offerer() != nullptr) {
    send_frames_once(std::array{encode_message(entry_offerer_->answer_offer(now, *offer, list, peer_))});
  } else if (const auto reply = decode_message<EntryReplyFrame>(frame); reply && entry_offerer_) {
    std::vector<Buffer> parts;
    for (Buffer& entry : entry_offerer_->receive_reply(now, *reply, list))
      std::ranges::move(split_frame(std::move(entry)), std::back_inserter(parts));
    if (!parts.empty()) send_frames_once(parts);
    table_.set_deadline(local_id_, now);
  } else if (const auto delivery = decode_message<EntryFrame>(frame)) {
    if (list.add_entries({&delivery->entry, 1})) {
      list.get_exchange().record_delivery(now, get_entry_id(delivery->entry));
    } else {
      fail(now, CloseReason::kUntrusted);
    }
  } else {
    return false;
  }
  return true;
}

void SecureConnection::send_revocation_frame(Buffer frame) {
  for (const Buffer& part : split_frame(std::move(frame))) send_frame_on_all_paths(part);
}

void SecureConnection::send_revocation_query(const RevocationQueryFrame& query) {
  send_revocation_frame(encode_message(query));
}

bool SecureConnection::receive_revocation_frame(Instant now, Bytes frame) {
  std::optional<Buffer> joined_frame;
  if (const auto part = decode_message<FramePart>(frame)) {
    if (!frame_assembler_) frame_assembler_ = std::make_unique<FrameAssembler>();
    joined_frame = frame_assembler_->add_part(*part);
    if (!joined_frame) return true;
    frame = *joined_frame;
  }
  if (const auto revocations = decode_message<RevocationFrame>(frame)) {
    receive_revocations(now, *revocations);
  } else if (const auto acknowledgement = decode_message<RevocationAcknowledgementFrame>(frame)) {
    revocation_sender_.receive_acknowledgement(*acknowledgement, get_revocations());
    if (peer_.is_node && acknowledgement->range.is_empty() &&
        acknowledgement->digest == get_revocations().get_digest().value)
      get_revocations().get_confirmation().record_match(digest_request_time_, peer_.name);
    table_.set_deadline(local_id_, now);
  } else if (const auto query = decode_message<RevocationQueryFrame>(frame)) {
    if (get_environment().credentials.get_identity().is_node) answer_revocation_query(now, *query);
  } else if (const auto answer = decode_message<RevocationAnswerFrame>(frame)) {
    handler_->on_revocation_answer(now, *answer);
  } else {
    return receive_offer_frame(now, frame);
  }
  return true;
}

void SecureConnection::receive_revocations(Instant now, const RevocationFrame& frame) {
  RevocationList& list = get_revocations();
  if (!list.add_entries(frame.entries)) return fail(now, CloseReason::kUntrusted);
  if (frame.is_last && !get_environment().credentials.get_identity().is_node) list.add_source(peer_.name);
  // A client presents its own amendment before its first request.
  list.apply_amendment(peer_);
  // Nodes that have started together must not confirm each other's stored lists. Sources are mutual, and always answer.
  const ListConfirmation& confirmation = list.get_confirmation();
  if (peer_.is_node && frame.range.is_empty() && !confirmation.is_confirmed(now) && !confirmation.is_source(peer_.name))
    return;
  send_frame_on_all_paths(
      encode_message(RevocationAcknowledgementFrame{frame.range, frame.is_last, list.get_digest().value}));
}

void SecureConnection::answer_revocation_query(Instant now, const RevocationQueryFrame& query) {
  RevocationList& list = get_revocations();
  if (query.entry && !list.add_entries({&*query.entry, 1})) return fail(now, CloseReason::kUntrusted);
  RevocationAnswerFrame answer{query.query_index};
  if (query.amendment_version != 0) {
    if (!is_operator(peer_)) return;
    std::tie(answer.amendment_count, answer.storage_state) = list.count_amendments(query.amendment_version);
  } else {
    // The entry is read first, so the storage state is of that entry or of a newer one.
    answer.entry = list.find_entry(query.subject);
    answer.storage_state = list.get_storage_state(query.subject);
    answer.has_unsigned_revocation = table_.has_unsigned_revocation(query.subject);
  }
  // A holder's rights are confidential.
  if (answer.entry && answer.entry->is_amendment() && !is_operator(peer_)) return;
  send_revocation_frame(encode_message(answer));
}

}  // namespace feedrelay
