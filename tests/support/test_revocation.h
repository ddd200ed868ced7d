// Signed revocations for tests.
#pragma once

#include "security/revocation_list.h"
#include "tests/support/test_credentials.h"

namespace feedrelay {

inline Revocation sign_revocation(Revocation entry, const Authority& authority = get_test_authority()) {
  entry.signature = authority.sign_bytes(entry.encode_signed_bytes());
  return entry;
}

}  // namespace feedrelay
