#include "transport/connection/media_bundles.h"

#include <algorithm>

#include "core/wire/datagram_sizes.h"
#include "core/wire/media_header.h"
#include "core/wire/packet.h"

namespace feedrelay {
namespace {

constexpr size_t kHeaderBytes = 2;  // Type and worker index.
constexpr size_t kLengthBytes = 2;
constexpr size_t kMinMediaBytes = kMediaHeaderBytes + kTagBytes;
constexpr size_t kMaxPaddingBytes = 40;
constexpr size_t kMinSizeChangeCount = 12;

struct Bin {
  size_t size = 0;  // On the wire, before padding.
  size_t begin = 0;
  size_t end = 0;
  bool is_bundle = false;  // Otherwise its one datagram has no room for the header.
};

// Best fit: each bin takes the largest remaining datagram for which it has room. Appends the datagrams to `members`,
// which the bins index.
void pack_bins(std::span<const Datagram> datagrams, size_t max_bytes, std::vector<Bin>& bins,
               std::vector<Datagram>& members) {
  constexpr int kIndexBits = 16;
  constexpr uint32_t kIndexMask = (1U << kIndexBits) - 1;
  thread_local std::vector<uint32_t> keys;  // Size and index.
  for (size_t index = 0; index < datagrams.size(); ++index)
    keys.push_back(static_cast<uint32_t>(datagrams[index].get_size() << kIndexBits | index));
  std::ranges::sort(keys);
  const size_t shared_bytes = std::min(max_bytes, kFullDatagramBytes);
  while (!keys.empty()) {
    Bin& bin = bins.emplace_back(Bin{.size = kHeaderBytes, .begin = members.size()});
    for (auto fitting_end = keys.end(); fitting_end != keys.begin();) {
      bin.size += kLengthBytes + members.emplace_back(datagrams[fitting_end[-1] & kIndexMask]).get_size();
      keys.erase(fitting_end - 1);
      const size_t room = shared_bytes - std::min(shared_bytes, bin.size + kLengthBytes);
      fitting_end = std::ranges::upper_bound(keys, static_cast<uint32_t>(room << kIndexBits | kIndexMask));
    }
    bin.end = members.size();
    bin.is_bundle = bin.size <= max_bytes;
    if (!bin.is_bundle) bin.size = members.back().get_size();
  }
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

// Receivers insert consecutive packets several times faster than scattered ones.
void sort_by_sequence(std::span<Datagram> datagrams) {
  const auto is_media = [](const Datagram& datagram) {
    return datagram.has_type(DatagramType::kMedia) && datagram.get_size() >= kMinMediaBytes;
  };
  for (auto begin = datagrams.begin(); begin != datagrams.end();) {
    const auto end = std::find_if_not(begin, datagrams.end(), is_media);
    std::ranges::sort(begin, end, {}, [](const Datagram& datagram) { return Packet::read_sequence(datagram.body); });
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

size_t bundle_datagrams(size_t datagram_limit, std::span<Datagram> datagrams) {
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

  storage.resize(std::max(storage.size(), bins.size() * max_bytes));
  uint8_t* output = storage.data();
  size_t padded_size = SIZE_MAX;
  for (size_t index = 0; index < bins.size(); ++index) {
    const Bin& bin = bins[index];
    if (!bin.is_bundle || padded_size > std::min(max_bytes, bin.size + kMaxPaddingBytes)) padded_size = bin.size;
    if (bin.is_bundle) {
      datagrams[index] = write_bundle({&members[bin.begin], bin.end - bin.begin}, {output, padded_size});
      output += padded_size;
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
