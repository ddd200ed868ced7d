#include "core/wire/handshake_datagram.h"

#include <gtest/gtest.h>

#include <numeric>

#include "tests/support/test_network.h"

namespace feedrelay {
namespace {

std::vector<SentDatagram> encode_flight(const HandshakeHeader& header, Bytes flight) {
  TestNetwork network;
  send_flight(network.add_host({make_test_address(1)}), {}, header, flight, 1);
  return network.history;
}

std::optional<HandshakeDatagram> parse_sent(const SentDatagram& sent) {
  return HandshakeDatagram::parse(Datagram::from_bytes(sent.bytes));
}

TEST(HandshakeDatagramTest, ClientHelloRoundTripsAndMustBePadded) {
  const HandshakeHeader header{.worker_index = 130,
                               .connection_id = ConnectionId{0xfedcba9876543210},
                               .path_index = 1,
                               .path_count = 3,
                               .flight = Flight::kClientHello,
                               .session_id = 0x01020304,
                               .cookie = {5, 6}};
  SentDatagram sent = encode_flight(header, Buffer(200, 7)).at(0);
  EXPECT_EQ(sent.bytes.size(), 900);
  EXPECT_EQ(parse_sent(sent).value().header, header);
  EXPECT_EQ(parse_sent(sent).value().fragment, Buffer(200, 7));
  sent.bytes.pop_back();
  EXPECT_FALSE(parse_sent(sent));
}

TEST(HandshakeDatagramTest, InconsistentFieldsAreMalformed) {
  const SentDatagram valid = encode_flight({.flight = Flight::kClientFinished}, Buffer(10)).at(0);
  ASSERT_TRUE(parse_sent(valid));
  // Type, direction, path index, path count, flight, fragment index, fragment count and fragment size.
  const std::vector<std::pair<size_t, uint8_t>> changes{{0, 0x13}, {2, 1},  {10, 1},  {11, 0}, {12, 5},
                                                        {13, 1},   {14, 0}, {14, 17}, {35, 0}, {35, 11}};
  for (const auto& [offset, value] : changes) {
    SentDatagram changed = valid;
    changed.bytes[offset] = value;
    EXPECT_FALSE(parse_sent(changed)) << "offset " << offset;
  }
}

TEST(FlightAssemblerTest, ReassemblesReversedAndRepeatedFragments) {
  for (const size_t size : {size_t{1}, kMaxFragmentBytes, kMaxFragmentBytes + 1, kMaxFlightBytes}) {
    Buffer flight(size);
    std::iota(flight.begin(), flight.end(), 0);
    const std::vector<SentDatagram> fragments = encode_flight({.flight = Flight::kClientFinished}, flight);
    FlightAssembler assembler;
    for (size_t index = fragments.size() - 1; index > 0; --index) {
      for (int copy = 0; copy < 2; ++copy) EXPECT_FALSE(assembler.add_fragment(parse_sent(fragments[index]).value()));
    }
    EXPECT_EQ(assembler.add_fragment(parse_sent(fragments[0]).value()), flight);
  }
}

TEST(FlightAssemblerTest, FragmentsOfTwoSessionsDoNotMix) {
  const auto old_fragments = encode_flight({.flight = Flight::kClientFinished, .session_id = 1}, Buffer(1000, 1));
  const auto new_fragments = encode_flight({.flight = Flight::kClientFinished, .session_id = 2}, Buffer(1000, 2));
  FlightAssembler assembler;
  EXPECT_FALSE(assembler.add_fragment(parse_sent(old_fragments[0]).value()));
  EXPECT_FALSE(assembler.add_fragment(parse_sent(new_fragments[1]).value()));
  EXPECT_EQ(assembler.add_fragment(parse_sent(new_fragments[0]).value()), Buffer(1000, 2));
}

}  // namespace
}  // namespace feedrelay
