// A bulk channel to one archive, which is dialled again whenever it closes.
#pragma once

#include <memory>
#include <string>

#include "core/config/network_config.h"
#include "transport/bulk/bulk_channel.h"

namespace feedrelay {

class ArchiveLink {
 public:
  ArchiveLink(std::string name, std::vector<Route> routes);
  // The pairs of uplink and address beyond kMaxPaths are dialled too, as fallbacks.
  explicit ArchiveLink(const NodeContact& contact, std::span<const SocketAddress> uplinks = {});
  ArchiveLink(ArchiveLink&&) = default;

  // Dials when it is time to. Returns true if a channel has closed: what was learned or requested on it is then void.
  bool replace_closed_channel(Instant now, Endpoint& endpoint);
  // Null unless open. Valid until the next replace_closed_channel.
  BulkChannel* find_channel() const;
  std::vector<Buffer> take_messages();
  void close();
  Instant poll(Instant now);

  const DialOptions& get_dial_options() const { return dials_.front().options; }
  const std::string& get_name() const { return get_dial_options().peer_name; }
  // Why the last channel closed, if it was because of a certificate. Otherwise empty.
  std::string_view get_certificate_problem() const { return certificate_problem_; }

 private:
  struct Dial {
    DialOptions options;
    std::unique_ptr<BulkChannel> channel{};
    std::vector<Duration> base_delays{};  // From the previous channel.
  };

  void add_dial(std::string name, std::vector<Route> routes);
  BulkChannel* get_selected_channel() const { return dials_[selected_index_].channel.get(); }
  // Keeps one open channel, and closes the others.
  void select_channel(Instant now);

  std::vector<Dial> dials_;  // The first is preferred.
  size_t selected_index_ = 0;
  Instant fallback_time_ = kNever;  // When an open fallback replaces the first dial.
  Instant dial_time_ = kLongAgo;
  std::string_view certificate_problem_;
};

}  // namespace feedrelay
