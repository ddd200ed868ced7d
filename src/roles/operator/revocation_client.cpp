#include "roles/operator/revocation_client.h"

#include <algorithm>
#include <set>

#include "core/security/revocation_list.h"
#include "transport/connection/connection_frames.h"
#include "transport/connection/dial_options.h"

namespace feedrelay {
namespace {

// For a node's first datagram. One that needs longer is told by the others.
constexpr Duration kDialTimeout = 2s;
// For each later step, which may include an fsync on a busy disk.
constexpr Duration kProgressTimeout = 10s;
// After the confirmation, for the earlier entries that a node lacks. Usually it lacks none.
constexpr Duration kReplicationTimeout = 1s;
constexpr Duration kQueryInterval = 100ms;
constexpr size_t kMaxQueriesPerInterval = 64;

}  // namespace

class RevocationClient::Session final : public ConnectionHandler {
 public:
  Session(RevocationClient& client, Instant now, const NodeContact& node)
      : queries_(client.queries_),
        batch_size_(client.batch_size_),
        node_name_(node.name),
        end_time_(now + kDialTimeout) {
    for (const RevocationQueryFrame& query : queries_) pending_indexes_.insert(query.query_index);
    connection_ = &client.endpoint_.dial(now, make_dial_options(node, 0), *this);
  }

  const std::string& get_node_name() const { return node_name_; }
  Outcome get_outcome() const { return outcome_; }
  bool is_finished() const { return connection_ == nullptr; }

  Instant poll(Instant now) {
    if (is_finished()) return kNever;
    if (now >= end_time_ || (pending_indexes_.empty() && connection_->has_delivered_revocations())) return close();
    if (now >= query_time_) {
      query_time_ = now + kQueryInterval;
      auto index = pending_indexes_.begin();
      for (size_t count = 0; count < kMaxQueriesPerInterval && index != pending_indexes_.end(); ++count)
        connection_->send_revocation_query(queries_[*index++]);
    }
    return std::min(end_time_, query_time_);
  }

 private:
  Instant close() {
    std::exchange(connection_, nullptr)->close();
    return kNever;
  }

  void on_reachable(Instant now) override {
    outcome_ = Outcome::kUnconfirmed;
    end_time_ = now + kProgressTimeout;
  }
  void on_connected(Instant now) override { query_time_ = now; }
  void on_message(Instant /*now*/, size_t /*path_index*/, Bytes /*message*/) override {}
  void on_closed(Instant /*now*/, CloseReason reason) override {
    connection_ = nullptr;
    if (reason == CloseReason::kPeerRevoked) outcome_ = Outcome::kRevokedNode;
  }

  void on_revocation_answer(Instant now, const RevocationAnswerFrame& answer) override {
    if (!pending_indexes_.contains(answer.query_index)) return;
    const RevocationQueryFrame& query = queries_[answer.query_index];
    RevocationList& list = connection_->get_environment().credentials.get_revocations();
    if (answer.entry && (answer.entry->get_subject() != query.subject || !list.add_entries({&*answer.entry, 1})))
      return;
    if (query.amendment_version != 0 && answer.amendment_count < batch_size_) {
      if (std::exchange(amendment_count_, answer.amendment_count) < answer.amendment_count)
        end_time_ = now + kProgressTimeout;
      return;
    }
    if (query.entry && (!answer.entry || query.entry->supersedes(*answer.entry))) return;
    if (answer.has_unsigned_revocation && query.entry && query.entry->state == CertificateState::kResumed) {
      failure_ = Outcome::kOverridden;
    } else if (answer.storage_state == StorageState::kFailed) {
      failure_ = failure_.value_or(Outcome::kNotStored);
    } else if (answer.storage_state != StorageState::kStored) {
      return;
    }
    pending_indexes_.erase(answer.query_index);
    if (failure_ || pending_indexes_.empty()) outcome_ = failure_.value_or(Outcome::kConfirmed);
    end_time_ = now + (pending_indexes_.empty() ? kReplicationTimeout : kProgressTimeout);
  }

  const std::vector<RevocationQueryFrame>& queries_;
  const size_t batch_size_;
  size_t amendment_count_ = 0;  // Of the batch, as the node has last reported.
  std::string node_name_;
  Connection* connection_ = nullptr;
  std::set<size_t> pending_indexes_;
  Outcome outcome_ = Outcome::kUnreachable;
  std::optional<Outcome> failure_;
  Instant query_time_ = kNever;
  Instant end_time_;
};

RevocationClient::RevocationClient(const Environment& environment, const std::vector<NodeContact>& nodes,
                                   const std::vector<std::string>& subjects, std::optional<AmendmentBatch> batch)
    : endpoint_(environment) {
  for (const std::string& subject : subjects)
    queries_.push_back({queries_.size(), subject, environment.credentials.get_revocations().find_entry(subject)});
  if (batch) {
    queries_.push_back({.query_index = queries_.size(), .amendment_version = batch->version});
    batch_size_ = batch->count;
  }
  for (const NodeContact& node : nodes) sessions_.emplace_back(*this, environment.start_time, node);
}

RevocationClient::~RevocationClient() = default;

void RevocationClient::receive(Instant now, const Route& route, std::span<const Datagram> datagrams) {
  endpoint_.receive(now, route, datagrams);
}

Instant RevocationClient::poll(Instant now) {
  Instant deadline = endpoint_.poll(now);
  for (Session& session : sessions_) deadline = std::min(deadline, session.poll(now));
  return is_finished() ? kNever : deadline;
}

bool RevocationClient::is_finished() const { return std::ranges::all_of(sessions_, &Session::is_finished); }

std::vector<std::string> RevocationClient::list_nodes(Outcome outcome) const {
  std::vector<std::string> names;
  for (const Session& session : sessions_) {
    if (session.get_outcome() == outcome) names.push_back(session.get_node_name());
  }
  return names;
}

}  // namespace feedrelay
