// Signed revocations for tests.
#pragma once

#include "core/security/revocation_list.h"
#include "tests/support/test_credentials.h"

namespace feedrelay {

inline Revocation sign_revocation(Revocation entry, const Authority& authority = get_test_authority()) {
  entry.signature = authority.sign_bytes(entry.encode_signed_bytes());
  return entry;
}

inline Revocation sign_amendment_entry(const std::string& serial, const Rights& rights, uint64_t version,
                                       const Authority& authority = get_test_authority()) {
  return sign_revocation({.serial = serial,
                          .state = CertificateState::kResumed,
                          .version = version,
                          .name = "holder-" + serial.substr(serial.size() - 4),
                          .amendment = encode_rights(rights).value()},
                         authority);
}

inline std::vector<Revocation> sign_revocations(size_t count) {
  std::vector<Revocation> entries(count);
  for (size_t index = 0; index < count; ++index)
    entries[index] = sign_revocation({.serial = fmt::format("{:016x}", index)});
  return entries;
}

}  // namespace feedrelay
