"""Shifts the wall clock of one process."""

from preload_library import build_preload_library

# libfaketime does not work with the controller's allocator.
CLOCK_LIBRARY_SOURCE = """
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
  int result = syscall(SYS_clock_gettime, clock, time);
  if (result == 0 && clock == CLOCK_REALTIME) time->tv_sec += OFFSET_SECONDS;
  return result;
}
time_t time(time_t *result) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  return result ? *result = now.tv_sec : now.tv_sec;
}
"""


def build_clock_library(path, offset_seconds):
    """Returns `path`, for LD_PRELOAD."""
    return build_preload_library(path, CLOCK_LIBRARY_SOURCE, OFFSET_SECONDS=offset_seconds)
