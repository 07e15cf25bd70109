"""Importing this, before any other library, moves the case into a network namespace of its own. That takes root."""

import os
import subprocess
import sys

if not os.environ.get("OWN_NETWORK"):
    if subprocess.run(["unshare", "--net", "true"]).returncode:
        print("could not set the case up: it needs a network namespace")
        sys.exit(2)
    os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], dict(os.environ, OWN_NETWORK="1"))


def shell(script):
    subprocess.run(["sh", "-ec", script], check=True)


shell("ip link set lo up")


def limit(rate):
    """All traffic between the nodes shares this rate."""
    shell(f"ip link set lo mtu 1500; tc qdisc add dev lo root tbf rate {rate} burst 64kb latency 20ms")


def in_group(group):
    """The prefix for a node that is to be cut off."""
    return ["setpriv", "--regid", str(group), "--keep-groups"]


def cut_off(group):
    shell(f"nft add table inet cut; nft 'add chain inet cut out {{ type filter hook output priority 0; }}';nft add rule inet cut out meta skgid {group} drop")


def heal():
    shell("nft flush ruleset")
