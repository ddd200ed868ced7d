// Keeps the worker process of one RIST input or output running.
//
// librist 0.2.7 crashes or hangs on some packets, so it runs only in workers. See journal/rist-worker-process.md.
#pragma once

#include <functional>
#include <thread>

#include "media/rist/rist_worker_protocol.h"

namespace feedrelay {

class RistSupervisor {
 public:
  // Called during `start`, and later on the supervisor's thread.
  class Listener {
   public:
    virtual ~Listener() = default;
    // A worker has opened its sockets. Its first message follows.
    virtual void on_worker_start(const std::shared_ptr<WorkerChannel>& /*channel*/) {}
    virtual void on_worker_message(Bytes message) = 0;
    // The worker has failed, and no longer exists.
    virtual void on_worker_failure() = 0;
  };

  // Returns when the first worker has opened its sockets, or with its error. Later workers are retried forever.
  // `listener` must outlive the result. `flow_id` is for an output.
  static Result<std::unique_ptr<RistSupervisor>> start(const Url& url, const RistOptions& options, RistRole role,
                                                       uint32_t flow_id, Listener& listener);

 private:
  explicit RistSupervisor(Listener& listener) : listener_(listener) {}

  Result<> start_worker(const std::stop_token& stop);
  Result<Bytes> receive_message(Duration timeout);
  void restart_failed_workers(const std::stop_token& stop);
  Error forward_messages(const std::stop_token& stop);

  Listener& listener_;
  std::string name_;
  RistStartRequest request_;
  std::string request_body_;
  std::unique_ptr<WorkerProcess> worker_;
  std::jthread thread_;
};

}  // namespace feedrelay
