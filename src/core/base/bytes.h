// Byte spans and little-endian loads and stores.
#pragma once

#include <bit>
#include <cstdint>
#include <cstring>
#include <span>
#include <vector>

namespace feedrelay {

static_assert(std::endian::native == std::endian::little, "wire and disk formats are read in host byte order");

using Bytes = std::span<const uint8_t>;
using MutableBytes = std::span<uint8_t>;
using Buffer = std::vector<uint8_t>;

template <class Integer>
Integer load_integer(const uint8_t* source) {
  Integer value;
  std::memcpy(&value, source, sizeof value);
  return value;
}

template <class Integer>
void store_integer(uint8_t* destination, Integer value) {
  std::memcpy(destination, &value, sizeof value);
}

}  // namespace feedrelay
