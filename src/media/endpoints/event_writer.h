// The --events file of a client: JSON Lines, each with an "event" and a "time" key.
#pragma once

#include <memory>
#include <nlohmann/json.hpp>
#include <string>
#include <string_view>

#include "control/admission/protocol/verdict.h"
#include "core/base/ids.h"
#include "core/wire/packet.h"
#include "media/common/background_writer.h"

namespace feedrelay {

using EventFields = nlohmann::ordered_json;

// "epoch", "first_sequence" and "last_sequence", for `gap` and `saved`. `range` is not empty.
EventFields describe_range(EpochId epoch, SequenceRange range);
// "epoch", "sequence" and "timestamp", for `started` and `delivery_record`.
EventFields describe_packet(const PacketHeader& header);
// RFC 3339 in UTC, with microseconds.
std::string format_event_time(WallTime time);

// No call blocks, except flush. Events that cannot be written wait in a queue, and the failure is logged.
class EventWriter {
 public:
  // Appends to `path`, so that a restart keeps the record. "-" is the standard output; empty discards the events.
  static Result<EventWriter> open(const std::string& path);

  // Returns a writer to the same file that adds the field `key` to each event. Each thread may use its own.
  [[nodiscard]] EventWriter add_field(const std::string& key, const EventFields& value) const;

  void write_event(std::string_view name, const EventFields& fields = EventFields::object());
  // Writes `accepted`, `queued` or `refused`, and logs it.
  void write_verdict(std::string_view feed, const Verdict& verdict);
  // Call it before exiting. Fails if any event was not written.
  Result<> flush();

 private:
  struct File;
  std::shared_ptr<File> file_;
  EventFields common_fields_ = EventFields::object();
};

}  // namespace feedrelay
