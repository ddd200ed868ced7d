// How far the ingests have the active publisher's packets, as a standby learns it from their views.
#pragma once

#include "node/publish_messages.h"

namespace feedrelay {

class DeliveryProgress {
 public:
  DeliveryProgress() = default;
  explicit DeliveryProgress(Instant start_time) : missing_{start_time, start_time}, demand_time_(start_time) {}

  // `view` answers the newest request so far, that of `view_time`.
  void add_view(Instant view_time, const PublisherView& view, Duration delay) {
    const Duration timeout = get_standby_timeout(delay);
    const Instant previous_time = missing_.latest;
    if (view.missing) {
      missing_ = *view.missing;
      demand_time_ = view_time;
    } else if (!view.active || view.active->heard_time > demand_time_ + timeout / 2) {
      // Otherwise the gateways have left an ingest whose publisher is silent, and still lack the same packets.
      missing_ = {view_time, view_time};
    }
    // A jump back is a gateway's request for a backlog.
    if (missing_.latest < previous_time - timeout) start_catch_up(view_time, delay);
  }
  void start_catch_up(Instant view_time, Duration delay) { catch_up_end_ = view_time + delay; }

  // How long no ingest has received the next packet.
  Duration get_stall(Instant view_time) const {
    return view_time < catch_up_end_ ? Duration{} : view_time - missing_.latest;
  }
  // A cut before this time loses no packet. An ingest that lags far behind another has been left by its gateways.
  // None is ahead of `checkpoint_time`, that of the publisher's newest packet, even if its gateways request only later
  // ones.
  Instant get_cut_time(Instant view_time, Instant checkpoint_time, Duration delay) const {
    // No ingest has any packet, and a subscription may still start with an old keyframe.
    if (view_time > demand_time_ + delay) return view_time - delay;
    return std::max(missing_.earliest, std::min(missing_.latest, checkpoint_time) - delay / 8);
  }

 private:
  MissingTimes missing_{kLongAgo, kLongAgo};
  Instant demand_time_ = kLongAgo;  // Of the last view in which a gateway requested the feed.
  Instant catch_up_end_ = kLongAgo;
};

}  // namespace feedrelay
