// SecureConnection's frames that replicate revocations, and that confirm them to the operator.
#include "transport/connection/connection_frames.h"
#include "transport/connection/secure_connection.h"

namespace feedrelay {

Instant SecureConnection::poll_revocations(Instant now) {
  for (const Buffer& frame : revocation_sender_.poll(now, get_revocations(), peer_)) send_frame_on_all_paths(frame);
  return revocation_sender_.get_deadline();
}

void SecureConnection::send_revocation_query(const RevocationQueryFrame& query) {
  send_frame_on_all_paths(encode_message(query));
}

bool SecureConnection::receive_revocation_frame(Instant now, Bytes frame) {
  if (const auto revocations = decode_message<RevocationFrame>(frame)) {
    receive_revocations(now, *revocations);
  } else if (const auto acknowledgement = decode_message<RevocationAcknowledgementFrame>(frame)) {
    revocation_sender_.receive_acknowledgement(*acknowledgement, get_revocations());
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
  if (!list.add_entries(frame.entries)) return fail(now, CloseReason::kUntrusted);
  if (frame.is_last && !get_environment().credentials.get_identity().is_node) list.add_source(peer_.name);
  send_frame_on_all_paths(
      encode_message(RevocationAcknowledgementFrame{frame.range, frame.is_last, list.get_digest().value}));
}

void SecureConnection::answer_revocation_query(Instant now, const RevocationQueryFrame& query) {
  RevocationList& list = get_revocations();
  if (query.entry && !list.add_entries({&*query.entry, 1})) return fail(now, CloseReason::kUntrusted);
  // The entry is read first, so the storage state is of that entry or of a newer one.
  send_frame_on_all_paths(encode_message(RevocationAnswerFrame{query.query_index, list.find_entry(query.subject),
                                                               list.get_storage_state(query.subject),
                                                               table_.has_unsigned_revocation(query.subject)}));
}

}  // namespace feedrelay
