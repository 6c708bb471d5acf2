"""Moves the wall clock of a node."""

from pathlib import Path

from .local_cluster import run_program

CLOCK_SOURCE = """
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec* time) {
  const int result = syscall(SYS_clock_gettime, clock, time);
  if (clock == CLOCK_REALTIME && access(getenv("CLOCK_STEP_FILE"), F_OK) == 0) time->tv_sec += 25 * 3600;
  return result;
}
"""


def make_clock_step(step_file: Path) -> dict[str, str]:
    """Creates `step_file`. Returns the variables that add 25 hours to the wall clock while it exists."""
    library = step_file.with_suffix(".so")
    run_program("cc", "-shared", "-fPIC", "-x", "c", "-", "-o", library, input=CLOCK_SOURCE)
    step_file.touch()
    return {"LD_PRELOAD": str(library), "CLOCK_STEP_FILE": str(step_file),
            "ASAN_OPTIONS": "verify_asan_link_order=0"}
