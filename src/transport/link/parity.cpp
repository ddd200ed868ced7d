#include "transport/link/parity.h"

#include <isa-l/erasure_code.h>

#include <algorithm>
#include <bit>
#include <cstring>

#include "core/base/error.h"

namespace feedrelay {
namespace {

// A row has the header of its block's first packet, a bitmap of the block's sequence numbers, its index and a symbol.
constexpr size_t kMembersOffset = kMediaHeaderBytes;
constexpr size_t kRowIndexOffset = kMembersOffset + sizeof(uint64_t);
constexpr size_t kSymbolOffset = kRowIndexOffset + 1;
// A packet's symbol is its payload size, its flags, its body from the timestamp on, and zero padding.
constexpr size_t kSymbolFlagsOffset = sizeof(uint16_t);
constexpr size_t kSymbolTimestampOffset = kSymbolFlagsOffset + 1;
constexpr size_t kSymbolHeaderBytes = kSymbolTimestampOffset + sizeof(int64_t);
static_assert(kSymbolOffset + kSymbolHeaderBytes == kMediaHeaderBytes + kParityOverheadBytes);
constexpr size_t kTableBytesPerCoefficient = 32;

// Zero-filled symbols of equal size.
class SymbolArray {
 public:
  SymbolArray(size_t count, size_t symbol_bytes) : symbol_bytes_(symbol_bytes), bytes_(count * symbol_bytes) {
    for (size_t index = 0; index < count; ++index) symbols_.push_back(&bytes_[index * symbol_bytes]);
  }

  uint8_t* operator[](size_t index) { return symbols_[index]; }
  // The product of `matrix`, in row-major order, and these symbols.
  SymbolArray multiply(std::vector<uint8_t>& matrix) {
    SymbolArray product(matrix.size() / symbols_.size(), symbol_bytes_);
    const auto column_count = static_cast<int>(symbols_.size());
    const auto row_count = static_cast<int>(product.symbols_.size());
    std::vector<uint8_t> tables(matrix.size() * kTableBytesPerCoefficient);
    ec_init_tables(column_count, row_count, matrix.data(), tables.data());
    ec_encode_data(static_cast<int>(symbol_bytes_), column_count, row_count, tables.data(), symbols_.data(),
                   product.symbols_.data());
    return product;
  }

