#include "app/cli/command.h"
#include "app/cli/process_setup.h"
#include "media/rist/rist_worker.h"

int main(int argument_count, char** arguments) {
  feedrelay::prepare_process();
  feedrelay::run_rist_worker_if_requested(argument_count, arguments);
  return static_cast<int>(feedrelay::run_command_line(argument_count, arguments));
}
