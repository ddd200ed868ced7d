// Spools the input that has no sequence number in the publisher's epoch, so that it survives the process. It goes into
// tentative epochs, which never air. The spool saves one only if its packets turn out to be needed.
#pragma once

#include "core/base/random.h"
#include "roles/publisher/publisher.h"

namespace feedrelay {

// Does nothing without PublisherOptions::on_tentative_packet and PublisherOptions::publication.
class TentativeInput {
 public:
  // The arguments outlive this.
  TentativeInput(const PublisherOptions& options, Random& random) : options_(options), random_(random) {}

  // `input` precedes the grant by the host's clock. That clock may be behind, until the timestamps are final.
  void add_early_input(const PublisherInput& input);

  // `input` waits for its sequence number.
  void add_waiting_input(const PublisherInput& input);
  // The same for input that is still held back. Returns false if it is not written.
  bool add_held_input(const PublisherInput& input);
  size_t get_held_count() const { return held_count_; }
  // The next input is no longer held back. Returns true if add_held_input has written it.
  bool release_held_input();
  // The wait is over, and its input is stamped or is not needed.
  void discard_waiting_input();
  // The wait is over, and its input is to be saved as it is.
  void keep_waiting_input();

 private:
  struct TentativeEpoch {
    EpochId id{};
    Duration clock_offset{};
    Sequence next_sequence = 0;
    WallTime last_timestamp;
  };

  bool is_enabled() const { return options_.on_tentative_packet && options_.publication != nullptr; }
  // Starts `epoch` if it is empty, and returns its ID.
  EpochId write_packet(std::optional<TentativeEpoch>& epoch, const PublisherInput& input);

  const PublisherOptions& options_;
  Random& random_;
  std::optional<TentativeEpoch> early_epoch_;
  std::optional<TentativeEpoch> waiting_epoch_;
  size_t held_count_ = 0;
};

}  // namespace feedrelay
