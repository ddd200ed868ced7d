#include "transport/connection/media_bundles.h"

#include <algorithm>
#include <bit>
#include <numeric>
#include <optional>

#include "core/base/error.h"
#include "core/wire/datagram_sizes.h"
#include "core/wire/media_header.h"
#include "core/wire/packet.h"

namespace feedrelay {
namespace {

constexpr size_t kHeaderBytes = 2;  // Type and worker index.
constexpr size_t kLengthBytes = 2;
constexpr size_t kMinMediaBytes = kMediaHeaderBytes + kTagBytes;
constexpr size_t kMaxMediaBytes = kMinMediaBytes + kMaxPayloadBytes;
// The IP headers that bundles save pay for about this much padding.
constexpr size_t kMaxPaddingBytes = 40;
// Of the bytes of a batch, on a link with spare capacity. Each further size of datagram costs a send.
constexpr double kMaxPaddingShare = 0.03;
constexpr size_t kMinSizeChangeCount = 12;

struct Bin {
  size_t size = 0;  // On the wire, before padding.
  size_t padded_size = 0;
  size_t begin = 0;
  size_t end = 0;
  bool is_bundle = false;  // Otherwise its one datagram has no room for the header.
};

// The indexes of the datagrams that no bin has yet, by size.
class SizeIndex {
 public:
  explicit SizeIndex(std::span<const Datagram> datagrams) : next_indexes_(datagrams.size()) {
    for (size_t index = 0; index < datagrams.size(); ++index) {
      const size_t size = datagrams[index].get_size();
      FEEDRELAY_CHECK(size <= kMaxMediaBytes);
      uint64_t& word = size_bits_[size / kWordBits];
      next_indexes_[index] = (word & get_bit(size)) != 0 ? last_indexes_[size] : kNoIndex;
      last_indexes_[size] = static_cast<uint32_t>(index);
      word |= get_bit(size);
    }
  }

  // Removes the last of the largest datagrams of at most `max_size` bytes, and returns its index.
  std::optional<size_t> take_largest(size_t max_size) {
    size_t word_index = max_size / kWordBits;
    uint64_t bits = size_bits_[word_index] & (2 * get_bit(max_size) - 1);
    while (bits == 0 && word_index > 0) bits = size_bits_[--word_index];
    if (bits == 0) return std::nullopt;
    const size_t size = (word_index + 1) * kWordBits - 1 - static_cast<size_t>(std::countl_zero(bits));
    const uint32_t index = last_indexes_[size];
    last_indexes_[size] = next_indexes_[index];
    if (next_indexes_[index] == kNoIndex) size_bits_[word_index] &= ~get_bit(size);
    return index;
  }

 private:
  static constexpr size_t kWordBits = 64;
  static constexpr uint32_t kNoIndex = UINT32_MAX;
  static constexpr uint64_t get_bit(size_t size) { return uint64_t{1} << size % kWordBits; }

