#include "app/cli/command.h"
#include "app/cli/process_setup.h"

int main(int argument_count, char** arguments) {
  feedrelay::prepare_process();
  return static_cast<int>(feedrelay::run_command_line(argument_count, arguments));
}