 private:
  size_t symbol_bytes_;
  std::vector<uint8_t> bytes_;
  std::vector<uint8_t*> symbols_;
};

// A Cauchy matrix, so that every square submatrix is invertible. `column` is a packet's offset in its block.
uint8_t get_coefficient(size_t row_index, size_t column) {
  return gf_inv(static_cast<uint8_t>((kMaxBlockSpan + row_index) ^ column));
}

// Inverts the submatrix of `row_indexes` and `columns` in quadratic time, by the closed form for Cauchy matrices.
// Gaussian elimination is too slow for the whole blocks that a cut path loses.
std::vector<uint8_t> invert_submatrix(const std::vector<size_t>& row_indexes, const std::vector<size_t>& columns) {
  std::vector<size_t> row_points = row_indexes;
  for (size_t& point : row_points) point += kMaxBlockSpan;
  const auto compute_weights = [](const std::vector<size_t>& points, const std::vector<size_t>& opposite_points) {
    const auto multiply_differences = [](size_t point, const std::vector<size_t>& others) {
      uint8_t product = 1;
      for (const size_t other : others) {
        if (other != point) product = gf_mul(product, static_cast<uint8_t>(point ^ other));
      }
      return product;
    };
    std::vector<uint8_t> weights;
    weights.reserve(points.size());
    for (const size_t point : points)
      weights.push_back(
          gf_mul(multiply_differences(point, opposite_points), gf_inv(multiply_differences(point, points))));
    return weights;
  };
  const std::vector<uint8_t> row_weights = compute_weights(row_points, columns);
  const std::vector<uint8_t> column_weights = compute_weights(columns, row_points);
  std::vector<uint8_t> inverse;
  for (size_t column = 0; column < columns.size(); ++column) {
    for (size_t row = 0; row < row_indexes.size(); ++row) {
      inverse.push_back(
          gf_mul(gf_mul(column_weights[column], row_weights[row]), get_coefficient(row_indexes[row], columns[column])));
    }
  }
  return inverse;
}

uint64_t get_members(const Packet& row) { return load_integer<uint64_t>(&row.get_body()[kMembersOffset]); }
size_t get_row_index(const Packet& row) { return row.get_body()[kRowIndexOffset]; }

bool is_same_block(const Packet& left, const Packet& right) {
  return left.get_header().sequence == right.get_header().sequence &&
         left.get_header().epoch == right.get_header().epoch && get_members(left) == get_members(right) &&
         left.get_payload_size() == right.get_payload_size();
}

std::vector<size_t> list_columns(uint64_t bitmap) {
  std::vector<size_t> columns;
  for (; bitmap != 0; bitmap &= bitmap - 1) columns.push_back(static_cast<size_t>(std::countr_zero(bitmap)));
  return columns;
}

uint64_t find_missing_members(const Packet& row, const PacketRing& ring) {
  uint64_t missing = 0;
  for (size_t column = 0; column < kMaxBlockSpan; ++column) {
    if (ring.find(row.get_header().sequence + column) == nullptr) missing |= uint64_t{1} << column;
  }
  return missing & get_members(row);
}

void write_symbol(const Packet& packet, uint8_t* symbol) {
  const Bytes body = packet.get_body();
  store_integer(symbol, static_cast<uint16_t>(packet.get_payload_size()));
  symbol[kSymbolFlagsOffset] = body[kMediaFlagsOffset];
  std::memcpy(symbol + kSymbolTimestampOffset, &body[kMediaTimestampOffset], body.size() - kMediaTimestampOffset);
}

// Null if `symbol` is no valid packet.
PacketRef read_symbol(const Packet& row, size_t column, const uint8_t* symbol) {
  const size_t payload_size = load_integer<uint16_t>(symbol);
  if (payload_size + kParityOverheadBytes > row.get_payload_size() || (symbol[kSymbolFlagsOffset] & kParityFlag) != 0)
    return {};
  Buffer body(kMediaHeaderBytes + payload_size);
  std::memcpy(body.data(), row.get_body().data(), kMediaSequenceOffset);
  body[kMediaFlagsOffset] = symbol[kSymbolFlagsOffset];
  store_integer(&body[kMediaSequenceOffset], row.get_header().sequence + column);
  std::memcpy(&body[kMediaTimestampOffset], symbol + kSymbolTimestampOffset, body.size() - kMediaTimestampOffset);
  return Packet::parse(body);
}

// `rows` has one element per bit of `missing_members`.
void decode_block(std::span<const PacketRef> rows, uint64_t missing_members, const PacketRing& ring,
                  std::vector<PacketRef>& restored) {
  const Packet& first_row = *rows.front();
  const size_t symbol_bytes = first_row.get_body().size() - kSymbolOffset;
  const std::vector<size_t> missing_columns = list_columns(missing_members);
  const std::vector<size_t> held_columns = list_columns(get_members(first_row) & ~missing_members);
  SymbolArray known(held_columns.size() + rows.size(), symbol_bytes);
  for (size_t index = 0; index < held_columns.size(); ++index) {
    const Packet& packet = *ring.find(first_row.get_header().sequence + held_columns[index]);
    if (packet.get_payload_size() + kSymbolHeaderBytes > symbol_bytes) return;
    write_symbol(packet, known[index]);
  }
  // `elimination` removes the held packets from each row, which leaves a sum of the missing ones.
  std::vector<uint8_t> elimination;
  std::vector<size_t> row_indexes;
  for (size_t index = 0; index < rows.size(); ++index) {
    std::memcpy(known[held_columns.size() + index], &rows[index]->get_body()[kSymbolOffset], symbol_bytes);
    row_indexes.push_back(get_row_index(*rows[index]));
    for (const size_t column : held_columns) elimination.push_back(get_coefficient(row_indexes.back(), column));
    for (size_t other = 0; other < rows.size(); ++other) elimination.push_back(other == index ? 1 : 0);
  }
  if (!held_columns.empty()) known = known.multiply(elimination);
  std::vector<uint8_t> inverse = invert_submatrix(row_indexes, missing_columns);
  SymbolArray symbols = known.multiply(inverse);
  for (size_t index = 0; index < rows.size(); ++index) {
    if (PacketRef packet = read_symbol(first_row, missing_columns[index], symbols[index]))
      restored.push_back(std::move(packet));
  }
}

}  // namespace

std::vector<PacketRef> encode_parity(std::span<const PacketRef> block, size_t row_count) {
  const Sequence first_sequence = block.front()->get_header().sequence;
  size_t payload_size = 0;
  uint64_t members = 0;
  FEEDRELAY_CHECK(block.back()->get_header().sequence - first_sequence < kMaxBlockSpan && row_count <= kMaxParityRows);
  for (const PacketRef& packet : block) {
    payload_size = std::max(payload_size, packet->get_payload_size());
    members |= uint64_t{1} << (packet->get_header().sequence - first_sequence);
  }
  FEEDRELAY_CHECK(payload_size <= kMaxCodedPayloadBytes);
  const size_t symbol_bytes = kSymbolHeaderBytes + payload_size;
  SymbolArray symbols(block.size(), symbol_bytes);
  for (size_t index = 0; index < block.size(); ++index) write_symbol(*block[index], symbols[index]);
  const std::vector<size_t> columns = list_columns(members);
  std::vector<uint8_t> matrix;
  for (size_t row_index = 0; row_index < row_count; ++row_index) {
    for (const size_t column : columns) matrix.push_back(get_coefficient(row_index, column));
  }
  SymbolArray parity = symbols.multiply(matrix);

  Buffer body(kSymbolOffset + symbol_bytes);
  std::memcpy(body.data(), block.front()->get_body().data(), kMediaHeaderBytes);
  body[kMediaFlagsOffset] = kParityFlag;
  store_integer(&body[kMembersOffset], members);
  std::vector<PacketRef> rows;
  for (size_t row_index = 0; row_index < row_count; ++row_index) {
    body[kRowIndexOffset] = static_cast<uint8_t>(row_index);
    std::memcpy(&body[kSymbolOffset], parity[row_index], symbol_bytes);
    rows.push_back(Packet::parse(body));
  }
  return rows;
}

void ParityDecoder::add_row(const Packet& row, const PacketRing& ring) {
  if (row.get_payload_size() < kParityOverheadBytes || get_row_index(row) >= kMaxParityRows) return;
  const auto block =
      std::find_if(blocks_.begin(), blocks_.end(), [&](const auto& rows) { return is_same_block(*rows.front(), row); });
  if (block == blocks_.end()) {
    if (find_missing_members(row, ring) == 0) return;
    if (blocks_.size() == kMaxBlockCount) blocks_.erase(blocks_.begin());
    blocks_.push_back({PacketRef(&row)});
  } else if (std::none_of(block->begin(), block->end(),
                          [&](const PacketRef& held) { return get_row_index(*held) == get_row_index(row); })) {
    block->emplace_back(&row);
  }
}

std::vector<PacketRef> ParityDecoder::restore_packets(EpochId epoch, const PacketRing& ring, WallTime expiry) {
  std::vector<PacketRef> restored;
  std::erase_if(blocks_, [&](const std::vector<PacketRef>& rows) {
    const PacketHeader& header = rows.front()->get_header();
    if (header.epoch != epoch) return false;
    const uint64_t missing_members = find_missing_members(*rows.front(), ring);
    const auto missing_count = static_cast<size_t>(std::popcount(missing_members));
    if (missing_count > rows.size()) return header.timestamp < expiry;
    if (missing_count > 0) decode_block(std::span(rows).first(missing_count), missing_members, ring, restored);
    return true;
  });
  return restored;
}

}  // namespace feedrelay
