"""Measures what a worker's machine uses: processor time and bytes sent in each phase of a job, memory, and peers."""
import bisect
import contextlib
import itertools
import os
import shutil
import statistics
import threading
import time
from pathlib import Path

from faults import interface

SAMPLE_SECONDS = 0.5
SAMPLES_PER_PEER_COUNT = 40
COLUMNS = ("wall", "executor", "idle", "datanode", "other", "MB-sent", "MB-received", "disk-MB")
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


def processor_seconds(pid):
    try:
        return sum(map(int, Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()[11:13])) / os.sysconf("SC_CLK_TCK")
    except OSError:
        return 0


def idle_and_all_seconds():
    ticks = [int(word) / os.sysconf("SC_CLK_TCK") for word in Path("/proc/stat").read_text().split(None, 9)[1:9]]
    return ticks[3] + ticks[4], sum(ticks)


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
    """A worker's side: samples each case, and sends the head its peaks and a row of COLUMNS for each sample."""
    sent = Path(f"/sys/class/net/{interface(machine)}/statistics/tx_bytes")
    for case in table:
        remote.wait(f"{case.name}/starting")
        ended = threading.Event()
        threading.Thread(target=lambda: (remote.wait(f"{case.name}/ended"), ended.set()), daemon=True).start()
        # The oldest is the worker itself, should its children's commands match too.
        workers, datanodes = machine.pids("worker")[:1], machine.pids("datanode")
        peak, peers, rows, children = 0, 0, [], {}
        for sample in itertools.count(1):
            pids = [pid for worker in workers for pid in family(worker)]
            peak = max(peak, sum(map(resident_bytes, pids)))
            children |= {pid: max(children.get(pid, 0), processor_seconds(pid)) for pid in pids[1:]}
            executor, datanode = sum(children.values()), sum(map(processor_seconds, datanodes))
            idle, total = idle_and_all_seconds()
            megabytes = [int(count) / 1e6 for count in (sent.read_text(), sent.with_name("rx_bytes").read_text(), shutil.disk_usage(machine.state).used)]
            rows.append([round(value, 2) for value in (time.time(), executor, idle, datanode, total - executor - idle - datanode, *megabytes)])
            if sample % SAMPLES_PER_PEER_COUNT == 0:
                with contextlib.suppress(OSError):
                    peers = max(peers, peer_count(pids))
            if ended.is_set():
                break
            ended.wait(SAMPLE_SECONDS)
        disk = int(max(row[-1] for row in rows) - rows[0][-1])
        remote.send(f"{case.name}/usage/{machine.host}", {"resident-MB": peak // 1_000_000, "disk-MB": disk, "peers": peers, "rows": rows})


def words(reports):
    """The head's side: what the summary says of the peaks."""
    peaks = {label: [each[label] for each in reports] for label in ("resident-MB", "disk-MB", "peers") if reports}
    return [f"{label} median={statistics.median(values):.0f} max={max(values)}" for label, values in peaks.items()]


def phases(events):
    """The intervals of each phase, in seconds from the job's start."""
    def intervals(kind):
        return [(event["at"] - event["seconds"], event["at"]) for event in events if event["event"] == kind]

    def overlaps_checkpoint(start, end):
        return any(min(end, saved) - max(start, begun) > (end - start) / 10 for begun, saved in intervals("checkpoint"))

    rounds = intervals("round")[1:]
    return {"loading": intervals("loaded")[:1],
            "plain round": [each for each in rounds if not overlaps_checkpoint(*each)],
            "round beside a checkpoint": [each for each in rounds if overlaps_checkpoint(*each)],
            "recovery": intervals("recovery"),
            "output": intervals("pass")[-1:],
            "whole job": intervals("done")}


def interpolate(rows, moment):
    after = min(max(bisect.bisect(rows, [moment]), 1), len(rows) - 1)
    before = rows[after - 1]
    part = (moment - before[0]) / (rows[after][0] - before[0])
    return [old + part * (new - old) for old, new in zip(before, rows[after])]


def table(reports, events, started):
    """A line for each phase, with what the mean worker used in it. The machines' clocks must agree."""
    series = [each["rows"] for each in reports if len(each["rows"]) > 1]
    lines = []
    for phase, intervals in phases(events).items():
        used = [[new - old for old, new in zip(interpolate(rows, started + start), interpolate(rows, started + end))]
                for start, end in intervals for rows in series]
        if used:
            lines.append(f"  {phase}: " + " ".join(f"{label}={statistics.mean(column):.2f}" for label, column in zip(COLUMNS, zip(*used))))
    return lines
