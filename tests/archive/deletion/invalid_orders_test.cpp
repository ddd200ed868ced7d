// What a client's deletion orders without a valid signature cost an archive.
#include "tests/archive/test_cluster.h"
#include "tests/support/test_endpoint.h"
#include "transport/bulk/bulk_channel.h"
#include "transport/connection/dial_options.h"

namespace feedrelay {
namespace {

TEST(InvalidOrders, AfterTheFirstOneNoSignatureOfThatConnectionIsChecked) {
  TestCluster cluster;
  cluster.run_for(1s);
  TestEndpoint client(cluster.network, {make_test_address(250)}, issue_credentials(make_client_identity("client")));
  BulkChannel channel(cluster.network.get_time(), *client.endpoint, make_dial_options(cluster.get_contacts()[0], 0));
  const auto is_order_refused = [&](const Authority& authority, Sequence sequence) {
    DeletionOrder order{.feed = TestCluster::kFeed, .ranges = {{EpochId{1}, {sequence, sequence + 1}}}};
    order.sign(authority);
    channel.send(DeleteRequest{{order}});
    for (int step = 0; step < 100; ++step) {
      channel.poll(cluster.network.get_time());
      cluster.run_for(10ms);
    }
    return decode_message<RequestRefusal>(channel.take_messages().at(0)).has_value();
  };
  EXPECT_FALSE(is_order_refused(get_test_authority(), 0));
  EXPECT_TRUE(is_order_refused(Authority::generate(), 1));
  EXPECT_TRUE(is_order_refused(get_test_authority(), 2));
}

}  // namespace
}  // namespace feedrelay
