// A publisher that sends any LinkProgress and any media header to a real LinkReceiver, whose feed is served to a node.
// The relay does not crash or spin, and every message that it sends in either direction fits and can be decoded.
#include "control/routing/range_scheduler.h"
#include "tests/support/fuzzed_fields.h"
#include "tests/support/test_link.h"

namespace feedrelay {
namespace {

void send_packets(FuzzedDataProvider& input, TestRelay& relay) {
  for (int count = input.ConsumeIntegralInRange(0, 7); count > 0; --count) {
    Sequence sequence = relay.published_end++;
    WallTime timestamp = relay.get_wall_time();
    FieldFuzzer{input}(sequence, timestamp);
    // Packet::parse rejects the others.
    if (sequence < kEndOfSequences && timestamp >= WallTime{})
      relay.receive_packet(sequence, timestamp, input.ConsumeIntegral<uint8_t>());
  }
}

void send_progress(FuzzedDataProvider& input, TestRelay& relay) {
  LinkProgress progress = relay.make_progress();
  FieldFuzzer{input}(progress);
  const Buffer message = encode_message(progress);
  const size_t path_index = input.ConsumeIntegralInRange<size_t>(0, kMaxPaths - 1);
  if (message.size() <= kMaxMessageBytes) relay.upstream.receive_message(relay.now, path_index, message);
}

}  // namespace
}  // namespace feedrelay

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace feedrelay;
  FuzzedDataProvider input(data, size);
  TestRelay relay;
  RangeScheduler scheduler(relay.feed, {.own_key = make_node_key("relay")});
  const SourceCandidate candidate{&relay.upstream};
  TestRelay::Downstream& node = relay.add_downstream(true);
  for (int step = 0; step < 32 && input.remaining_bytes() > 0; ++step) {
    if (input.ConsumeIntegral<uint8_t>() > 0xf0) relay.epoch = make_epoch_id("feed", uint64_t{1} << (16 + step));
    send_progress(input, relay);
    send_packets(input, relay);
    LinkReport report = relay.make_report();
    report.idle_interval = 1s;
    relay.receive_report(node, report);
    scheduler.update(relay.now, {&candidate, 1});
    relay.run_for(input.ConsumeIntegral<uint8_t>() * 4ms);
  }
  return 0;
}
