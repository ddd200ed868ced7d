// Finds the grant whose passphrase an SRT caller knows.
#pragma once

#include <map>
#include <memory>
#include <set>

#include "core/config/network_config.h"
#include "core/security/srt_grant.h"
#include "transport/srt/srt_keys.h"
#include "transport/srt/srt_packet.h"

namespace feedrelay {

struct SrtLogin {
  std::string holder;
  std::string feed;
  Buffer key_material;
  // Set if the edge is to call. `output_keys` are those of an earlier result, which need not be derived again.
  std::optional<OutputConfig> output;
  std::optional<SrtKeys> output_keys;
};

// No valid grant covers an output, now or later.
inline constexpr std::string_view kNoGrantReason = "no_grant";

struct SrtRefusal {
  SrtRejection code{};
  std::string reason;  // Machine-readable, in snake_case.
};

struct SrtAuthentication {
  std::shared_ptr<const SrtGrant> grant;
  std::optional<SrtKeys> keys;
};
using SrtLoginResult = tl::expected<SrtAuthentication, SrtRefusal>;

// It says only who the caller is. Whether that grant is valid is for admission to decide.
class SrtAuthenticator {
 public:
  explicit SrtAuthenticator(Credentials edge) : edge_(std::move(edge)) {}

  // Takes about 1 ms for each grant that it tries, so it does not belong on a thread that forwards packets.
  SrtLoginResult authenticate(WallTime time, const SrtLogin& login);

 private:
  std::vector<std::shared_ptr<const SrtGrant>> list_grants(const std::string& holder);
  SrtLoginResult authorize_output(WallTime time, const SrtLogin& login, const OutputConfig& output);
  // With its amendment.
  Identity get_identity(const SrtGrant& grant) const;
  bool is_valid(WallTime time, const Identity& identity) const;

  Credentials edge_;
  std::set<std::string> reported_holders_;                         // Of outputs, without any SRT grant.
  std::map<std::string, std::shared_ptr<const SrtGrant>> grants_;  // By serial. Null if it is not for this edge.
};

}  // namespace feedrelay
