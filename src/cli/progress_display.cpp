#include "cli/progress_display.h"

#include <fmt/chrono.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>
#include <cctype>

#include "base/clock.h"

namespace dfamin {
namespace {

constexpr std::chrono::milliseconds kTerminalInterval{100};
constexpr std::chrono::milliseconds kLogInterval{5000};
constexpr std::size_t kBarWidth = 12;
constexpr std::size_t kDefaultTerminalWidth = 80;

std::size_t get_terminal_width() {
  winsize size{};
  return ioctl(STDERR_FILENO, TIOCGWINSZ, &size) == 0 && size.ws_col > 0 ? size.ws_col
                                                                         : kDefaultTerminalWidth;
}

std::string format_line(const std::string& stage, const std::string& details) {
  std::string line = fmt::format("{}: {}", stage, details);
  std::ranges::replace_if(
      line, [](unsigned char character) { return std::iscntrl(character) != 0; }, ' ');
  return line;
}

void print_log_line(const std::string& line) {
  fmt::print(stderr, "{:%T} {}\n", fmt::localtime(std::time(nullptr)), line);
}

}  // namespace

ProgressDisplay::ProgressDisplay() : is_terminal_(isatty(STDERR_FILENO) == 1) {}

void ProgressDisplay::show_progress(const std::string& stage, double fraction, const std::string& details) {
  std::unique_lock lock(mutex_);
  if (fraction >= 1 && fraction_ < 1) next_update_time_ = {};
  fraction_ = std::clamp(fraction, 0.0, 1.0);
  lock.unlock();
  show_message(stage, details);
}

void ProgressDisplay::show_message(const std::string& stage, const std::string& details) {
  const std::scoped_lock lock(mutex_);
  const auto now = Clock::now();
  if (stage == stage_ && now < next_update_time_) return;
  stage_ = stage;
  next_update_time_ = now + (is_terminal_ ? kTerminalInterval : kLogInterval);
  std::string line = format_line(stage, details);
  if (is_terminal_) {
    line = fmt::format("[{:-<{}}] {}", std::string(static_cast<std::size_t>(fraction_ * kBarWidth), '#'),
                       kBarWidth, line);
    fmt::print(stderr, "\r{:.{}}\x1b[K", line, get_terminal_width() - 1);
  } else {
    print_log_line(line);
  }
}

void ProgressDisplay::show_event(const std::string& kind, const std::string& details) {
  const std::scoped_lock lock(mutex_);
  if (is_terminal_) std::fputs("\r\x1b[K", stderr);
  print_log_line(format_line(kind, details));
  next_update_time_ = {};
}

void ProgressDisplay::finish_line() {
  const std::scoped_lock lock(mutex_);
  if (is_terminal_ && !stage_.empty()) std::fputc('\n', stderr);
  stage_.clear();
}

}  // namespace dfamin
