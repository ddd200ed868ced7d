#include "archive/protocol/alarm_set.h"

#include <spdlog/spdlog.h>

namespace feedrelay {

void AlarmSet::set_alarm(Instant now, const std::string& name, const std::string& message) {
  if (message.empty()) {
    if (alarms_.erase(name) == 0) return;
    spdlog::info("{}: alarm {} cleared", owner_, name);
    if (on_change_) on_change_(now, {name, {}}, false);
    return;
  }
  const auto [entry, is_new] = alarms_.try_emplace(name);
  RaisedAlarm& alarm = entry->second;
  alarm.message = message;
  if (now - alarm.log_time >= 1min) {
    alarm.log_time = now;
    spdlog::error("{}: alarm {}: {}", owner_, name, message);
  }
  if (is_new && on_change_) on_change_(now, {name, message}, true);
}

std::vector<Alarm> AlarmSet::get_alarms() const {
  std::vector<Alarm> alarms;
  alarms.reserve(alarms_.size());
  for (const auto& [name, alarm] : alarms_) alarms.push_back({name, alarm.message});
  return alarms;
}

}  // namespace feedrelay
