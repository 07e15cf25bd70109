"""Workers behind links as narrow as a real cluster's, for the scripts here.

Each has its own cores, and a network namespace whose link is limited in both directions. That needs root. All of it is inside
one more namespace, so the machine's own network is not touched.
"""
import os
import sys
import time

from runs import CORES, Run, call


def enter_own_network() -> None:
    """Starts the script again in a namespace of its own, and sets up the switch there."""
    if not os.environ.get("IN_OWN_NETWORK"):
        os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], {**os.environ, "IN_OWN_NETWORK": "1"})
    call("ip", "link", "set", "lo", "up")
    call("ip", "link", "add", "name", "switch", "mtu", 9000, "up", "type", "bridge")
    call("ip", "address", "add", NarrowLinks.host + "/24", "dev", "switch")


class NarrowLinks(Run):
    host = "10.9.0.1"

    def __init__(self, label: str, threads: int, mbits: int) -> None:
        super().__init__(label, {})
        self.threads, self.mbits = threads, mbits

    def cores_of(self, worker: int) -> list[int]:
        return [CORES[(worker * self.threads + thread) % len(CORES)] for thread in range(self.threads)]

    def add(self, slot: int) -> None:
        holder = self.spawn("namespace", "unshare", "--net", "sleep", "infinity")
        while os.readlink(f"/proc/{holder.pid}/ns/net") == os.readlink("/proc/self/ns/net"):
            time.sleep(0.01)
        inside, address = ["nsenter", f"--net=/proc/{holder.pid}/ns/net"], f"10.9.0.{2 + slot}"
        limit = ["root", "tbf", "rate", f"{self.mbits}mbit", "burst", "128k", "latency", "30ms"]
        call("ip", "link", "add", "name", f"to{slot}", "mtu", 9000, "type", "veth", "peer", "name", "own", "mtu", 9000, "netns", holder.pid)
        call("ip", "link", "set", f"to{slot}", "master", "switch", "up")
        call("tc", "qdisc", "add", "dev", f"to{slot}", *limit)
        call(*inside, "ip", "address", "add", address + "/24", "dev", "own")
        call(*inside, "tc", "qdisc", "add", "dev", "own", *limit)
        for link in "own", "lo":
            call(*inside, "ip", "link", "set", link, "up")
        cores = ",".join(map(str, self.cores_of(slot)))
        self.launch(f"w{slot}", slot, [*inside, "taskset", "-c", cores], "--threads", self.threads, "--listen", address + ":0")
