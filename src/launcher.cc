// The tarball's bin/rowan and bin/rowan-exec. It starts its namesake in libexec with the dynamic loader in lib/rowan,
// because the tarball carries its own glibc, and an executable can name its loader only by an absolute path. It is
// linked statically.
#include <unistd.h>

#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <filesystem>
#include <string>
#include <vector>

int main(int argument_count, char** arguments) {
  std::error_code error;
  const std::filesystem::path own_path = std::filesystem::read_symlink("/proc/self/exe", error);
  const std::filesystem::path prefix = own_path.parent_path().parent_path();
  if (error) {
    std::fprintf(stderr, "rowan: cannot read /proc/self/exe: %s\n", error.message().c_str());
    return EXIT_FAILURE;
  }
  // A symlink to the loader, whose file name becomes the name of the process.
  const std::string loader_path = prefix / "lib/rowan/rowan";
  const std::string program_path = prefix / "libexec" / own_path.filename();
  std::vector<const char*> loader_arguments{arguments[0], "--argv0", arguments[0], program_path.c_str()};
  loader_arguments.insert(loader_arguments.end(), arguments + 1, arguments + argument_count + 1);
  execv(loader_path.c_str(), const_cast<char**>(loader_arguments.data()));
  std::fprintf(stderr, "rowan: cannot run %s: %s; link to bin/rowan instead of copying it out of its directory\n",
               loader_path.c_str(), std::strerror(errno));
  return EXIT_FAILURE;
}
