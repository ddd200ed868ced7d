// The key that encrypts the payloads of one epoch for a few seconds.
#pragma once

#include "core/base/bytes.h"
#include "core/wire/packet.h"

namespace feedrelay {

// AES-128-CTR with the sequence number as the nonce. Every key is random and belongs to one epoch, so no nonce repeats.
// A plain value: cipher contexts are cached per thread.
class MediaKey {
 public:
  static MediaKey generate();

  // Encrypts or decrypts `input` into `output`, which has room for input.size() bytes.
  void apply_keystream(Sequence sequence, Bytes input, uint8_t* output) const;

  bool operator==(const MediaKey&) const = default;
  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(bytes_);
  }

 private:
  Block bytes_{};
};

}  // namespace feedrelay
