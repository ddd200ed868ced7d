// SecureConnection's frames that replicate revocations and amendments, and that confirm them to the operator.
#include "transport/connection/connection_frames.h"
#include "transport/connection/secure_connection.h"

namespace feedrelay {

Instant SecureConnection::poll_revocations(Instant now) {
  for (Buffer& frame : revocation_sender_.poll(now, get_revocations(), peer_))
    send_revocation_frame(std::move(frame), revocation_sender_.is_bulk());
  return revocation_sender_.get_deadline();
}

void SecureConnection::send_revocation_frame(Buffer frame, bool is_bulk) {
  const std::vector<Buffer> parts = split_frame(std::move(frame));
  if (is_bulk) return send_frames_once(parts);
  for (const Buffer& part : parts) send_frame_on_all_paths(part);
}

void SecureConnection::send_revocation_query(const RevocationQueryFrame& query) {
  send_revocation_frame(encode_message(query), false);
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
    revocation_sender_.receive_acknowledgement(now, *acknowledgement, get_revocations(), peer_);
    table_.set_deadline(local_id_, now);
  } else if (const auto query = decode_message<RevocationQueryFrame>(frame)) {
    if (get_environment().credentials.get_identity().is_node) answer_revocation_query(now, *query);
  } else if (const auto answer = decode_message<RevocationAnswerFrame>(frame)) {
    handler_->on_revocation_answer(now, *answer);
  } else {
    return false;
  }
  return true;
}

void SecureConnection::receive_revocations(Instant now, const RevocationFrame& frame) {
  RevocationList& list = get_revocations();
  const size_t previous_size = list.get_size();
  if (!list.add_entries(frame.entries)) return fail(now, CloseReason::kUntrusted);
  if (frame.is_last && !get_environment().credentials.get_identity().is_node) list.add_source(peer_.name);
  const bool had_new_entry = list.get_size() > previous_size;
  if (frame.is_bulk && had_new_entry) list.get_transfers().record_delivery(now, peer_.serial);
  // A client presents its own amendment before its first request.
  list.apply_amendment(peer_);
  send_revocation_frame(
      encode_message(RevocationAcknowledgementFrame{frame.range, frame.is_last, list.get_digest().value, had_new_entry,
                                                    list.get_transfers().has_source_other_than(now, peer_.serial)}),
      frame.is_bulk);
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
  send_revocation_frame(encode_message(answer), false);
}

}  // namespace feedrelay
