// Hosts the SRT callers of a run on a few threads, and judges every payload that they output.
#pragma once

#include <atomic>
#include <map>
#include <memory>

#include "lab/check/publication_record.h"
#include "lab/check/totals.h"
#include "lab/emulator/shared_links.h"
#include "transport/srt/srt_keys.h"

namespace feedrelay::lab {

// What the URLs of one SRT grant tell its holder.
struct SrtAccess {
  std::string holder;
  SrtKeys keys;                      // From the passphrase.
  std::vector<size_t> edge_indexes;  // Into Plan::nodes.
  std::vector<SocketAddress> addresses;
};

// By rights-holder and region.
using SrtAccessTable = std::map<std::pair<size_t, size_t>, SrtAccess>;

struct SrtSetup {
  SharedLinks& links;
  const PublicationRecord& record;
  SrtAccessTable accesses;
  std::vector<SocketAddress> local_addresses;  // By subscription, with port 0.
  bool uses_gro = true;
};

// One thread calls it, for subscriptions with an SRT transport.
class SrtAudience {
 public:
  SrtAudience(SrtSetup setup, size_t thread_count);
  ~SrtAudience();

  void request_subscription(size_t index);
  bool is_admitted(size_t index) const { return is_admitted_[index]; }
  // `event` outlives the audience.
  void apply_event(size_t index, const PlannedEvent& event);
  // A stalled caller drops what it receives.
  void set_stalled(size_t index, bool is_stalled);
  // Ends every subscription and thread. Returns the CPU time of the threads.
  Duration finish(CheckTotals& totals);

 private:
  class Caller;
  class Worker;

  SrtSetup setup_;
  std::vector<std::atomic<bool>> is_admitted_;
  std::vector<std::unique_ptr<Worker>> workers_;
  std::map<size_t, Worker*> workers_by_subscription_;
};

}  // namespace feedrelay::lab
