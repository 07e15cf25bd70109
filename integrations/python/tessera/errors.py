"""The exceptions of this package."""


class TesseraError(Exception):
    """The base of all of them."""


class Refused(TesseraError):
    """The cluster declined the request, and nothing changed. Repeating it will not help."""


class BadRequest(Refused):
    """An argument, option or input is wrong."""


class NotFound(BadRequest):
    """There is no job, published table, graph or column of that name."""


class PermissionDenied(Refused):
    """The credentials lack the role, have expired or were revoked, or are another cluster's."""


class VersionGone(Refused):
    """The version of a published table that was being scanned has been removed."""


class Unavailable(TesseraError):
    """No leader answered in time, and nothing changed."""


class OutcomeUnknown(TesseraError):
    """A change may or may not have taken effect."""


class JobFailed(TesseraError):
    """A job ended without its result.

    ``kind`` is "bad_input", "error", "violation", "storage", "memory" or "cancelled", and
    ``stack`` is the Java stack trace, if there is one.
    """

    def __init__(self, message: str, kind: str = "error", stack: str = ""):
        super().__init__(message)
        self.kind = kind
        self.stack = stack


class JobCancelled(JobFailed):
    """A job was cancelled before it finished."""


class JobWarning(UserWarning):
    """A graph's job has succeeded, but its result falls short, as when it has not converged."""
