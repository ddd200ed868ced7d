#include "archive/protocol/payload_digest.h"

#include <absl/container/flat_hash_map.h>
#include <openssl/evp.h>

#include <algorithm>
#include <array>
#include <memory>

#include "core/base/error.h"

namespace feedrelay {
namespace {

constexpr uint64_t kMinRestoredRunPackets = 16;

using Digest = std::array<uint8_t, 16>;

// Fetches the algorithm once, which takes longer than hashing a payload.
class PayloadHasher {
 public:
  Digest compute_digest(Bytes payload) {
    std::array<uint8_t, EVP_MAX_MD_SIZE> hash{};
    FEEDRELAY_CHECK(EVP_DigestInit_ex2(context_.get(), algorithm_.get(), nullptr) == 1 &&
                    EVP_DigestUpdate(context_.get(), payload.data(), payload.size()) == 1 &&
                    EVP_DigestFinal_ex(context_.get(), hash.data(), nullptr) == 1);
    Digest digest;
    std::copy_n(hash.begin(), digest.size(), digest.begin());
    return digest;
  }

 private:
  std::unique_ptr<EVP_MD, decltype(&EVP_MD_free)> algorithm_{EVP_MD_fetch(nullptr, "SHA256", nullptr), EVP_MD_free};
  std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)> context_{EVP_MD_CTX_new(), EVP_MD_CTX_free};
};

}  // namespace

void replace_payloads_by_digests(std::vector<PacketRun>& runs) {
  PayloadHasher hasher;
  for (PacketRun& run : runs) {
    PacketRun digest_run;
    for (PacketRecord record : run) {
      const Digest digest = hasher.compute_digest(record.payload);
      record.payload = digest;
      digest_run.append(record);
    }
    run = std::move(digest_run);
  }
}

uint64_t compute_short_digest(Bytes payload) {
  return load_integer<uint64_t>(PayloadHasher().compute_digest(payload).data());
}

std::vector<PacketRun> restore_payloads(const std::vector<PacketRun>& digest_runs,
                                        const std::vector<PacketRun>& source_runs) {
  PayloadHasher hasher;
  absl::flat_hash_map<Digest, Bytes> payloads;
  for (const PacketRun& run : source_runs) {
    for (const PacketRecord record : run) payloads.emplace(hasher.compute_digest(record.payload), record.payload);
  }
  std::vector<PacketRun> restored;
  for (const PacketRun& run : digest_runs) {
    std::vector<PacketRun> parts;
    for (PacketRecord record : run) {
      Digest digest;
      if (record.payload.size() != digest.size()) continue;
      std::ranges::copy(record.payload, digest.begin());
      const auto payload = payloads.find(digest);
      if (payload == payloads.end()) continue;
      if (parts.empty() || parts.back().get_range().end != record.sequence) parts.emplace_back();
      record.payload = payload->second;
      parts.back().append(record);
    }
    for (PacketRun& part : parts) {
      if (part.get_range().get_size() >= std::min(kMinRestoredRunPackets, run.get_range().get_size()))
        restored.push_back(std::move(part));
    }
  }
  return restored;
}

}  // namespace feedrelay
