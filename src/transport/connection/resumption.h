// Resumption tickets: a pre-shared key for one dialler and one node, with a token from which that node recovers it.
// A node issues them for itself, and a gateway for the edges that have given it a key. journal/connections.md has the
// design.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>
#include <optional>
#include <string>

#include "core/security/credentials.h"
#include "core/wire/codec.h"
#include "core/wire/packet.h"

namespace feedrelay {

// A certificate's times may exceed the codec's range for a WallTime.
template <class Visitor>
void visit_certificate_time(Visitor& visit, WallTime& time) {
  int64_t count = time.time_since_epoch().count();
  visit(count);
  if constexpr (std::is_same_v<Visitor, MessageReader>) time = WallTime{Duration{count}};
}

// Serializes an Identity without its amendment, which each node has from its own list.
// The structured bindings fail to compile once Identity or Grant has another field.
template <class Visitor>
void visit_identity(Visitor& visit, Identity& identity) {
  auto& [name, is_node, grant, serial, expiry, issue_time, token, amendment] = identity;
  auto& [publish_feeds, subscribe_feeds, replay_feeds, priority, max_subscriptions, region, venue, not_before,
         is_start_implicit] = grant;
  visit(name, is_node, serial, publish_feeds, subscribe_feeds, replay_feeds, priority, max_subscriptions, region, venue,
        is_start_implicit, token);
  visit_certificate_time(visit, expiry);
  visit_certificate_time(visit, not_before);
  visit_certificate_time(visit, issue_time);
}

struct ResumptionTicket {
  Identity node;
  Block secret{};
  Buffer token;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit_identity(visit, node);
    visit(secret, token);
  }
};

struct HeldTicket {
  ResumptionTicket ticket;
  std::optional<Identity> issuer;  // Unset if that is ticket.node.
};

// Flight 1 of a dial with a ticket. A plain one starts with the type of a TLS record, 0x16.
struct ResumedHello {
  static constexpr uint8_t kType = 1;
  Buffer token;
  bool is_failover = false;
  Buffer client_hello;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(token, is_failover, client_hello);
  }
};

// What one end of a handshake knows from a ticket or from its token.
struct Resumption {
  Identity peer;
  Block secret{};
  // The serial and expiry of the gateway that vouches for `peer`. Unset if the acceptor has issued the ticket itself.
  std::optional<Identity> issuer;
};

// `key` is the one that `node` has derived for `issuer`. nullopt if the dialler's grant is too large for a ClientHello.
std::optional<ResumptionTicket> issue_ticket(const Identity& issuer, const Identity& node, const Block& key,
                                             const Identity& dialler, WallTime now);

// A node's keys for its tokens. They derive from its private key, so tickets outlive a restart and serve every worker.
class TokenKeys {
 public:
  explicit TokenKeys(const Credentials& credentials);

  Block derive_key(const Identity& issuer) const;
  // nullopt unless `token` is authentic, for this node, and not expired. The caller checks the certificates.
  std::optional<Resumption> open_token(Bytes token, WallTime now) const;

 private:
  std::string serial_;
  Block root_key_;
};

// The keys with which a gateway issues tickets for other nodes. Its workers share them.
class DelegatedKeys {
 public:
  struct Entry {
    Identity node;
    Block key{};
  };

  void set_entry(Entry entry);
  std::optional<Entry> find_entry(const std::string& node_name) const;

 private:
  mutable std::mutex mutex_;
  absl::flat_hash_map<std::string, Entry> entries_;
};

}  // namespace feedrelay
