#include "core/wire/codec.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "tests/support/sample_message.h"

namespace feedrelay {
namespace {

template <class Field>
Buffer encode_field(const Field& field) {
  Buffer output;
  MessageWriter{output}(field);
  return output;
}

template <class Field>
std::optional<Field> decode_field(const Buffer& input) {
  Field field{};
  MessageReader reader(input);
  reader(field);
  return reader.is_valid() ? std::optional(field) : std::nullopt;
}

RC_GTEST_PROP(CodecTest, MessageRoundTripsAndEveryTruncationIsRejected,
              (int64_t integer, const std::string& text, const Buffer& bytes)) {
  const auto bits = static_cast<uint64_t>(integer);
  const SampleMessage message{.flag = integer > 0,
                              .narrow_unsigned = static_cast<uint8_t>(integer),
                              .narrow_signed = static_cast<int32_t>(integer),
                              .wide_signed = integer,
                              .epoch = EpochId{bits},
                              .duration = Duration{integer / 4},
                              .time = WallTime{Duration{integer / 8}},
                              .rate = {static_cast<double>(bits >> 20)},
                              .text = text,
                              .bytes = bytes,
                              .ranges = {{bits, ~bits}, {}},
                              .nested_lists = {{}, {text, ""}},
                              .address = SocketAddress::from_ipv4(static_cast<uint32_t>(bits), 9000)};
  const Buffer encoded = encode_message(message);
  RC_ASSERT(decode_message<SampleMessage>(encoded) == message);
  for (size_t size = 0; size < encoded.size(); ++size)
    RC_ASSERT(!decode_message<SampleMessage>(Bytes(encoded).first(size)));
}

TEST(CodecTest, IntegersAreLeb128AndSignedOnesZigzag) {
  EXPECT_EQ(encode_field(uint32_t{127}), Buffer{0x7f});
  EXPECT_EQ(encode_field(uint32_t{300}), (Buffer{0xac, 0x02}));
  EXPECT_EQ(encode_field(int32_t{-1}), Buffer{1});
  EXPECT_EQ(encode_field(int32_t{1}), Buffer{2});
  EXPECT_EQ(decode_field<int64_t>(encode_field(INT64_MIN)), INT64_MIN);
  EXPECT_EQ(decode_field<int32_t>(encode_field(INT32_MIN)), INT32_MIN);
  EXPECT_EQ(decode_field<uint64_t>(encode_field(UINT64_MAX)), UINT64_MAX);
}

TEST(CodecTest, ValuesOutsideTheFieldsRangeAreRejected) {
  EXPECT_FALSE(decode_field<bool>({2}));
  EXPECT_FALSE(decode_field<uint8_t>(encode_field(256U)));
  EXPECT_FALSE(decode_field<int32_t>(encode_field(int64_t{INT32_MAX} + 1)));
  EXPECT_FALSE(decode_field<Duration>(encode_field(Duration::max())));
  EXPECT_FALSE(decode_field<Duration>(encode_field(Duration::min())));
  EXPECT_FALSE(decode_field<uint64_t>(Buffer(11, 0x80)));
  EXPECT_FALSE(decode_field<uint64_t>({0x80, 0x80, 0x80, 0x80, 0x80, 0x80, 0x80, 0x80, 0x80, 0x02}));
}

TEST(CodecTest, CountsBeyondTheInputAreRejected) {
  const Buffer huge_count = encode_field(uint64_t{1} << 60);
  EXPECT_FALSE(decode_field<std::string>(huge_count));
  EXPECT_FALSE(decode_field<std::vector<SequenceRange>>(huge_count));
}

TEST(CodecTest, RatesOutsideTheIntegerRangeSaturate) {
  EXPECT_EQ(decode_field<DataRate>(encode_field(DataRate{-1})), DataRate{0});
  EXPECT_EQ(decode_field<DataRate>(encode_field(DataRate{std::numeric_limits<double>::infinity()})), DataRate{0x1p63});
  EXPECT_EQ(decode_field<DataRate>(encode_field(UINT64_MAX)), DataRate{0x1p63});
}

TEST(CodecTest, TrailingBytesAreIgnoredAndAnotherTypeIsRejected) {
  Buffer encoded = encode_message(SampleMessage{.text = "a"});
  encoded.push_back(0xff);
  EXPECT_EQ(decode_message<SampleMessage>(encoded), SampleMessage{.text = "a"});
  ++encoded[0];
  EXPECT_FALSE(decode_message<SampleMessage>(encoded));
}

}  // namespace
}  // namespace feedrelay
