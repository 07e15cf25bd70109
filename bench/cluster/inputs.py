"""Generates an input on all workers. Each writes adjacent parts, and then some that slower workers have not begun."""
import subprocess
import time

PARTS_EACH = 8


def needed(table):
    """One case for each input that has to be generated, in the same order on every machine."""
    return {case.data: case for case in table if case.generator()}.values()


def parts_each(machine, case):
    """A small input would gain less from more parts than starting their generators costs."""
    large = case.size.endswith("M") and int(case.size[:-1]) >= 300 * len(machine.workers)
    return PARTS_EACH if large else 1


def command(machine, case, part):
    each = parts_each(machine, case)
    if machine.stores:
        # A writer keeps to few DataNodes. With adjacent parts, those alone would serve a lost worker's share again.
        part = part % each * len(machine.workers) + part // each
    if case.workload == "products":
        return machine.java("-Xmx1g", "WriteProducts", *case.generator(), case.input, part, each * len(machine.workers))
    # URL files hold fewer lines, so that they are about as large as the compressed files of numbers.
    files = ["--files", str((128 if case.workload == "sites" and each > 1 else 32) // each)] if case.ids == "text" else []
    return [machine.tessera, "generate", *case.generator(), *files, "--output", case.input,
            "--part", f"{part}/{each * len(machine.workers)}"]


def write_share(machine, remote, case):
    """A worker's side."""
    def write(part):
        if not remote.ask("claim", f"{case.data}/begun/{part}"):
            return False
        if subprocess.run(command(machine, case, part)).returncode == 0:
            remote.reach(f"{case.data}/made/{part}")
        remote.reach(f"{case.data}/over/{part}")
        return True

    remote.wait(f"{case.data}/decided")
    if remote.ask("has", f"{case.data}/whole"):
        return
    each, own, workers = parts_each(machine, case), machine.workers.index(machine.host), len(machine.workers)
    for part in range(own * each, (own + 1) * each):
        write(part)
    for place in reversed(range(1, each)):
        for step in range(1, workers):
            # Only one, if a part's first copy is on its writer's disk.
            if write((own + step) % workers * each + place) and not machine.stores:
                return


def oversee(machine, points, case, absent):
    """The head's side. It writes the parts of workers that are absent or have failed, and returns how many."""
    if subprocess.run(machine.hdfs("dfs", "-test", "-e", f"{case.input}/_SUCCESS")).returncode == 0:
        points.reach(f"{case.data}/whole")
        points.reach(f"{case.data}/decided")
        return None
    points.reach(f"{case.data}/decided")
    each = parts_each(machine, case)
    parts = range(each * len(machine.workers))
    for part in parts:
        if machine.workers[part // each] in absent and points.claim(f"{case.data}/begun/{part}"):
            continue
        while not points.reached(f"{case.data}/over/{part}"):
            time.sleep(0.2)
    missing = [part for part in parts if not points.reached(f"{case.data}/made/{part}")]
    for part in missing:
        subprocess.run(command(machine, case, part), check=True)
    subprocess.run(machine.hdfs("dfs", "-touchz", f"{case.input}/_SUCCESS"), check=True)
    return len(missing)
