#include "app/cli/delivery_status.h"

namespace feedrelay {
namespace {

struct CounterField {
  const char* key;
  const char* help;
  uint64_t DeliveryCounters::*member;
};

constexpr CounterField kCounterFields[] = {
    {"released_packets", "Packets that the output took.", &DeliveryCounters::released_packets},
    {"released_bytes", "Payload bytes that the output took.", &DeliveryCounters::released_bytes},
    {"gap_packets", "Packets reported as gaps.", &DeliveryCounters::gap_packets},
    {"blocked_packets", "Packets in gaps because the output was blocked.", &DeliveryCounters::blocked_packets},
    {"dropped_packets", "Released packets that the output gave up for a receiver.", &DeliveryCounters::dropped_packets},
    {"certain_drops", "Released packets that the output gave up unacknowledged.", &DeliveryCounters::certain_drops},
    {"possible_drops", "Further packets that an SRT decoder may have given up.", &DeliveryCounters::possible_drops},
    {"late_packets", "Packets in gaps that had arrived, but were not released on time.",
     &DeliveryCounters::late_packets},
    {"unread_packets", "Packets that no receiver was connected for.", &DeliveryCounters::unread_packets},
    {"signal_losses", "Times that the signal was lost.", &DeliveryCounters::signal_loss_count},
    {"source_silences", "Times that the feed's encoder fell silent.", &DeliveryCounters::source_silence_count},
};

}  // namespace

void add_counters(DeliveryCounters& total, const DeliveryCounters& part) {
  for (const CounterField& field : kCounterFields) total.*field.member += part.*field.member;
}

void write_counters(const StatusSection& section, const DeliveryCounters& counters) {
  for (const CounterField& field : kCounterFields) section.add_counter(field.key, field.help, counters.*field.member);
}

}  // namespace feedrelay
