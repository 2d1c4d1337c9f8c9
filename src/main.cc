#include "cli/commands.h"

int main(int argument_count, char** arguments) {
  return rowan::RunCommandLine(rowan::CreateRootCommand(), {arguments + 1, arguments + argument_count});
}
