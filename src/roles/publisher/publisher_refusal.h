// Decides whether the answers of a publisher's ingests amount to a refusal.
#pragma once

#include <memory>
#include <optional>
#include <span>

#include "roles/publisher/publisher_session.h"

namespace feedrelay {

// A refusal that no other ingest contradicts. An ingest may refuse only because it has missed a reload or a revocation
// has reached it first. One that does not refuse contradicts it until it has been unreachable for `timeout`.
std::optional<Verdict> find_refusal(Instant now, std::span<const std::unique_ptr<PublisherSession>> sessions,
                                    Duration timeout);

}  // namespace feedrelay
