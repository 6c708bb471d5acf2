#include "base/process.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "base/clock.h"

namespace dfamin {
namespace {

using namespace std::chrono_literals;
namespace fs = std::filesystem;

constexpr int kRaisedNiceValue = -10;
constexpr int kExecFailureExitCode = 127;

std::vector<char*> make_pointer_array(const std::vector<std::string>& strings) {
  std::vector<char*> pointers(strings.size() + 1);
  std::ranges::transform(strings, pointers.begin(),
                         [](const std::string& text) { return const_cast<char*>(text.c_str()); });
  return pointers;
}

/// posix_spawn cannot set a parent-death signal, and fork would copy the page tables of a running job.
pid_t start_dependent_process(char* const* arguments, char* const* environment,
                              const char* working_directory) {
  const pid_t parent_id = getpid();
  sigset_t no_signals;
  sigemptyset(&no_signals);
  const pid_t process_id = vfork();
  if (process_id != 0) return process_id;
  sigprocmask(SIG_SETMASK, &no_signals, nullptr);
  // The path may lead through one of the descriptors.
  if (chdir(working_directory) != 0) _exit(kExecFailureExitCode);
  close_range(STDERR_FILENO + 1, ~0U, 0);
  raise_thread_priority();
  if (prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && getppid() == parent_id)
    execve(arguments[0], arguments, environment);
  _exit(kExecFailureExitCode);
}

/// Starts a process in a session of its own, without input.
pid_t start_session(const std::vector<std::string>& arguments, char* const* environment,
                    int output_descriptor) {
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, output_descriptor, STDOUT_FILENO);
  posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID);
  pid_t process_id = 0;
  const int error = posix_spawn(&process_id, arguments.front().c_str(), &actions, &attributes,
                                make_pointer_array(arguments).data(), environment);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0)
    throw std::system_error(error, std::generic_category(), "cannot start " + arguments.front());
  return process_id;
}

}  // namespace

void raise_thread_priority() { setpriority(PRIO_PROCESS, 0, kRaisedNiceValue); }

fs::path find_executable(const fs::path& name) {
  const char* search_path = name.is_absolute() ? "/" : std::getenv("PATH");
  for (const auto& directory : absl::StrSplit(search_path != nullptr ? search_path : "/usr/bin", ':')) {
    fs::path candidate = fs::path(std::string(directory)) / name;
    if (access(candidate.c_str(), X_OK) == 0 && fs::is_regular_file(candidate)) return candidate;
  }
  throw InvalidInputError(fmt::format("executable '{}' not found", name.string()));
}

ChildProcess::ChildProcess(const std::vector<std::string>& arguments,
                           const std::vector<std::string>& environment, const fs::path& working_directory)
    : process_id_(start_dependent_process(make_pointer_array(arguments).data(),
                                          make_pointer_array(environment).data(),
                                          working_directory.c_str())) {
  if (process_id_ < 0) throw_file_error("start", arguments.front());
}

ChildProcess::~ChildProcess() {
  if (has_exited()) return;
  kill(process_id_, SIGTERM);
  const auto deadline = Clock::now() + 1s;
  while (!has_exited()) {
    if (Clock::now() > deadline) kill(process_id_, SIGKILL);
    std::this_thread::sleep_for(5ms);
  }
}

void ChildProcess::kill_process() {
  if (!has_exited()) kill(process_id_, SIGKILL);
}

bool ChildProcess::has_exited() {
  has_exited_ = has_exited_ || waitpid(process_id_, nullptr, WNOHANG) != 0;
  return has_exited_;
}

pid_t start_detached_process(const std::vector<std::string>& arguments, const fs::path& log_file) {
  const File log(log_file, O_WRONLY | O_CREAT | O_APPEND, kPrivateFileMode);
  return start_session(arguments, environ, log.get_descriptor());
}

std::string read_process_output(const std::vector<std::string>& arguments) {
  const int descriptor = memfd_create("output", MFD_CLOEXEC);
  if (descriptor < 0) throw_file_error("start", arguments.front());
  const absl::Cleanup close_descriptor = [descriptor] { close(descriptor); };
  waitpid(start_session(arguments, make_pointer_array({}).data(), descriptor), nullptr, 0);
  std::string output(lseek(descriptor, 0, SEEK_END), '\0');
  if (pread(descriptor, output.data(), output.size(), 0) != std::ssize(output))
    throw_file_error("read the output of", arguments.front());
  return output;
}

File lock_file(const fs::path& path) {
  File file(path, O_RDWR | O_CREAT, kPrivateFileMode);
  struct flock lock = {.l_type = F_WRLCK};
  if (fcntl(file.get_descriptor(), F_SETLK, &lock) != 0)
    throw std::runtime_error(fmt::format("another process holds {}", path.string()));
  return file;
}

std::optional<pid_t> find_lock_holder(const fs::path& path) {
  if (!fs::exists(path)) return std::nullopt;
  const File file(path, O_RDONLY);
  struct flock lock = {.l_type = F_WRLCK};
  if (fcntl(file.get_descriptor(), F_GETLK, &lock) != 0) throw_file_error("query the lock on", path);
  if (lock.l_type == F_UNLCK) return std::nullopt;
  if (lock.l_pid <= 0)
    throw std::runtime_error(fmt::format("a process of another PID namespace holds {}", path.string()));
  return lock.l_pid;
}

}  // namespace dfamin
