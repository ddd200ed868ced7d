#include "lab/run/audience.h"

namespace feedrelay::lab {
namespace {

// One thread of the lab reads and checks every datagram of the processes' outputs.
constexpr size_t kMaxProcessOutputCount = 16;

}  // namespace

std::vector<size_t> list_process_outputs(const Plan& plan, size_t index) {
  std::map<size_t, std::vector<size_t>> streams;
  for (size_t other = 0; other < plan.subscriptions.size(); ++other) {
    if (plan.subscriptions[other].site == plan.subscriptions[index].site)
      streams[plan.subscriptions[other].stream].push_back(other);
  }
  std::vector<size_t> outputs;
  for (const auto& [stream, indexes] : streams) {
    if (outputs.size() + indexes.size() <= kMaxProcessOutputCount)
      outputs.insert(outputs.end(), indexes.begin(), indexes.end());
  }
  std::ranges::sort(outputs);
  return outputs;
}

std::set<size_t> select_process_subscriptions(const Plan& plan, size_t count) {
  std::set<size_t> indexes;
  const size_t stride = plan.subscriptions.size() / std::max<size_t>(count, 1);
  Random random = plan.make_random("process subscriptions");
  // A process receives many feeds if sites are shared, and costs as much as that many processes.
  size_t stream_count = 0;
  for (size_t rank = 0; rank < count && stream_count < count; ++rank) {
    // Random within each stride, because a fixed stride could be a multiple of the region count.
    const std::vector<size_t> outputs = list_process_outputs(plan, rank * stride + random.draw_index(stride));
    if (!outputs.empty() && indexes.insert(outputs.front()).second)
      stream_count += std::ranges::count_if(outputs, [&](size_t index) { return plan.has_own_stream(index); });
  }
  return indexes;
}

Audience::Audience(RunContext& context, Emulator& emulator, const std::set<size_t>& process_indexes,
                   LoadSetup load_setup, size_t load_thread_count)
    : context_(context),
      emulator_(emulator),
      checker_(context.plan, context.record),
      load_generator_(std::move(load_setup), load_thread_count) {
  for (const size_t first : process_indexes) {
    for (const size_t index : list_process_outputs(context.plan, first)) process_indexes_[index] = first;
  }
}

void Audience::request_subscription(size_t index) {
  if (!process_indexes_.contains(index)) return load_generator_.request_subscription(index);
  const size_t first = process_indexes_.at(index);
  if (!processes_.contains(first))
    processes_.try_emplace(first, context_, checker_, list_process_outputs(context_.plan, first));
  processes_.at(first).add_output(index);
}

bool Audience::is_admitted(size_t index) const {
  if (!process_indexes_.contains(index)) return load_generator_.is_admitted(index);
  const auto process = processes_.find(process_indexes_.at(index));
  return process != processes_.end() && process->second.is_admitted(index);
}

void Audience::apply_event(size_t index, const PlannedEvent& event) {
  if (!process_indexes_.contains(index)) return load_generator_.apply_event(index, event);
  const size_t first = process_indexes_.at(index);
  processes_.at(first).apply_event(index, event);
  if (event.is_link_fault()) emulator_.add_subscription_fault(event, first);
  if (event.action == Action::kChangePort) emulator_.change_ports({Host::Kind::kSubscriber, first});
}

void Audience::set_stalled(size_t index, bool is_stalled) {
  if (!process_indexes_.contains(index)) return load_generator_.set_stalled(index, is_stalled);
  processes_.at(process_indexes_.at(index)).set_paused(is_stalled);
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
