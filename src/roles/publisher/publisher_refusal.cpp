#include "roles/publisher/publisher_refusal.h"

#include <algorithm>

namespace feedrelay {
namespace {

// Ingests that have disagreed for this long have different configurations or amendments.
constexpr Duration kMinDisagreementTime = 1s;

bool depends_on_configuration(const Verdict& refusal) {
  return refusal.reason == "unknown_feed" || refusal.reason == "wrong_venue" || refusal.reason == "untrusted" ||
         refusal.reason == "forbidden";
}

}  // namespace

std::optional<Verdict> find_refusal(Instant now, std::span<const std::unique_ptr<PublisherSession>> sessions,
                                    Duration timeout) {
  Instant response_time = kLongAgo;
  for (const auto& session : sessions) response_time = std::max(response_time, session->get_response_time());
  if (response_time > now - timeout) return {};
  std::optional<Verdict> refusal;
  for (const auto& session : sessions) {
    const std::optional<PublishReply> reply = session->get_reply();
    if (!reply || reply->verdict.decision != Decision::kRefused) continue;
    // The failure of the ingest that has the right configuration does not make this one right.
    if (depends_on_configuration(reply->verdict) && response_time - kMinDisagreementTime > session->get_refusal_time())
      continue;
    if (!refusal || refusal->is_final_refusal()) refusal = reply->verdict;
  }
  return refusal;
}

}  // namespace feedrelay
