#include "lab/run/audience.h"

namespace feedrelay::lab {

std::set<size_t> select_process_subscriptions(const Plan& plan, size_t count) {
  std::set<size_t> indexes;
  const size_t stride = plan.subscriptions.size() / std::max<size_t>(count, 1);
  Random random = plan.make_random("process subscriptions");
  // Random within each stride, because a fixed stride could be a multiple of the region count.
  for (size_t rank = 0; rank < count; ++rank) indexes.insert(rank * stride + random.draw_index(stride));
  return indexes;
}

Audience::Audience(RunContext& context, Emulator& emulator, std::set<size_t> process_indexes, LoadSetup load_setup,
                   size_t load_thread_count)
    : context_(context),
      emulator_(emulator),
      process_indexes_(std::move(process_indexes)),
      checker_(context.plan, context.record),
      load_generator_(std::move(load_setup), load_thread_count) {}

void Audience::request_subscription(size_t index) {
  if (!process_indexes_.contains(index)) return load_generator_.request_subscription(index);
  processes_.try_emplace(index, context_, checker_, index);
}

bool Audience::is_admitted(size_t index) const {
  const auto process = processes_.find(index);
  return process != processes_.end() ? process->second.is_admitted() : load_generator_.is_admitted(index);
}

void Audience::apply_event(size_t index, const PlannedEvent& event) {
  if (!process_indexes_.contains(index)) return load_generator_.apply_event(index, event);
  processes_.at(index).apply_event(event);
  if (event.is_link_fault()) emulator_.add_subscription_fault(event, index);
  if (event.action == Action::kChangePort) emulator_.change_ports({Host::Kind::kSubscriber, index});
}

void Audience::set_stalled(size_t index, bool is_stalled) {
  if (!process_indexes_.contains(index)) return load_generator_.set_stalled(index, is_stalled);
  processes_.at(index).set_paused(is_stalled);
}

size_t Audience::count_admitted() const {
  size_t count = 0;
  for (size_t index = 0; index < context_.plan.subscriptions.size(); ++index) count += is_admitted(index) ? 1 : 0;
  return count;
}

LoadProgress Audience::get_progress() {
  LoadProgress progress = load_generator_.get_progress();
  progress.add_totals(checker_.get_totals());
  return progress;
}

LoadResult Audience::finish(UsageByRole& usage) {
  for (auto& [index, process] : processes_) {
    process.finish();
    usage["subscriber"].merge(process.read_usage());
  }
  LoadResult result = load_generator_.finish();
  result.totals.merge(checker_.get_totals());
  usage["load_generator"].cpu_time = result.cpu_time;
  return result;
}

}  // namespace feedrelay::lab
