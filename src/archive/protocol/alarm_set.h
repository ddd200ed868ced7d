// The raised alarms of a saver or an archive.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "archive/protocol/status.h"

namespace feedrelay {

class AlarmSet {
 public:
  using Callback = std::function<void(Instant now, const Alarm& alarm, bool is_raised)>;

  // `owner` prefixes the log lines.
  explicit AlarmSet(std::string owner, Callback on_change = {})
      : owner_(std::move(owner)), on_change_(std::move(on_change)) {}

  // Raises the alarm `name`, or clears it if `message` is empty. Logs each change, and a raised alarm once a minute.
  void set_alarm(Instant now, const std::string& name, const std::string& message);
  std::vector<Alarm> get_alarms() const;

 private:
  struct RaisedAlarm {
    std::string message;
    Instant log_time = kLongAgo;
  };

  std::string owner_;
  Callback on_change_;
  std::map<std::string, RaisedAlarm> alarms_;
};

}  // namespace feedrelay
