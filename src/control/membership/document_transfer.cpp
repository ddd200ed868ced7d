#include "control/membership/document_transfer.h"

#include <algorithm>

#include "core/base/random.h"

namespace feedrelay {
namespace {

constexpr size_t kPartBytes = 1200;
constexpr size_t kPartsPerRequest = 32;
constexpr Duration kRequestTimeout = 250ms;

}  // namespace

Document::Document(std::string text) : text_(std::move(text)), digest_(hash_text(text_)) {}

std::vector<Buffer> Document::answer_request(const DocumentRequest& request) const {
  std::vector<Buffer> messages;
  if (request.digest != digest_) return messages;
  const size_t count = text_.size() / kPartBytes + 1;
  for (size_t index = request.first_index; index < std::min(count, request.first_index + kPartsPerRequest); ++index) {
    messages.push_back(encode_message(DocumentPart{digest_, static_cast<uint16_t>(index), static_cast<uint16_t>(count),
                                                   text_.substr(index * kPartBytes, kPartBytes)}));
  }
  return messages;
}

void DocumentFetcher::set_digest(uint64_t digest) {
  if (std::exchange(digest_, digest) == digest) return;
  parts_.clear();
  request_time_ = kLongAgo;
}

std::optional<std::string> DocumentFetcher::receive_part(const DocumentPart& part) {
  if (request_time_ == kNever || part.digest != digest_ || part.index >= std::min<size_t>(part.count, requested_end_))
    return std::nullopt;
  const bool is_new = parts_.try_emplace(part.index, part.text).second;
  if (parts_.size() < part.count) {
    if (is_new && find_first_missing_index() >= requested_end_) request_time_ = kLongAgo;
    return std::nullopt;
  }
  std::string text;
  for (const auto& [index, part_text] : std::exchange(parts_, {})) text += part_text;
  if (hash_text(text) != part.digest) return std::nullopt;
  request_time_ = kNever;
  return text;
}

std::optional<DocumentRequest> DocumentFetcher::poll(Instant now) {
  if (now < request_time_ || !digest_) return std::nullopt;
  request_time_ = now + kRequestTimeout;
  const uint16_t first_index = find_first_missing_index();
  requested_end_ = first_index + kPartsPerRequest;
  return DocumentRequest{*digest_, first_index};
}

uint16_t DocumentFetcher::find_first_missing_index() const {
  uint16_t index = 0;
  for (auto part = parts_.begin(); part != parts_.end() && part->first == index; ++part) ++index;
  return index;
}

}  // namespace feedrelay
