// A gateway's list of the joined edges of all regions. It enrolls those of its own region, gives them their
// configuration, and exchanges rosters with the other gateways.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>

#include "control/membership/document_transfer.h"
#include "control/membership/roster_merge.h"
#include "core/base/ids.h"
#include "core/config/network_config.h"
#include "transport/connection/environment.h"

namespace feedrelay {

class EdgeRegistry {
 public:
  // A silent edge is listed for this long, so that status and the records show its failure.
  static constexpr Duration kRetentionTime = 30s;
  // After its start, a gateway enrolls no newcomer until the running edges have had this time to reconnect.
  static constexpr Duration kRecoveryTime = 2s;

  struct Host {
    std::function<void(PeerId peer, Buffer message)> send_to_edge;
    std::function<void(const std::string& gateway, Buffer message)> send_to_gateway;
    // Called from poll when the running edges have changed. They are ordered by region and name.
    std::function<void(const std::vector<NodeConfig>& edges)> on_edges_changed;
    // Optional. They keep which edges this gateway has accepted across its restarts, also with a new key, under which
    // no receipt is valid. store_enrollment is called again for every run of an edge.
    std::function<void(const Identity& edge)> store_enrollment{};
    std::function<bool(const Identity& edge)> has_stored_enrollment{};
  };

  // It does not use environment.network.
  EdgeRegistry(Environment environment, Host host) : environment_(std::move(environment)), host_(std::move(host)) {}

  // `config` has no joined edges. Enrolled edges are sent `edge_config_text`. Call it before any other function.
  void set_config(std::shared_ptr<const NetworkConfig> config, std::string edge_config_text);
  // `identity` has a token.
  void receive_edge_message(Instant now, PeerId peer, const Identity& identity, Bytes message);
  void receive_gateway_message(Instant now, const std::string& gateway, Bytes message);
  // Call it at the deadline that it returns, and after any other call.
  Instant poll(Instant now);

 private:
  struct Enrollment {
    RosterEntry entry;
    Identity identity;
    PeerId peer{};
    Instant heard_time;
    Signature receipt{};
    bool is_accepted = false;
    bool awaits_reply = false;
  };
  struct Gateway {
    std::string region;
    Roster roster;
    std::optional<Document> document;  // Of `roster`.
    DocumentFetcher fetcher;
    std::string source;             // The gateway itself, or the one that relays its offers.
    Instant heard_time = kLongAgo;  // Of the last offer from `source`.
  };

  void receive_request(Instant now, PeerId peer, const Identity& identity, const EnrollmentRequest& request);
  // The verdict on a run that has no Enrollment, or kAccepted if only the merge of the rosters can refuse it.
  EnrollmentVerdict check_new_run(Instant now, const Identity& identity, const EnrollmentRequest& request) const;
  bool is_listed_by_sibling(const Identity& identity) const;
  bool has_overdue_roster(Instant now) const;
  Signature sign_receipt(const Identity& identity) const;
  void send_reply(const Enrollment& enrollment, EnrollmentVerdict verdict) const;
  void receive_offer(Instant now, const std::string& sender, const RosterOffer& offer);
  void receive_part(const DocumentPart& part);
  static bool is_heard_directly(Instant now, const std::string& name, const Gateway& gateway);
  void send_offers(Instant now);
  void skip_pause(Instant now);
  void expire_entries(Instant now);
  void decide_edges(Instant now);
  void apply_decisions(Instant now, const std::map<std::string, RosterDecision>& decisions);
  void publish_roster(Instant now);

  Environment environment_;
  Host host_;
  std::shared_ptr<const NetworkConfig> config_;
  std::string region_;
  std::set<SocketAddress> listed_addresses_;
  Document edge_config_;
  Document roster_;
  std::map<std::string, Enrollment> enrollments_;  // By name.
  std::map<std::string, Gateway> gateways_;        // The others, by name.
  std::vector<NodeConfig> edges_;
  bool has_changes_ = false;
  Instant call_time_ = environment_.start_time;
  Instant review_time_ = kLongAgo;  // Of the last review.
  Instant offer_time_ = kLongAgo;   // Of the next offers.
};

}  // namespace feedrelay
