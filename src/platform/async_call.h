// Concurrent calls that also work at the limit of threads.
#pragma once

#include <future>
#include <memory>
#include <system_error>

namespace feedrelay {

// Calls `function` on a new thread, as std::async does. If no thread can be created, it calls it before it returns.
template <class Function, class Value = std::invoke_result_t<Function&>>
std::future<Value> start_async_call(Function function) {
  // A std::async that fails has already consumed its arguments.
  const auto call = [shared = std::make_shared<Function>(std::move(function))] { return (*shared)(); };
  try {
    return std::async(std::launch::async, call);
  } catch (const std::system_error&) {
    std::packaged_task<Value()> task(call);
    task();
    return task.get_future();
  }
}

}  // namespace feedrelay
