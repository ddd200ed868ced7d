// The names and descriptions under which a node's state appears in /status and /metrics.
#pragma once

#include <array>
#include <string_view>

#include "operations/monitoring/node_monitor.h"
#include "operations/monitoring/status_report.h"

namespace feedrelay {

template <class Counters>
struct CounterField {
  uint64_t Counters::*member;
  const char* key;
  const char* help;
};

inline constexpr auto kSendCounterFields = std::to_array<CounterField<SendCounters>>({
    {&SendCounters::batches, "batches", "Batches of fresh packets and repairs."},
    {&SendCounters::fresh_packets, "fresh_packets", "Media packets sent for the first time."},
    {&SendCounters::repair_packets, "repair_packets", "Media packets sent again after a loss report."},
    {&SendCounters::redundant_packets, "redundant_packets", "Extra copies of media packets, and parity rows."},
    {&SendCounters::expired_packets, "expired_packets", "Media packets not sent because their slots were too near."},
    {&SendCounters::payload_bytes, "payload_bytes", "Media payload sent."},
    {&SendCounters::loss_reports, "loss_reports", "Loss reports received from downstream peers."},
    {&SendCounters::invalid_reports, "invalid_reports", "Loss reports ignored because they were impossible."},
});

inline constexpr auto kEndpointCounterFields = std::to_array<CounterField<EndpointCounters>>({
    {&EndpointCounters::malformed_datagrams, "malformed_datagrams", "Datagrams that could not be parsed."},
    {&EndpointCounters::unauthenticated_datagrams, "unauthenticated_datagrams", "Datagrams that no key verified."},
    {&EndpointCounters::unlisted_datagrams, "unlisted_datagrams",
     "Untagged media datagrams that arrived without their tag list."},
    {&EndpointCounters::replayed_datagrams, "replayed_datagrams", "Control datagrams that had arrived before."},
    {&EndpointCounters::completed_handshakes, "completed_handshakes", "Handshakes that succeeded."},
    {&EndpointCounters::resumed_handshakes, "resumed_handshakes", "Completed handshakes that used a ticket."},
    {&EndpointCounters::failed_handshakes, "failed_handshakes", "Handshakes that failed or timed out."},
    {&EndpointCounters::dropped_handshakes, "dropped_handshakes", "Handshakes over the queue or rate limit."},
});

inline constexpr auto kUdpSendCounterFields = std::to_array<CounterField<UdpSendCounters>>({
    {&UdpSendCounters::datagrams, "sent_datagrams", "Datagrams that the kernel accepted."},
    {&UdpSendCounters::bytes, "sent_bytes", "UDP payload that the kernel accepted."},
    {&UdpSendCounters::messages, "sent_messages", "GSO batches and single datagrams that the kernel accepted."},
    {&UdpSendCounters::failed_datagrams, "failed_datagrams",
     "Datagrams dropped because sending failed, or because the host's queues stayed full."},
    {&UdpSendCounters::oversized_datagrams, "oversized_datagrams",
     "Datagrams above the interface's MTU, probes included."},
    {&UdpSendCounters::zero_copy_messages, "zero_copy_messages",
     "Sends from the packet memory. The kernel still copies them for a device without scatter-gather."},
    {&UdpSendCounters::refused_gso_batches, "refused_gso_batches",
     "GSO batches that had to be sent as single datagrams."},
});

std::string_view get_path_state_name(PathState state);

void write_node_sample(const StatusSection& root, const NodeSample& sample);

}  // namespace feedrelay
