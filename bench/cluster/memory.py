"""Measures the resident memory of a worker with all its processes. Mapped files count."""
import os
import statistics
import threading
from pathlib import Path

SAMPLE_SECONDS = 0.25


def resident_bytes(pid):
    """Of a process and its descendants; 0 once it has ended."""
    try:
        children = [int(child) for path in Path(f"/proc/{pid}/task").glob("*/children") for child in path.read_text().split()]
        own = int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE")
    except OSError:
        return 0
    return own + sum(map(resident_bytes, children))


def report_peaks(machine, remote, table):
    """A worker's side: tells the head its peak in each case, as the name of a point."""
    for case in table:
        remote.wait(f"{case.name}/starting")
        ended = threading.Event()
        threading.Thread(target=lambda: (remote.wait(f"{case.name}/ended"), ended.set()), daemon=True).start()
        # The oldest is the worker itself, should its children's commands match too.
        pids, peak = machine.pids("worker")[:1], 0
        while not ended.wait(SAMPLE_SECONDS):
            peak = max(peak, sum(map(resident_bytes, pids)))
        remote.reach(f"{case.name}/memory/{machine.host}/{peak // 1_000_000}")


def words(points, case):
    """The head's side: what the summary says of the peaks reported so far."""
    peaks = [int(point.rsplit("/", 1)[1]) for point in list(points.times) if point.startswith(f"{case.name}/memory/")]
    return [f"resident-MB median={statistics.median(peaks):.0f} max={max(peaks)}"] if peaks else []