  std::array<uint64_t, kMaxMediaBytes / kWordBits + 1> size_bits_{};
  std::array<uint32_t, kMaxMediaBytes + 1> last_indexes_;  // Valid where `size_bits_` is set.
  std::vector<uint32_t> next_indexes_;                     // Of the previous datagram of the same size.
};

// Best fit: each bin takes the largest remaining datagram for which it has room. Appends the datagrams to `members`,
// which the bins index.
void pack_bins(std::span<const Datagram> datagrams, size_t max_bytes, std::vector<Bin>& bins,
               std::vector<Datagram>& members) {
  SizeIndex remaining(datagrams);
  const size_t shared_bytes = std::min(max_bytes, kFullDatagramBytes);
  while (std::optional<size_t> index = remaining.take_largest(kMaxMediaBytes)) {
    Bin& bin = bins.emplace_back(Bin{.size = kHeaderBytes, .begin = members.size()});
    for (; index; index = remaining.take_largest(shared_bytes - std::min(shared_bytes, bin.size + kLengthBytes)))
      bin.size += kLengthBytes + members.emplace_back(datagrams[*index]).get_size();
    bin.end = members.size();
    bin.is_bundle = bin.size <= max_bytes;
    if (!bin.is_bundle) bin.size = members.back().get_size();
  }
}

// Pads each bundle to the size of the bin before it, if that adds at most `max_padding`. `bins` are in descending order
// of size. Returns the share of padding in their bytes.
double pad_bins(std::span<Bin> bins, size_t max_bytes, size_t max_padding) {
  size_t padded_size = SIZE_MAX;
  size_t padding_bytes = 0;
  size_t total_bytes = 0;
  for (Bin& bin : bins) {
    if (!bin.is_bundle || padded_size > std::min(max_bytes, bin.size + max_padding)) padded_size = bin.size;
    bin.padded_size = padded_size;
    padding_bytes += padded_size - bin.size;
    total_bytes += padded_size;
  }
  return static_cast<double>(padding_bytes) / static_cast<double>(total_bytes);
}

Datagram write_bundle(std::span<const Datagram> members, MutableBytes output) {
  output[0] = static_cast<uint8_t>(DatagramType::kMediaBundle);
  output[kWorkerByteOffset] = 0;
  uint8_t* next = &output[kHeaderBytes];
  for (const Datagram& member : members) {
    store_integer(next, static_cast<uint16_t>(member.get_size()));
    next = member.copy_bytes(next + kLengthBytes);
  }
  std::fill(next, output.data() + output.size(), 0);
  return Datagram::from_bytes(output);
}

// Returns false if `bundle` is malformed.
bool append_members(const Datagram& bundle, std::vector<Datagram>& members) {
  // A received datagram is contiguous.
  Bytes rest = Bytes(bundle.body.data(), bundle.get_size()).subspan(kHeaderBytes);
  while (rest.size() >= kLengthBytes) {
    const size_t size = load_integer<uint16_t>(rest.data());
    rest = rest.subspan(kLengthBytes);
    if (size == 0) break;
    if (size < kMinMediaBytes || size > rest.size()) return false;
    if (!members.emplace_back(Datagram::from_bytes(rest.first(size))).has_type(DatagramType::kMedia)) return false;
    rest = rest.subspan(size);
  }
  return true;
}

bool is_bundle(const Datagram& datagram) { return datagram.has_type(DatagramType::kMediaBundle); }

// Counts if the sequence numbers are dense, as those of one batch are: comparisons would mispredict half of their
// branches.
void sort_run(std::span<Datagram> datagrams) {
  constexpr size_t kMaxSpanPerDatagram = 16;
  thread_local std::vector<std::pair<Sequence, Datagram>> entries;
  thread_local std::vector<uint32_t> offsets;
  entries.clear();
  Sequence first = UINT64_MAX;
  Sequence last = 0;
  for (const Datagram& datagram : datagrams) {
    const Sequence sequence = entries.emplace_back(Packet::read_sequence(datagram.body), datagram).first;
    first = std::min(first, sequence);
    last = std::max(last, sequence);
  }
  if (last - first >= kMaxSpanPerDatagram * datagrams.size()) {
    std::ranges::sort(entries, {}, &std::pair<Sequence, Datagram>::first);
    for (size_t index = 0; index < entries.size(); ++index) datagrams[index] = entries[index].second;
    return;
  }
  offsets.assign(last - first + 1, 0);
  for (const auto& [sequence, datagram] : entries) ++offsets[sequence - first];
  std::exclusive_scan(offsets.begin(), offsets.end(), offsets.begin(), 0U);
  for (const auto& [sequence, datagram] : entries) datagrams[offsets[sequence - first]++] = datagram;
}

// Receivers insert consecutive packets several times faster than scattered ones.
void sort_by_sequence(std::span<Datagram> datagrams) {
  const auto is_media = [](const Datagram& datagram) {
    return datagram.has_type(DatagramType::kMedia) && datagram.get_size() >= kMinMediaBytes;
  };
  for (auto begin = datagrams.begin(); begin != datagrams.end();) {
    const auto end = std::find_if_not(begin, datagrams.end(), is_media);
    sort_run({begin, end});
    begin = std::find_if(end, datagrams.end(), is_media);
  }
}

}  // namespace

bool has_mixed_sizes(std::span<const Datagram> datagrams) {
  size_t change_count = 0;
  for (size_t index = 1; index < datagrams.size(); ++index)
    change_count += datagrams[index].body.size() != datagrams[index - 1].body.size() ? 1 : 0;
  return change_count >= std::max(kMinSizeChangeCount, datagrams.size() / 4);
}

size_t bundle_datagrams(size_t datagram_limit, bool has_spare_capacity, std::span<Datagram> datagrams) {
  size_t max_bytes = 0;
  for (const Datagram& datagram : datagrams) {
    if (datagram.get_size() <= datagram_limit) max_bytes = std::max(max_bytes, datagram.get_size());
  }
  thread_local std::vector<Bin> bins;
  thread_local std::vector<Datagram> members;
  thread_local Buffer storage;
  bins.clear();
  members.clear();
  pack_bins(datagrams, max_bytes, bins, members);
  std::ranges::sort(bins, std::greater{}, &Bin::size);
  size_t max_padding = has_spare_capacity ? 8 * kMaxPaddingBytes : kMaxPaddingBytes;
  while (pad_bins(bins, max_bytes, max_padding) > kMaxPaddingShare && max_padding > kMaxPaddingBytes) max_padding /= 2;

  storage.resize(std::max(storage.size(), bins.size() * max_bytes));
  uint8_t* output = storage.data();
  for (size_t index = 0; index < bins.size(); ++index) {
    const Bin& bin = bins[index];
    if (bin.is_bundle) {
      datagrams[index] = write_bundle({&members[bin.begin], bin.end - bin.begin}, {output, bin.padded_size});
      output += bin.padded_size;
    } else {
      datagrams[index] = members[bin.begin];
    }
  }
  return bins.size();
}

std::span<const Datagram> unbundle_datagrams(std::span<const Datagram> datagrams, std::vector<Datagram>& storage) {
  if (std::ranges::none_of(datagrams, is_bundle)) return datagrams;
  storage.clear();
  for (const Datagram& datagram : datagrams) {
    const size_t previous_count = storage.size();
    if (is_bundle(datagram) && append_members(datagram, storage)) continue;
    storage.resize(previous_count);
    storage.push_back(datagram);
  }
  sort_by_sequence(storage);
  return storage;
}

}  // namespace feedrelay
