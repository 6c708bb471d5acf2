#include "cli/standard_streams.h"

#include <unistd.h>

#include <csignal>
#include <cstdio>

#include "base/file.h"

namespace dfamin {
namespace {

ssize_t write_ignoring_errors(void* /*cookie*/, const char* text, std::size_t size) {
  for (std::size_t total = 0; total < size;) {
    const ssize_t count = write(STDERR_FILENO, text + total, size - total);
    if (count == 0 || (count < 0 && errno != EINTR)) break;
    total += std::max<ssize_t>(count, 0);
  }
  return static_cast<ssize_t>(size);
}

}  // namespace

void prepare_standard_streams() {
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);
  std::FILE* stream = fopencookie(nullptr, "w", {.write = write_ignoring_errors});
  if (stream == nullptr) throw std::bad_alloc();
  std::setvbuf(stream, nullptr, _IONBF, 0);
  stderr = stream;
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    // open returns the lowest free number. A write to a read-only descriptor fails like one to a closed one.
    if (fcntl(descriptor, F_GETFD) < 0 &&
        open("/dev/null", descriptor == STDERR_FILENO ? O_WRONLY : O_RDONLY) < 0)
      throw_file_error("open", "/dev/null");
  }
}

void flush_standard_output() {
  // NFS reports a full disk only when a descriptor of the file is closed.
  if (std::fflush(stdout) != 0 || std::ferror(stdout) != 0 || close(dup(STDOUT_FILENO)) != 0)
    throw_file_error("write to", "standard output");
}

}  // namespace dfamin
