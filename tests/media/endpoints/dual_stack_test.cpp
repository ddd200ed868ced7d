// Outputs and inputs whose host name has an IPv4 and an IPv6 address.
#include <gtest/gtest.h>

#include <fstream>

#include "tests/media/input_recorder.h"
#include "tests/media/network_namespace.h"
#include "tests/media/scratch_file.h"

namespace feedrelay {
namespace {

const Buffer kFirstPayload(188, 1);
const Buffer kSecondPayload(188, 2);

// peer.test has 10.0.1.1, which has no route at first, and fd00:5::2, which is local.
class DualStackTest : public testing::Test {
 protected:
  // Returns false if the test has run in another process.
  bool enter_namespaces() {
    if (!enter_network_namespace("--mount")) return false;
    std::ofstream(hosts_file_.path) << "10.0.1.1 peer.test\nfd00:5::2 peer.test\n";
    EXPECT_TRUE(run_shell(
        fmt::format("mount --bind {} /etc/hosts && ip address add fd00:5::2/128 dev lo nodad", hosts_file_.path)));
    return true;
  }

  static void expect_delivery(const std::string& input_url, const std::string& output_url) {
    InputRecorder recorder(input_url);
    EXPECT_TRUE(send_until_received(*open_test_output(output_url), kFirstPayload, recorder)) << output_url;
  }

  ScratchFile hosts_file_;
};

TEST_F(DualStackTest, AMulticastOutputDoesNotResolveTheNameOfItsInterface) {
  if (!enter_namespaces()) return;
  std::ofstream(hosts_file_.path) << "10.0.1.1 lo\n";
  EXPECT_TRUE(open_output(Url::parse("udp://239.1.1.1:5000?localaddr=lo").value()));
}

TEST_F(DualStackTest, EveryProtocolUsesIpv6WithoutAnIpv4Route) {
  if (!enter_namespaces()) return;
  expect_delivery("udp://peer.test:5000?sources=peer.test", "udp://peer.test:5000");
  expect_delivery("srt://[fd00:5::2]:5002?mode=listener", "srt://peer.test:5002");
  expect_delivery("rist://peer.test:5004?buffer=100", "rist://@[fd00:5::2]:5004?buffer=100");
}

TEST_F(DualStackTest, ACallerTriesIpv6IfIpv4DoesNotAnswer) {
  if (!enter_namespaces()) return;
  create_interface(1);
  expect_delivery("srt://[fd00:5::2]:5002?mode=listener", "srt://peer.test:5002");
}

TEST_F(DualStackTest, AUdpOutputUsesIpv6OnlyWhileIpv4HasNoRoute) {
  if (!enter_namespaces()) return;
  create_interface(1);
  expect_delivery("udp://[fd00:5::2]:5002", "udp://peer.test:5002?localaddr=fd00:5::2");
  InputRecorder ipv4_recorder("udp://10.0.1.1:5000");
  InputRecorder ipv6_recorder("udp://[fd00:5::2]:5000");
  const std::unique_ptr<Output> output = open_test_output("udp://peer.test:5000");
  ASSERT_TRUE(send_until_received(*output, kFirstPayload, ipv4_recorder));
  ASSERT_TRUE(run_shell("ip link delete net1"));
  EXPECT_TRUE(send_until_received(*output, kSecondPayload, ipv6_recorder));
  create_interface(1);
  EXPECT_TRUE(send_until_received(*output, Buffer(188, 3), ipv4_recorder));
}

}  // namespace
}  // namespace feedrelay
