// Confines a listing to one period of a client whose rights have several.
#pragma once

#include "archive/protocol/archive_messages.h"
#include "archive/server/archive_store.h"
#include "core/security/identity.h"

namespace feedrelay {

// Returns the first period of `client` that has selected recordings. Limits `request.to` to its end, and removes the
// later ones of `streams`. A listing of all feeds only loses the streams that lie outside the periods of their feeds.
GrantedPeriod confine_listing(const ArchiveStore& store, const Identity& client, WallTime now, ListRequest& request,
                              std::vector<StreamKey>& streams);

// For a listing of all feeds: from the start of the first period of `client` in which `stream` has recordings to the
// end of the last one. The end is set once it has passed.
GrantedPeriod confine_stream(const ArchiveStore& store, const Identity& client, WallTime now, const StreamKey& stream);

}  // namespace feedrelay
