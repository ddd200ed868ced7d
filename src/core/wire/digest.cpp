#include "core/wire/digest.h"

#include <openssl/evp.h>

#include <algorithm>
#include <memory>

#include "core/base/error.h"
#include "core/base/prefetch.h"

#ifdef FEEDRELAY_HAS_IPSEC_MB
#include "core/wire/multi_buffer.h"
#endif

namespace feedrelay {
namespace {

using Sha256Hash = std::array<uint8_t, 32>;

Block compute_digest(Bytes message) {
  thread_local const std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)> context(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  static const EVP_MD* const sha256 = EVP_MD_fetch(nullptr, "SHA256", nullptr);
  Sha256Hash hash;
  FEEDRELAY_CHECK(EVP_DigestInit_ex2(context.get(), sha256, nullptr) == 1 &&
                  EVP_DigestUpdate(context.get(), message.data(), message.size()) == 1 &&
                  EVP_DigestFinal_ex(context.get(), hash.data(), nullptr) == 1);
  return load_integer<Block>(hash.data());
}

#ifdef FEEDRELAY_HAS_IPSEC_MB

// With AVX-512, one message is hashed in each lane of the vector registers, and a pass costs the same however many
// lanes it uses.
constexpr size_t kLaneCount = 16;
constexpr size_t kMinMessageCount = 7;

// The SHA extensions wait for the previous round's result, which leaves time for a second message. The library's SSE
// implementation interleaves two on every processor that has them, unlike its wider ones.
IMB_MGR& get_sha_extension_manager() {
  thread_local const MultiBufferManager manager = create_multi_buffer_manager(init_mb_mgr_sse);
  return *manager;
}

void check_job(const IMB_JOB* job) { FEEDRELAY_CHECK(job == nullptr || job->status == IMB_STATUS_COMPLETED); }

// Takes at most kLaneCount messages.
void compute_lane_digests(IMB_MGR* manager, std::span<const Bytes> messages, Block* digests) {
  std::array<Sha256Hash, kLaneCount> hashes;
  for (size_t index = 0; index < messages.size(); ++index) {
    // The hardware prefetcher does not follow the lanes.
    prefetch_bytes(messages[index].data(), messages[index].size());
    IMB_JOB& job = *IMB_GET_NEXT_JOB(manager);
    job.cipher_mode = IMB_CIPHER_NULL;
    job.cipher_direction = IMB_DIR_ENCRYPT;
    job.chain_order = IMB_ORDER_HASH_CIPHER;
    job.hash_alg = IMB_AUTH_SHA_256;
    job.src = messages[index].data();
    job.hash_start_src_offset_in_bytes = 0;
    job.msg_len_to_hash_in_bytes = messages[index].size();
    job.auth_tag_output = hashes[index].data();
    job.auth_tag_output_len_in_bytes = hashes[index].size();
    check_job(IMB_SUBMIT_JOB(manager));
  }
  while (const IMB_JOB* job = IMB_FLUSH_JOB(manager)) check_job(job);
  for (size_t index = 0; index < messages.size(); ++index) digests[index] = load_integer<Block>(hashes[index].data());
}

#endif

}  // namespace

void compute_digests(std::span<const Bytes> messages, Block* digests) {
#ifdef FEEDRELAY_HAS_IPSEC_MB
  IMB_MGR& widest = get_multi_buffer_manager();
  while (messages.size() > 1) {
    const bool uses_lanes = widest.used_arch == IMB_ARCH_AVX512 && messages.size() >= kMinMessageCount;
    if (!uses_lanes && (widest.features & IMB_FEATURE_SHANI) == 0) break;
    const size_t count = std::min(messages.size(), kLaneCount);
    compute_lane_digests(uses_lanes ? &widest : &get_sha_extension_manager(), messages.first(count), digests);
    messages = messages.subspan(count);
    digests += count;
  }
#endif
  std::transform(messages.begin(), messages.end(), digests, compute_digest);
}

}  // namespace feedrelay
