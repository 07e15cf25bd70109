"""Measures what a machine uses during a job: processor time, bytes, memory and peers."""
import contextlib
import itertools
import os
import shutil
import statistics
import threading
import time
from pathlib import Path

from faults import interface

SAMPLE_SECONDS = 0.25
SAMPLES_PER_PEER_COUNT = 80
# All are running totals. "job" is the user time of the job's processes, "other" all else that ran, and "probes" the milliseconds of a fixed loop.
COLUMNS = ("wall", "job", "other", "stolen", "iowait", "idle", "MB-sent", "MB-received", "MB-read", "MB-written", "probes", "samples")
ESTABLISHED = "01"


def family(pid):
    """A process and its descendants; none once it has ended."""
    try:
        children = [int(child) for path in Path(f"/proc/{pid}/task").glob("*/children") for child in path.read_text().split()]
    except OSError:
        return []
    return [pid, *(descendant for child in children for descendant in family(child))]


def resident_bytes(pid):
    """Leaves out mapped files, which are page cache."""
    try:
        _, resident, shared = map(int, Path(f"/proc/{pid}/statm").read_text().split()[:3])
        return (resident - shared) * os.sysconf("SC_PAGE_SIZE")
    except OSError:
        return 0


def user_seconds(pid):
    try:
        return int(Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()[11]) / os.sysconf("SC_CLK_TCK")
    except OSError:
        return 0


def machine_seconds():
    """Of all cores: busy, taken by the host, idle while a disk is awaited, and otherwise idle."""
    user, nice, system, idle, iowait, irq, softirq, stolen = (
        int(word) / os.sysconf("SC_CLK_TCK") for word in Path("/proc/stat").read_text().split(None, 9)[1:9])
    return user + nice + system + irq + softirq, stolen, iowait, idle


def disk_megabytes():
    counts = dict(line.split() for line in Path("/proc/vmstat").read_text().splitlines())
    return [int(counts[name]) * 1024 / 1e6 for name in ("pgpgin", "pgpgout")]


def probe_milliseconds():
    """Shows how fast a core is just now, which on a shared host depends on the neighbours."""
    start = time.thread_time()
    sum(range(20_000))
    return (time.thread_time() - start) * 1e3


def peer_count(pids):
    """How many addresses these processes are connected to, controllers and HDFS included."""
    sockets = set()
    for descriptor in (each for pid in pids for each in Path(f"/proc/{pid}/fd").glob("*")):
        with contextlib.suppress(OSError):
            sockets.add(os.readlink(descriptor))
    rows = [line.split() for table in Path("/proc/net").glob("tcp*") for line in table.read_text().splitlines()[1:]]
    # The last eight digits are the IPv4 address, also where it is mapped to IPv6.
    return len({row[2].split(":")[0][-8:] for row in rows if row[3] == ESTABLISHED and f"socket:[{row[9]}]" in sockets})


def report(machine, remote, table):
    """Samples each case, and sends the head the peaks, a row of COLUMNS for each sample, and the steps in the log."""
    sent = Path(f"/sys/class/net/{interface(machine)}/statistics/tx_bytes")
    log = machine.results / "worker.log"
    for case in table:
        remote.wait(f"{case.name}/starting")
        ended = threading.Event()
        threading.Thread(target=lambda: (remote.wait(f"{case.name}/ended"), ended.set()), daemon=True).start()
        logged = log.stat().st_size if log.exists() else 0
        peak, peers, probes, rows, used, children, nodes = 0, 0, 0, [], [], {}, []
        for sample in itertools.count(1):
            # The oldest is the node itself, should its children's commands match too. A victim's is replaced.
            if sample % 8 == 1 and not any(map(family, nodes)):
                nodes = machine.pids(machine.role)[:1]
            pids = [pid for node in nodes for pid in family(node)]
            peak = max(peak, sum(map(resident_bytes, pids)))
            children |= {pid: max(children.get(pid, 0), user_seconds(pid)) for pid in pids[1:]}
            job, (busy, *unused) = sum(children.values()), machine_seconds()
            traffic = [int(path.read_text()) / 1e6 for path in (sent, sent.with_name("rx_bytes"))]
            probes += probe_milliseconds()
            rows.append([round(value, 2) for value in (time.time(), job, busy - job, *unused, *traffic, *disk_megabytes(), probes, sample)])
            used.append(shutil.disk_usage(machine.state).used)
            if sample % SAMPLES_PER_PEER_COUNT == 0:
                with contextlib.suppress(OSError):
                    peers = max(peers, peer_count(pids))
            if ended.is_set():
                break
            ended.wait(SAMPLE_SECONDS)
        lines = log.read_bytes()[logged:].decode(errors="replace").splitlines() if log.exists() else []
        remote.send(f"{case.name}/usage/{machine.host}", {
            "role": machine.role, "resident-MB": peak // 1_000_000, "disk-MB": (max(used) - used[0]) // 1_000_000, "peers": peers, "rows": rows,
            "log": [line for line in lines if " steps: " in line or " StepCosts: " in line]})


def words(reports):
    """The head's side: what the summary says of the peaks."""
    peaks = {label: [each[label] for each in reports] for label in ("resident-MB", "disk-MB", "peers") if reports}
    return [f"{label} median={statistics.median(values):.0f} max={max(values)}" for label, values in peaks.items()]
