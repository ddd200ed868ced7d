#include <csignal>

#include "cli/command.h"

int main(int argument_count, char** arguments) {
  // A closed pipe or socket is reported as EPIPE by the write that finds it.
  FEEDRELAY_CHECK(std::signal(SIGPIPE, SIG_IGN) != SIG_ERR);
  return static_cast<int>(feedrelay::run_command_line(argument_count, arguments));
}
