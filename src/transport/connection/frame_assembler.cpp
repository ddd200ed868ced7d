#include "transport/connection/frame_assembler.h"

#include "core/base/random.h"
#include "core/security/rights.h"
#include "transport/connection/connection_frames.h"

namespace feedrelay {
namespace {

constexpr size_t kPartBytes = kMaxRevocationFrameBytes - 20;
// The largest frame holds one amendment.
constexpr size_t kMaxPartsPerFrame = kMaxRightsBytes / kPartBytes + 3;
constexpr size_t kMaxHeldPartCount = 8 * kMaxPartsPerFrame;

}  // namespace

std::vector<Buffer> split_frame(Buffer frame) {
  if (frame.size() <= kMaxRevocationFrameBytes) return {std::move(frame)};
  FramePart part{.frame_hash = hash_text({reinterpret_cast<const char*>(frame.data()), frame.size()}),
                 .count = (frame.size() + kPartBytes - 1) / kPartBytes};
  std::vector<Buffer> parts;
  for (Bytes rest = frame; !rest.empty(); rest = rest.subspan(part.bytes.size()), ++part.index) {
    const Bytes bytes = rest.first(std::min(rest.size(), kPartBytes));
    part.bytes.assign(bytes.begin(), bytes.end());
    parts.push_back(encode_message(part));
  }
  return parts;
}

std::optional<Buffer> FrameAssembler::add_part(const FramePart& part) {
  if (part.index >= part.count || part.count > kMaxPartsPerFrame || part.bytes.size() > kPartBytes) return std::nullopt;
  const auto remove_frame = [this](auto position) {
    part_count_ -= position->second.parts.size();
    frames_.erase(position);
  };
  if (part_count_ >= kMaxHeldPartCount)
    remove_frame(std::ranges::min_element(frames_, {}, [](const auto& entry) { return entry.second.last_use; }));
  const auto position = frames_.try_emplace(part.frame_hash).first;
  PartialFrame& partial = position->second;
  partial.last_use = ++use_count_;
  part_count_ += partial.parts.try_emplace(part.index, part.bytes).second ? 1 : 0;
  if (partial.parts.size() < part.count) return std::nullopt;
  Buffer frame;
  for (const auto& [index, bytes] : partial.parts) frame.insert(frame.end(), bytes.begin(), bytes.end());
  remove_frame(position);
  return frame;
}

}  // namespace feedrelay
