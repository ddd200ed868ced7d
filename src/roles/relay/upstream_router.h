// The links of a gateway, an edge or an archive to its upstreams, and their order of preference for each feed.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>

#include "control/routing/churn_limiter.h"
#include "control/routing/link_state.h"
#include "control/routing/range_scheduler.h"
#include "roles/relay/relay.h"
#include "roles/relay/shard_board.h"
#include "roles/relay/shard_map.h"
#include "roles/relay/upstream.h"
#include "transport/connection/retry_budget.h"
#include "transport/link/link_sender.h"

namespace feedrelay {

// What an input shard has from its relay.
struct ShardContext {
  size_t shard_index = 0;
  const ShardMap& shard_map;
  ShardBoard& board;
  // Replaces each listen address as the source of the shard's datagrams. Empty for shard 0.
  DialAddresses dial_addresses;
  // Shard 0 calls it with each LinkState that is news, its own too.
  std::function<void(const LinkState& state)> on_link_state;
};

// A gateway dials its region's ingests and all other gateways, and routes by link state. An edge or an archive dials
// its region's gateways, and prefers them in the order of NodeRanking. Each input shard has a router. Only that of
// shard 0 exchanges link state, and the others dial only the ingests of their own feeds.
class UpstreamRouter {
 public:
  // Finds this node's link to a downstream node, or null.
  using LinkFinder = std::function<LinkSender*(const std::string& name)>;

  UpstreamRouter(const Environment& environment, ShardContext context, Endpoint& endpoint, UpstreamListener& listener,
                 LinkFinder find_downstream)
      : environment_(environment),
        context_(std::move(context)),
        endpoint_(endpoint),
        listener_(listener),
        find_downstream_(std::move(find_downstream)) {}

  // Calls `on_remove` before it destroys an upstream that `config` no longer has.
  void set_config(std::shared_ptr<const NetworkConfig> config, const std::function<void(Upstream&)>& on_remove);
  Upstream* find_upstream(const std::string& name) const;
  Upstream* find_upstream(PeerId peer) const;
  // Returns false if `message` is no valid LinkState. Sets `has_changed` if routes may have changed.
  bool receive_link_state(Instant now, const Upstream& sender, Bytes message, bool& has_changed);
  // For the shards after the first. Returns true if routes may have changed.
  bool apply_link_state(Instant now, const LinkState& state);

  // As in Upstream, for the upstreams that exist.
  void set_dormant_interval(Instant now, Duration interval);
  // As in LinkReceiver.
  void set_competing(bool is_competing) { is_competing_ = is_competing; }
  // While this is set, link state is sent and routes are computed at a limited rate.
  void set_short_of_cpu(bool is_short_of_cpu) { is_short_of_cpu_ = is_short_of_cpu; }
  // See ChurnLimiter. Call review_churn before review.
  void review_churn(Instant now, size_t live_feed_count, bool is_late);
  // An edge of a large region is damped too, while most of its gateways say that they are overloaded.
  bool is_damped() const { return is_damped_; }
  // As in the LinkProgress of an edge.
  bool has_gateway_shortage() const { return has_gateway_shortage_; }
  // True for a gateway whose links to the others are probed at less than the full rate, if the network has enough feeds
  // for their searches to raise that rate on all of them.
  bool is_in_large_mesh() const;
  // Updates the links' health and the link state. Returns when to call it again.
  Instant review(Instant now, bool& has_health_changed);
  // Valid until the next call.
  std::span<const RangeScheduler::Candidate> find_candidates(const std::string& feed);
  // Sends the links' due reports.
  Instant poll(Instant now);
  void append_status(Instant now, std::vector<LinkStatus>& links) const;

 private:
  struct Ranking {
    uint64_t version = 0;
    std::vector<RangeScheduler::Candidate> candidates;
  };

  struct OwnPart {
    LinkState state;
    Instant send_time = kLongAgo;
    int repeat_count = 0;
    RetryBudget budget;
  };

  bool is_upstream(const NodeConfig& node) const;
  std::set<std::string> list_own_venues() const;
  DialOptions make_dial_options(const NodeConfig& node) const;
  // True if `predicate` holds for most of the links that are up.
  bool has_majority(Instant now, bool (*predicate)(const LinkReceiver&)) const;
  void share_path_rates(Instant now);
  void publish_link_state(Instant now);
  void publish_part(Instant now, OwnPart& part, LinkState state);
  void send_link_state(const LinkState& state, Bytes message);
  std::vector<RangeScheduler::Candidate> rank_upstreams(const FeedConfig& feed) const;

  Environment environment_;
  ShardContext context_;
  Endpoint& endpoint_;
  UpstreamListener& listener_;
  LinkFinder find_downstream_;
  std::shared_ptr<const NetworkConfig> config_;
  const NodeConfig* self_ = nullptr;
  std::vector<const NodeConfig*> gateways_;  // The upstream ones.
  std::map<std::string, std::unique_ptr<Upstream>> upstreams_;

  NodeRanking node_ranking_;
  std::optional<LinkStateTable> link_states_;  // On gateways.
  std::vector<OwnPart> own_parts_;

  uint64_t route_version_ = 0;  // That of `link_states_`, as often as route_budget_ allows.
  RetryBudget route_budget_;
  bool is_short_of_cpu_ = false;
  bool is_competing_ = false;
  ChurnLimiter churn_limiter_;
  Instant congestion_start_ = kNever;
  size_t failure_count_ = 0;         // Since the last review_churn.
  bool is_in_large_region_ = false;  // Only for an edge.
  Instant upstream_overload_time_ = kLongAgo;
  bool is_damped_ = false;
  Instant gateway_shortage_time_ = kLongAgo;
  bool has_gateway_shortage_ = false;
  std::map<std::string, Ranking> rankings_;
};

}  // namespace feedrelay
