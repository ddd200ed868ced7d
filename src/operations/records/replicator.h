// Copies the changes of other nodes' ledgers into this node's. The receiver asks, so a lost message costs only time.
#pragma once

#include <map>
#include <string>

#include "operations/records/ledger.h"
#include "operations/records/record_messages.h"

namespace feedrelay {

class Replicator {
 public:
  // `ledger_id` is not zero, and differs between nodes and between restarts.
  Replicator(Ledger& ledger, uint64_t ledger_id, SendToNode send)
      : ledger_(ledger), ledger_id_(ledger_id), send_(std::move(send)) {}

  // Does nothing while a backlog is being copied from `peer`. Once this ledger has caught up with that one, the
  // records of `excluded_region` that end after `excluded_time` are left out.
  void request_changes(Instant now, const std::string& peer, const std::string& excluded_region = {},
                       WallTime excluded_time = {});
  // While `is_loading`, no peer counts as synchronized with this ledger.
  void set_loading(bool is_loading) { is_loading_ = is_loading; }
  // Replies carry it from now on.
  void set_staleness(Staleness staleness) { staleness_ = staleness; }
  // Requests carry these from now on.
  void set_checkpoint_time(WallTime time) { checkpoint_time_ = time; }
  void set_split_time(WallTime time) { split_time_ = time; }
  void set_write_failure(bool has_failed) { has_write_failure_ = has_failed; }
  // Returns false if `message` is of another protocol.
  bool receive_message(Instant now, const std::string& peer, Bytes message);

  Instant get_reply_time(const std::string& peer) const;
  // When this ledger last had all that the ledger of `peer` had.
  Instant get_synchronized_time(const std::string& peer) const;
  // Of the records that this ledger has copied from `peer`.
  Staleness get_staleness(const std::string& peer) const;

 private:
  struct Cursor {
    uint64_t ledger_id = 0;
    uint64_t change = 0;
    Instant reply_time = kLongAgo;
    Instant synchronized_time = kLongAgo;
    // Only the answer to the newest request causes another, so a backlog is never requested in parallel.
    uint8_t request_number = 0;
    Instant continuation_time = kLongAgo;
    bool has_backlog = false;  // After the last reply.
    std::string excluded_region;
    WallTime excluded_time;
    Staleness staleness;
  };

  void send_request(const std::string& peer, Cursor& cursor);
  void send_changes(const std::string& peer, const ChangeRequest& request) const;
  void apply_changes(Instant now, const std::string& peer, const ChangeReply& reply);

  Ledger& ledger_;
  uint64_t ledger_id_;
  SendToNode send_;
  std::map<std::string, Cursor> cursors_;
  bool is_loading_ = false;
  bool has_write_failure_ = false;
  Staleness staleness_;
  WallTime checkpoint_time_;
  WallTime split_time_;
};

}  // namespace feedrelay
