// The calling thread's instance of intel-ipsec-mb. Include it only if FEEDRELAY_HAS_IPSEC_MB is defined.
#pragma once

#include <intel-ipsec-mb.h>

#include <memory>

#include "core/base/error.h"

namespace feedrelay {

// It holds no job between two calls of its users.
inline IMB_MGR& get_multi_buffer_manager() {
  thread_local const std::unique_ptr<IMB_MGR, decltype(&free_mb_mgr)> manager = [] {
    std::unique_ptr<IMB_MGR, decltype(&free_mb_mgr)> created(alloc_mb_mgr(0), free_mb_mgr);
    FEEDRELAY_CHECK(created != nullptr);
    init_mb_mgr_auto(created.get(), nullptr);
    return created;
  }();
  return *manager;
}

}  // namespace feedrelay
