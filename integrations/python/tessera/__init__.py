"""A client for Tessera clusters: run jobs, follow them, and read and update tables.

    cluster = tessera.Cluster("prod")
    cluster.run("pagerank", input="links", publish="ranks").wait()
    cluster.table("ranks").top(10)
"""

from .cluster import Cluster
from .errors import (
    BadRequest,
    JobCancelled,
    JobFailed,
    JobWarning,
    NotFound,
    OutcomeUnknown,
    PermissionDenied,
    Refused,
    TesseraError,
    Unavailable,
    VersionGone,
)
from .graph import Graph, Rows
from .job import Job
from .published import PublishedTable
from .tables import ServedTable

__version__ = "0.5.0"

__all__ = [
    "BadRequest",
    "Cluster",
    "Graph",
    "Job",
    "JobCancelled",
    "JobFailed",
    "JobWarning",
    "NotFound",
    "OutcomeUnknown",
    "PermissionDenied",
    "PublishedTable",
    "Refused",
    "Rows",
    "ServedTable",
    "TesseraError",
    "Unavailable",
    "VersionGone",
]
