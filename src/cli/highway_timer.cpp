// When Highway 1.0 is loaded, it spends 5 ms on calibrating a timer for its benchmark functions, which dfamin
// never calls. This definition takes precedence over the library's. See journal/single-machine.md.
#include <hwy/nanobenchmark.h>

#include <cstdint>

std::uint64_t hwy::platform::TimerResolution() { return 1; }
