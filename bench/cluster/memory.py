"""Measures the resident memory and the peers of a worker with all its processes. Mapped files count."""
import contextlib
import itertools
import os
import statistics
import threading
from pathlib import Path

SAMPLE_SECONDS = 0.25
SAMPLES_PER_PEER_COUNT = 20
ESTABLISHED = "01"


def family(pid):
    """A process and its descendants; none once it has ended."""
    try:
        children = [int(child) for path in Path(f"/proc/{pid}/task").glob("*/children") for child in path.read_text().split()]
    except OSError:
        return []
    return [pid, *(descendant for child in children for descendant in family(child))]


def resident_bytes(pid):
    try:
        return int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE")
    except OSError:
        return 0


def peer_count(pids):
    """How many addresses these processes are connected to, controllers and HDFS included."""
    sockets = set()
    for descriptor in (each for pid in pids for each in Path(f"/proc/{pid}/fd").glob("*")):
        with contextlib.suppress(OSError):
            sockets.add(os.readlink(descriptor))
    rows = [line.split() for table in Path("/proc/net").glob("tcp*") for line in table.read_text().splitlines()[1:]]
    # The last eight digits are the IPv4 address, also where it is mapped to IPv6.
    return len({row[2].split(":")[0][-8:] for row in rows if row[3] == ESTABLISHED and f"socket:[{row[9]}]" in sockets})


def report_peaks(machine, remote, table):
    """A worker's side: tells the head its peaks in each case, as the name of a point."""
    for case in table:
        remote.wait(f"{case.name}/starting")
        ended = threading.Event()
        threading.Thread(target=lambda: (remote.wait(f"{case.name}/ended"), ended.set()), daemon=True).start()
        # The oldest is the worker itself, should its children's commands match too.
        workers, peak, peers = machine.pids("worker")[:1], 0, 0
        for sample in itertools.count(1):
            if ended.wait(SAMPLE_SECONDS):
                break
            pids = [pid for worker in workers for pid in family(worker)]
            peak = max(peak, sum(map(resident_bytes, pids)))
            if sample % SAMPLES_PER_PEER_COUNT == 0:
                with contextlib.suppress(OSError):
                    peers = max(peers, peer_count(pids))
        remote.reach(f"{case.name}/memory/{machine.host}/{peak // 1_000_000}/{peers}")


def words(points, case):
    """The head's side: what the summary says of the peaks reported so far."""
    reports = [point.split("/")[-2:] for point in list(points.times) if point.startswith(f"{case.name}/memory/")]
    columns = zip(("resident-MB", "peers"), zip(*(map(int, report) for report in reports)))
    return [f"{label} median={statistics.median(peaks):.0f} max={max(peaks)}" for label, peaks in columns]
