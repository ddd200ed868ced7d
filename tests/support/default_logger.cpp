// Creates spdlog's registry before any thread starts, as the programs do. ThreadSanitizer cannot see the guard of that
// static variable inside libspdlog, so it reports a race if two threads are the first to log.
#include <spdlog/spdlog.h>

namespace {

const std::shared_ptr<spdlog::logger> kDefaultLogger = spdlog::default_logger();

}  // namespace
