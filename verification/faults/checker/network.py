"""A network namespace for each machine, on one bridge. Run it inside a namespace of its own."""

import subprocess
import threading
from collections import Counter

from .commands import shell

CLIENT = "10.9.0.1"
NOBODY = "02:00:00:00:ff:ff"


def _hardware_address(host):
    return f"02:00:00:00:00:{int(host.split('.')[-1]):02x}"


class Network:
    def __init__(self):
        self._enter = {CLIENT: []}
        self._cuts = Counter()
        self._lock = threading.Lock()
        self._ip(
            CLIENT,
            "link set lo up",
            f"link add eth0 address {_hardware_address(CLIENT)} type bridge",
            f"address add {CLIENT}/24 dev eth0",
            "link set eth0 up",
        )

    def add_host(self):
        number = len(self._enter) + 1
        host = f"10.9.0.{number}"
        holder = subprocess.Popen(
            ["unshare", "--net", "sh", "-c", "echo; exec sleep infinity"], stdout=subprocess.PIPE
        )
        holder.stdout.readline()
        self._enter[host] = ["nsenter", f"--net=/proc/{holder.pid}/ns/net"]
        peer = f"eth0 address {_hardware_address(host)} netns {holder.pid}"
        self._ip(
            CLIENT,
            f"link add port{number} type veth peer name {peer}",
            f"link set port{number} master eth0 up",
        )
        self._ip(host, "link set lo up", f"address add {host}/24 dev eth0", "link set eth0 up")
        return host

    def connect_all(self):
        """The kernel learns only about a thousand neighbours, over all namespaces."""
        self._change([(a, b) for a in self._enter for b in self._enter if a != b], 0)

    def enter(self, host):
        """The words that make a command run on this host."""
        return self._enter[host]

    def cut(self, paths):
        """Silently loses what each (sender, receiver) sends, by addressing it to nobody."""
        self._change(paths, +1)

    def mend(self, paths):
        self._change(paths, -1)

    def throttle(self, host, rate):
        """Limits what the host sends and what it receives, such as to "20mbit". None lifts it."""
        for place, device in ((host, "eth0"), (CLIENT, f"port{host.split('.')[-1]}")):
            limit = ["tbf", "rate", rate, "burst", "32kb", "latency", "300ms"] if rate else []
            verb = "add" if rate else "del"
            shell(*self._enter[place], "tc", "qdisc", verb, "dev", device, "root", *limit)

    def reset(self, host, peer):
        """Aborts the connections that the host has with the peer."""
        shell(*self._enter[host], "ss", "--kill", "--tcp", "dst", peer, capture_output=True)

    def _change(self, paths, step):
        with self._lock:
            changes = {}
            for sender, receiver in paths:
                self._cuts[sender, receiver] += step
                address = NOBODY if self._cuts[sender, receiver] else _hardware_address(receiver)
                change = f"neighbour replace {receiver} lladdr {address} nud permanent dev eth0"
                changes.setdefault(sender, []).append(change)
            for sender, lines in changes.items():
                self._ip(sender, *lines)

    def _ip(self, host, *lines):
        shell(*self._enter[host], "ip", "-batch", "-", input="\n".join(lines), text=True)
