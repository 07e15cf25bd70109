"""Roles, revocation, expiry and renewal, as docs/security.md describes them."""

import json
import random
import shutil
import subprocess
import time

from .. import local, ports
from ..commands import Commands
from ..counters import Counters
from ..faults import Faults, hold
from ..record import wait_until

ROLES = ("read", "update", "submit")
SECONDS_TO_TAKE_UP = 30


def _on_cluster(commands, verb, *words, directory=None):
    line = commands.line("cluster", verb, directory or commands.cluster, *words)
    return subprocess.run(line, capture_output=True, text=True)


def _grant(cluster, role, name, *options):
    return cluster.commands.grant(role, cluster.directory / name, *options)


def roles(setting):
    with setting.cluster(workers=4) as cluster:
        cluster.expect_everyone()
        claim, admin = cluster.recorder.claim, cluster.commands
        counters = Counters(admin, cluster.recorder)
        _grant(cluster, "read", "bystander")
        for rank, role in enumerate(ROLES):
            client = _grant(cluster, role, role)
            ledger = ("ledger", "--rounds", 1, "--senders", 1, "--updates", 1, "--keys", 1)
            ledger += ("--name", role, "--output", setting.files().location(role))
            for least, *words in (
                (0, "status"),
                (0, "logs", "counters"),
                (0, "table", "get", "counters", "counts", 1),
                (1, "table", "update", "counters", "counts", 100 + rank, 1),
                (2, "run", *ledger),
                (3, "drain", "worker-0"),
                *([(2, "cancel", "counters")] if rank < 2 else []),
            ):
                result = client.run(*words)
                held = result.returncode == (0 if rank >= least else 1)
                claim("roles", held, f"{role} asks for {words[:2]}: {result.stderr[-200:]}")
            for words in (("revoke", "bystander"), ("renew",)):
                status = _on_cluster(admin, *words, directory=client.cluster).returncode
                claim("roles", status != 0, f"{role} may not {words[0]}")
            claim("roles", client.run("status", "--token").returncode, f"{role} gets no token")
            counted = admin.get(100 + rank, 30)
            claim("roles", counted == min(rank, 1), f"the update by {role} counts {counted} times")
            files = {path.name for path in client.cluster.rglob("*")}
            claim("roles", not files & {"authority", "secret.pem"}, f"{role} gets only {files}")
        _expect_kept_from_nodes(cluster, client)
        counters.expect_working("roles", "after the refused requests")
        excluded = [worker["id"] for worker in admin.status()["workers"] if worker.get("excluded")]
        claim("roles", not excluded, f"no worker was drained: {excluded}")


def _expect_kept_from_nodes(cluster, client):
    """Only a controller's main port may complete a handshake with a client."""
    main = {int(address.split(":")[1]) for address in cluster.addresses}
    admitted = {
        port
        for machine in cluster.machines
        for pid in [machine.process.pid, *machine.children()]
        for _, port in ports.listening(pid)
        if ports.admits((machine.host, port), client.cluster / "credentials", expected=port in main)
    }
    cluster.recorder.claim("roles", admitted == main, f"a client gets into {admitted}, of {main}")


def revocation(setting):
    """Each fault strikes the moment that "cluster revoke" returns."""
    with setting.cluster(workers=3, isolated=True) as cluster:
        cluster.expect_everyone()
        claim, admin = cluster.recorder.claim, cluster.commands
        draw, faults = random.Random(setting.seed), Faults(cluster)
        counters = Counters(admin, cluster.recorder)
        for machine in cluster.controllers:
            machine.pause()
            machine.keep_copy()
            machine.wake()

        def old_leader():
            hold(faults.kill([cluster.leader], draw, "old"), 0)

        def blackout():
            with faults.power_loss(cluster.machines):
                faults.damage(cluster.leader, "empty")

        def paused_leader():
            hold(faults.pause([cluster.leader]), 6)

        revoked = []
        for key, fault in enumerate((lambda: None, old_leader, blackout, paused_leader), 100):
            client = _grant(cluster, "update", f"client-{key}")
            claim("check", client.update(key, 1, f"first-{key}", 60) == 0, "it works at first")
            events = cluster.logs / f"attached-{key}.events"
            namesake = _grant(cluster, "submit", f"attached-{key}", "--name", f"client-{key}")
            words = ("resume", "counters", "--events", events)
            attached = namesake.start(cluster.logs / "attached.log", *words)
            following = wait_until(lambda: events.exists() and events.read_text(), 60)
            claim("check", following, "a command is attached")
            result = _on_cluster(admin, "revoke", f"client-{key}")
            fault()
            claim("revoked", result.returncode == 0, f"revoke succeeds: {result.stderr}")
            cluster.expect_everyone()
            revoked.append((key, client))
            for each_key, each in revoked:
                status, value = each.update(each_key, 1, None, 5), admin.get(each_key, 60)
                claim("revoked", status != 0 and value == 1, f"it is refused: {status}, {value}")
            ended = wait_until(lambda: attached.poll() is not None, 90)
            claim("revoked", ended, "a command that was attached with that name ends")
            attached.kill()
        brief = _grant(cluster, "read", "brief", "--valid-for", "15s")
        claim("check", brief.get(1, 10) is not None, "it works until it expires")
        time.sleep(16)
        claim("revoked", brief.get(1, 5) is None, "expired credentials are refused")
        counters.expect_working("revoked", "for others")


def renewal(setting):
    """Nodes get new credentials under load. The old ones are revoked, or left to expire."""
    with setting.cluster(workers=4) as cluster:
        claim, admin = cluster.recorder.claim, cluster.commands
        draw, faults = random.Random(setting.seed), Faults(cluster)

        def renew(*options):
            """Returns the old serial, and commands that still use it."""
            old = cluster.directory / f"old-{faults.count}-{time.monotonic_ns()}"
            shutil.copytree(admin.cluster, old)
            before = json.dumps(admin.status(30)["workers"][0]["credentials"])
            serial = _on_cluster(admin, "renew", *options).stdout.strip()

            def taken_up():
                status = admin.status()
                nodes = status["controllers"] + status["workers"]
                new = [node for node in nodes if serial in json.dumps(node["credentials"])]
                return len(new) == len(cluster.machines)

            held = serial and serial not in before and wait_until(taken_up, SECONDS_TO_TAKE_UP, 0.5)
            claim("renewal", held, f"every node takes up {serial} without a restart")
            return json.loads(before)["serial"], Commands(admin.package, old)

        def revoke_old():
            serial, old = renew()
            result = _on_cluster(admin, "revoke", serial)
            claim("renewal", result.returncode == 0, f"{serial} is revoked: {result.stderr}")
            cluster.expect_everyone()
            claim("revoked", not old.status()["workers"], "the nodes' old credentials are refused")

        def revoke_old_and_kill_leader():
            revoke_old()
            hold(faults.kill([cluster.leader], draw), 0)

        def outlast_old():
            renew("--valid-for", "40s")
            renew()
            time.sleep(40)

        steps = [revoke_old, outlast_old, revoke_old_and_kill_leader]
        local.play(cluster, setting.seed, steps, ("--partitions", 12))
