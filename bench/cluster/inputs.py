"""Generates an input on all workers. A part that fails or lags falls to the next worker, then to the head."""
import subprocess
import threading
import time


def needed(table):
    """One case for each input that has to be generated, in the same order on every machine."""
    return {case.data: case for case in table if case.generator()}.values()


def command(machine, case, part):
    return [machine.tessera, "generate", *case.generator(), "--output", case.input,
            "--part", f"{part}/{len(machine.workers)}"]


def write_share(machine, remote, case):
    """A worker's side."""
    own = machine.workers.index(machine.host)
    remote.wait(f"{case.data}/decided")
    if remote.ask("has", f"{case.data}/whole"):
        return
    for attempt, part in enumerate((own, (own - 1) % len(machine.workers))):
        if attempt:
            remote.wait(f"{case.data}/over/0/{part}")
            if remote.ask("has", f"{case.data}/made/{part}"):
                return
        writer = subprocess.Popen(command(machine, case, part))
        over = f"{case.data}/over/{attempt}/{part}"
        threading.Thread(target=lambda writer=writer, over=over: (remote.wait(over), writer.kill()), daemon=True).start()
        if writer.wait() == 0:
            remote.reach(f"{case.data}/made/{part}")
        remote.reach(over)


def oversee(machine, points, case, absent):
    """The head's side. The parts of absent workers are passed on at once. Returns how many were made again."""
    if subprocess.run(machine.hdfs("dfs", "-test", "-e", f"{case.input}/_SUCCESS")).returncode == 0:
        points.reach(f"{case.data}/whole")
        points.reach(f"{case.data}/decided")
        return None
    points.reach(f"{case.data}/decided")
    parts, started = range(len(machine.workers)), time.monotonic()

    def missing():
        return [part for part in parts if not points.reached(f"{case.data}/made/{part}")]

    def end(attempt, some):
        for part in some:
            points.reach(f"{case.data}/over/{attempt}/{part}")

    def wait(attempt, seconds):
        points.wait_for_all([f"{case.data}/over/{attempt}/{part}" for part in missing()], seconds)
        end(attempt, parts)

    end(0, [machine.workers.index(host) for host in absent])
    while sum(points.reached(f"{case.data}/over/0/{part}") for part in parts) < len(parts) / 2:
        time.sleep(0.2)
    usual = time.monotonic() - started
    wait(0, usual + 10)
    again = len(missing())
    wait(1, usual + 10)
    for part in missing():
        subprocess.run(command(machine, case, part), check=True)
    subprocess.run(machine.hdfs("dfs", "-touchz", f"{case.input}/_SUCCESS"), check=True)
    return again
