// Child processes, and lock files that identify a running process.
#pragma once

#include <sys/types.h>

#include <chrono>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/file.h"

namespace dfamin {

/// Keeps jobs from starving the calling thread, if RLIMIT_NICE or the user allows that.
void raise_thread_priority();

/// Looks up a bare name in PATH. Throws InvalidInputError if the result is not executable.
std::filesystem::path find_executable(const std::filesystem::path& name);

/// A process that the kernel kills when the thread that started it ends, also by SIGKILL of this process.
/// It runs with the priority of raise_thread_priority.
class ChildProcess {
 public:
  /// `arguments[0]` is the executable's absolute path. `environment` is the whole environment.
  ChildProcess(const std::vector<std::string>& arguments, const std::vector<std::string>& environment,
               const std::filesystem::path& working_directory);
  /// Sends SIGTERM, and SIGKILL a second later.
  ~ChildProcess();
  ChildProcess(const ChildProcess&) = delete;
  ChildProcess& operator=(const ChildProcess&) = delete;

  bool has_exited();
  /// Sends SIGKILL, and does not wait.
  void kill_process();

 private:
  pid_t process_id_ = 0;
  bool has_exited_ = false;
};

/// Starts a process in a session of its own, with its output appended to `log_file`.
pid_t start_detached_process(const std::vector<std::string>& arguments,
                             const std::filesystem::path& log_file);

/// Runs a process with an empty environment until it exits, and returns its standard output and error.
std::string read_process_output(const std::vector<std::string>& arguments);

/// Creates and locks `path` until the file is closed or the process ends. Throws if another process holds it.
File lock_file(const std::filesystem::path& path);

/// Returns the other process that holds the lock on `path`. Unlike a PID file, this is never stale.
std::optional<pid_t> find_lock_holder(const std::filesystem::path& path);

}  // namespace dfamin
