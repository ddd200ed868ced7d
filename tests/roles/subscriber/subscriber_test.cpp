#include "roles/subscriber/subscriber.h"

#include <gtest/gtest.h>

#include <set>

#include "tests/support/test_credentials.h"
#include "tests/support/test_network.h"

namespace feedrelay {
namespace {

struct SilentListener final : SubscriberListener {
  void on_verdict(Instant, const Verdict&) override {}
  void on_release(Instant, Instant, std::span<const Packet* const>, const MediaKey&) override {}
  void on_gap(Instant, EpochId, SequenceRange) override {}
  void on_epoch_changed(Instant, EpochId) override {}
  void on_signal_changed(Instant, bool) override {}
};

struct WorkerRecorder final : Network {
  void send(const Route& /*route*/, std::span<const Datagram> datagrams) override {
    worker_indexes.insert(datagrams.front().body[kWorkerByteOffset] % 2);
  }
  std::set<int> worker_indexes;
};

TEST(SubscriberTest, JoinsSpreadOverTheWorkersOfAGateway) {
  WorkerRecorder network;
  SilentListener listener;
  const Credentials credentials = issue_credentials(make_client_identity("client"));
  for (uint64_t index = 0; index < 16; ++index) {
    Subscriber(make_environment(network, credentials, index),
               {.feed = "feed", .gateways = {{"gateway", {make_test_address(2)}}}}, listener)
        .poll(Instant{});
  }
  EXPECT_EQ(network.worker_indexes.size(), 2);
}

}  // namespace
}  // namespace feedrelay
