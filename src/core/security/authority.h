// The network's certificate authority.
#pragma once

#include <memory>
#include <string>

#include "core/base/error.h"
#include "core/security/credentials.h"
#include "core/security/signature.h"

namespace feedrelay {

class Authority {
 public:
  static Authority generate();
  static Result<Authority> load(const std::string& certificate_pem, const std::string& private_key_pem);

  std::string get_certificate_pem() const;
  std::string get_private_key_pem() const;
  // Generates a key and a certificate for `identity`. The serial is random; identity.serial is ignored.
  Result<CredentialsPem> issue(const Identity& identity) const;
  Signature sign_bytes(Bytes bytes) const;

 private:
  struct State;
  std::shared_ptr<const State> state_;
};

}  // namespace feedrelay
