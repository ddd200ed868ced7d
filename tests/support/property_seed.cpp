// Gives the RapidCheck properties the same inputs in every run. RC_PARAMS in the environment takes precedence.
#include <cstdlib>

namespace {

const int kSeedStatus = setenv("RC_PARAMS", "seed=1", 0);

}  // namespace
