// A subscriber or node that sends any LinkReport to a real LinkSender. The relay does not crash, spin or send an
// invalid message, and a second, correct subscriber gets every packet.
#include <set>

#include "tests/support/fuzzed_fields.h"
#include "tests/support/test_link.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace feedrelay;
  FuzzedDataProvider input(data, size);
  TestRelay relay;
  relay.publish_packets(4);
  TestRelay::Downstream& correct = relay.add_downstream(false);
  TestRelay::Downstream& faulty = relay.add_downstream(input.ConsumeBool());
  for (int step = 0; step < 32 && (step == 0 || input.remaining_bytes() > 0); ++step) {
    relay.receive_report(correct, relay.make_report());
    LinkReport report = relay.make_report();
    report.idle_interval = 1s;
    FieldFuzzer{input}(report);
    const Buffer message = encode_message(report);
    const size_t path_index = input.ConsumeIntegralInRange<size_t>(0, kMaxPaths - 1);
    if (message.size() <= kMaxMessageBytes) faulty.link.receive_message(relay.now, path_index, message);
    relay.publish_packets(input.ConsumeIntegralInRange<size_t>(0, 15));
    relay.run_for(input.ConsumeIntegral<uint8_t>() * 1ms);
  }
  relay.run_for(500ms);
  std::set<Sequence> sequences;
  for (const PacketRef& packet : correct.connection.packets) sequences.insert(packet->get_header().sequence);
  FEEDRELAY_CHECK(sequences.size() == relay.published_end);
  return 0;
}
