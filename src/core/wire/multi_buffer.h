// The calling thread's instance of intel-ipsec-mb. Include it only if FEEDRELAY_HAS_IPSEC_MB is defined.
#pragma once

#include <intel-ipsec-mb.h>

#include <memory>

#include "core/base/error.h"

namespace feedrelay {

using MultiBufferManager = std::unique_ptr<IMB_MGR, decltype(&free_mb_mgr)>;

// `initialize` selects the instruction set.
inline MultiBufferManager create_multi_buffer_manager(void (*initialize)(IMB_MGR*)) {
  MultiBufferManager manager(alloc_mb_mgr(0), free_mb_mgr);
  FEEDRELAY_CHECK(manager != nullptr);
  initialize(manager.get());
  return manager;
}

// For the processor's widest instruction set. It holds no job between two calls of its users.
inline IMB_MGR& get_multi_buffer_manager() {
  thread_local const MultiBufferManager manager =
      create_multi_buffer_manager([](IMB_MGR* created) { init_mb_mgr_auto(created, nullptr); });
  return *manager;
}

}  // namespace feedrelay
