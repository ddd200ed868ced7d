add_module(wire feedrelay_base OpenSSL::Crypto)

# Intel's multi-buffer library exists only for x86-64.
if(CMAKE_SYSTEM_PROCESSOR STREQUAL "x86_64")
  find_library(IPSEC_MB_LIBRARY IPSec_MB REQUIRED)
  target_link_libraries(feedrelay_wire PRIVATE ${IPSEC_MB_LIBRARY})
  target_compile_definitions(feedrelay_wire PRIVATE FEEDRELAY_HAS_IPSEC_MB)
endif()
