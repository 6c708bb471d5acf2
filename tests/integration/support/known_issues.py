"""The expected failure of a test whose promise is known to be broken."""

import time

import pytest


class KnownIssueError(Exception):
    """Unlike a failed assertion or set-up, the expected failure."""


def require_promise(is_kept, description):
    if not is_kept:
        raise KnownIssueError(description)


def expect_failure(timing_dependence=""):
    """Returns the mark of a known issue. With a `timing_dependence`, the test may also pass."""
    return pytest.mark.xfail(raises=KnownIssueError, strict=not timing_dependence, reason=timing_dependence)


def poll_until(get_value, timeout_seconds, interval_seconds=0.1):
    """Returns the first true result of `get_value`, or a false one after `timeout_seconds`."""
    deadline = time.monotonic() + timeout_seconds
    while not (value := get_value()) and time.monotonic() < deadline:
        time.sleep(interval_seconds)
    return value
