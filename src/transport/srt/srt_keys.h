// SRT's key material (draft-sharabayko-srt-01, sections 3.2.2 and 6): stream keys that a passphrase wraps.
#pragma once

#include <optional>
#include <string_view>

#include "core/wire/packet.h"

namespace feedrelay {

// The two stream keys, of which each data packet names one.
enum class SrtKeyIndex : uint8_t { kEven, kOdd };

struct SrtKeys {
  Block salt{};
  Buffer wrapping_key;                // As long as each stream key.
  std::array<Buffer, 2> stream_keys;  // By SrtKeyIndex. One may be empty.

  // These two take about 1 ms. `key_bytes` is 16, 24 or 32.
  static SrtKeys generate(std::string_view passphrase, size_t key_bytes);
  // Fails if `key_material` is not supported, or was made with another passphrase.
  static std::optional<SrtKeys> unwrap(Bytes key_material, std::string_view passphrase);
  // The same without the derivation, for later key material of a connection.
  static std::optional<SrtKeys> unwrap_with_key(Bytes key_material, Buffer wrapping_key);

  // Replaces a stream key with a random one.
  void replace_key(SrtKeyIndex index);
  Buffer encode_key_material() const;
};

// True for a well-formed message with keys for AES-CTR.
bool is_supported_key_material(Bytes key_material);

// The counter of the first block of the packet with `sequence`.
Block make_srt_counter(const Block& salt, uint32_t sequence);

}  // namespace feedrelay
