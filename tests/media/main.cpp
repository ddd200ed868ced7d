// The RIST inputs and outputs of the tests run this program as their worker.
#include <gmock/gmock.h>

#include "media/rist/rist_worker.h"

int main(int argument_count, char** arguments) {
  feedrelay::run_rist_worker_if_requested(argument_count, arguments);
  testing::InitGoogleMock(&argument_count, arguments);
  return RUN_ALL_TESTS();
}
