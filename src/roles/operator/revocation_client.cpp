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
constexpr size_t kMaxOpenQueryCount = 64;

}  // namespace

class RevocationClient::Session final : public ConnectionHandler {
 public:
  Session(RevocationClient& client, Instant now, const NodeContact& node)
      : queries_(client.queries_), batch_(client.batch_), node_name_(node.name), end_time_(now + kDialTimeout) {
    connection_ = &client.endpoint_.dial(now, make_dial_options(node, 0), *this);
  }

  const std::string& get_node_name() const { return node_name_; }
  const std::string& get_serial() const { return serial_; }
  Outcome get_outcome() const { return outcome_; }
  bool is_finished() const { return connection_ == nullptr; }

  Instant poll(Instant now) {
    if (is_finished()) return kNever;
    if (has_all_answers() && connection_->has_delivered_revocations()) {
      outcome_ = failure_.value_or(Outcome::kConfirmed);
      return close();
    }
    if (now >= end_time_) return close();
    if (now >= query_time_) {
      query_time_ = now + kQueryInterval;
      for (const size_t index : pending_indexes_) connection_->send_revocation_query(queries_[index]);
    }
    while (!serial_.empty() && next_index_ < queries_.size() && pending_indexes_.size() < kMaxOpenQueryCount) {
      pending_indexes_.insert(next_index_);
      connection_->send_revocation_query(queries_[next_index_++]);
    }
    return std::min(end_time_, query_time_);
  }

 private:
  bool has_all_answers() const { return next_index_ == queries_.size() && pending_indexes_.empty(); }

  Instant close() {
    std::exchange(connection_, nullptr)->close();
    return kNever;
  }

  void on_reachable(Instant now) override {
    outcome_ = Outcome::kUnconfirmed;
    end_time_ = now + kProgressTimeout;
  }
  void on_connected(Instant now) override {
    query_time_ = now;
    serial_ = connection_->get_peer().serial;
  }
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
    if (query.amendment_version != 0 && answer.amendment_count < batch_->count) {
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
    const bool is_confirmed = has_all_answers() && !batch_;
    if (failure_ || is_confirmed) outcome_ = failure_.value_or(Outcome::kConfirmed);
    end_time_ = now + (is_confirmed ? kReplicationTimeout : kProgressTimeout);
  }

  const std::vector<RevocationQueryFrame>& queries_;
  const std::optional<AmendmentBatch> batch_;
  size_t amendment_count_ = 0;  // Of the batch, as the node has last reported.
  std::string node_name_;
  Connection* connection_ = nullptr;
  std::string serial_;                // Of the node, once it is connected.
  std::set<size_t> pending_indexes_;  // Of the queries that are sent and not answered.
  size_t next_index_ = 0;
  Outcome outcome_ = Outcome::kUnreachable;
  std::optional<Outcome> failure_;
  Instant query_time_ = kNever;
  Instant end_time_;
};

RevocationClient::RevocationClient(const Environment& environment, const std::vector<NodeContact>& nodes,
                                   const std::vector<std::string>& subjects, std::optional<AmendmentBatch> batch)
    : batch_(batch), endpoint_(environment) {
  for (const std::string& subject : subjects)
    queries_.push_back({queries_.size(), subject, environment.credentials.get_revocations().find_entry(subject)});
  if (batch && batch->count > 0)
    queries_.push_back({.query_index = queries_.size(), .amendment_version = batch->version});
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

std::map<std::string, std::string> RevocationClient::list_node_serials() const {
  std::map<std::string, std::string> serials;
  for (const Session& session : sessions_) {
    if (!session.get_serial().empty()) serials[session.get_node_name()] = session.get_serial();
  }
  return serials;
}

}  // namespace feedrelay
