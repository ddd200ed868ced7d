// Finds the grant whose passphrase an SRT caller knows.
#pragma once

#include <map>
#include <memory>

#include "core/security/srt_grant.h"
#include "transport/srt/srt_keys.h"
#include "transport/srt/srt_packet.h"

namespace feedrelay {

struct SrtLogin {
  std::string holder;
  std::string feed;
  Buffer key_material;
};

struct SrtRefusal {
  SrtRejection code{};
  std::string reason;  // Machine-readable, in snake_case.
};

struct SrtAuthentication {
  std::shared_ptr<const SrtGrant> grant;
  SrtKeys keys;
};
using SrtLoginResult = tl::expected<SrtAuthentication, SrtRefusal>;

// It says only who the caller is. Whether that grant is valid is for admission to decide.
class SrtAuthenticator {
 public:
  explicit SrtAuthenticator(Credentials edge) : edge_(std::move(edge)) {}

  // Takes about 1 ms for each grant that it tries, so it does not belong on a thread that forwards packets.
  SrtLoginResult authenticate(WallTime time, const SrtLogin& login);

 private:
  Credentials edge_;
  std::map<std::string, std::shared_ptr<const SrtGrant>> grants_;  // By serial. Null if it is not for this edge.
};

}  // namespace feedrelay
