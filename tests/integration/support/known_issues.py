"""The expected failure of a test whose promise is known to be broken."""


class KnownIssueError(Exception):
    """Unlike a failed assertion or set-up, the expected failure."""


def require_promise(is_kept, description):
    if not is_kept:
        raise KnownIssueError(description)
