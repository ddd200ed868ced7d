// Passes the delivery reports of an edge's subscribers on to the gateways, in batches and without decoding them.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <map>
#include <string>

#include "roles/protocol/delivery_messages.h"
#include "transport/connection/connection.h"

namespace feedrelay {

class ReportForwarder {
 public:
  // Returns true if a client's certificate is revoked or has expired.
  using RejectionCheck = std::function<bool(Instant now)>;

  // `send_batch` sends its argument to every gateway of the region.
  explicit ReportForwarder(std::function<void(Bytes message)> send_batch) : send_batch_(std::move(send_batch)) {}

  void add_client(PeerId peer, const Identity& identity, RejectionCheck is_rejected = {}) {
    clients_[peer] = {.name = identity.name,
                      .certificate = CertificateSummary::from_identity(identity),
                      .is_rejected = std::move(is_rejected)};
  }
  void remove_client(Instant now, PeerId peer, CloseReason reason);
  bool has_client(PeerId peer) const { return clients_.contains(peer); }
  // Returns false if `peer` is no client, or `message` is too long for a batch. A client that has just lost its rights
  // counts as one for a single final report.
  bool add_report(Instant now, PeerId peer, Bytes message);
  // Returns a message for the client `peer` if its last report is final.
  std::optional<Buffer> acknowledge_final_report(PeerId peer) const;
  Instant poll(Instant now);

 private:
  struct Client {
    std::string name;
    Buffer last_report{};
    Instant report_time{};
    std::optional<CertificateSummary> certificate{};
    RejectionCheck is_rejected{};
  };

  void add_entry(Instant now, PeerId peer, const Client& client);
  void repeat_final_report(Instant now, PeerId peer, const Client& client);
  bool add_last_report(Instant now, PeerId peer, Bytes message);
  void flush(Instant now);

  std::function<void(Bytes message)> send_batch_;
  absl::flat_hash_map<PeerId, Client> clients_;
  absl::flat_hash_map<PeerId, Client> rejected_clients_;  // Revoked or expired.
  Instant rejection_time_ = kLongAgo;                     // Of the last one.
  // By the time of their next repetition. Their senders have left, and the gateways may be restarting.
  std::multimap<Instant, std::pair<PeerId, Client>> final_reports_;
  ReportBatch batch_;  // Until the flush, each `wait` holds the time of arrival.
  size_t batch_bytes_ = 0;
  Instant flush_time_ = kNever;
};

}  // namespace feedrelay
