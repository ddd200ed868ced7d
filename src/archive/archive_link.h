// A bulk channel to one archive, which is dialled again whenever it closes.
#pragma once

#include <memory>
#include <string>

#include "archive/bulk_channel.h"
#include "routing/network_config.h"

namespace feedrelay {

class ArchiveLink {
 public:
  ArchiveLink(std::string name, std::vector<Route> routes);
  explicit ArchiveLink(const NodeContact& contact, std::span<const SocketAddress> uplinks = {});

  // Dials when it is time to. Returns true if a channel has closed: what was learned or requested on it is then void.
  bool replace_closed_channel(Instant now, Endpoint& endpoint);
  // Null unless open. Valid until the next replace_closed_channel.
  BulkChannel* find_channel() const { return channel_ != nullptr && channel_->is_open() ? channel_.get() : nullptr; }
  std::vector<Buffer> take_messages();
  void close();
  Instant poll(Instant now);

  const DialOptions& get_dial_options() const { return options_; }
  const std::string& get_name() const { return options_.peer_name; }
  // Why the last channel closed, if it was because of a certificate. Otherwise empty.
  std::string_view get_certificate_problem() const { return certificate_problem_; }

 private:
  DialOptions options_;
  std::unique_ptr<BulkChannel> channel_;
  std::vector<Duration> base_delays_;  // From the previous channel.
  Instant dial_time_ = kLongAgo;
  std::string_view certificate_problem_;
};

}  // namespace feedrelay
