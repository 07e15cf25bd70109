"""Published tables, backups and the HTTP API, under faults that strike as each is acknowledged."""

import json
import random
import shutil
import time

from ..cluster import Cluster
from ..commands import shell
from ..counters import KEYS, Counters
from ..faults import Faults, both_ways, hold, paths_between
from ..publishing import TABLE, Editions
from ..record import now, wait_until
from .acknowledged import Frontier

# The documents allow 10 s before a repair begins.
SECONDS_TO_REPAIR = 60
SECONDS_TO_NOTICE = 15
BAD_INPUT = 2


def _editions(cluster):
    jar = cluster.commands.own_jar(cluster.directory)
    return Editions(cluster.commands, cluster.recorder, cluster.logs, jar)


def _tables(commands):
    listed = commands.run("table", "list", "--json").stdout or '{"tables": []}'
    return {table["name"]: table for table in json.loads(listed)["tables"]}


def _blackout(cluster, faults, erased=()):
    with faults.power_loss(cluster.machines):
        for machine in erased:
            faults.damage(machine, "empty")
    cluster.expect_everyone()


def _succeeds(cluster, promise, *words):
    result = cluster.commands.run(*words)
    cluster.recorder.claim(promise, not result.returncode, f"{words}: {result.stderr[-300:]}")


def published_tables(setting):
    """No job runs between the faults, so the table has only its repairs to rely on."""
    with setting.cluster(workers=5, isolated=True) as cluster:
        cluster.expect_everyone()
        draw, faults, claim = random.Random(setting.seed), Faults(cluster), cluster.recorder.claim
        editions = _editions(cluster)

        def expect_readable(when):
            claim("published-is-saved", editions.export(), f"the table is whole {when}")

        def expect_repaired():
            def copies():
                return _tables(cluster.commands).get(TABLE, {}).get("copies")

            time.sleep(SECONDS_TO_NOTICE)
            repaired = wait_until(lambda: copies() == 3, SECONDS_TO_REPAIR, interval=1)
            claim("published-is-saved", repaired, f"it has three copies again: {copies()}")

        editions.publish()
        for machine in cluster.machines:
            machine.pause()
            machine.keep_copy()
            machine.wake()
        for _ in range(2):
            editions.publish()
            _blackout(cluster, faults, draw.sample(cluster.workers, 2))
            expect_readable("after a power loss and two erased disks")
            expect_repaired()
        # Neighbours in turn, so that every disk is damaged and no first copy remains.
        for first, damage in enumerate(("rotten", "old", "corrupt", "empty")):
            hold(faults.kill(cluster.workers[first : first + 2], draw, damage), 0)
            cluster.expect_everyone()
            expect_readable(f"with two {damage} disks")
            expect_repaired()
        drained, *lost = draw.sample(cluster.workers, 3)
        _succeeds(cluster, "drain", "drain", drained.name, "--timeout", 90)
        _blackout(cluster, faults, [drained, *lost])
        expect_readable("without a drained worker and two others")
        expect_repaired()
        _read_from_deposed_leader(cluster, faults, editions, draw)
        expect_readable("at the end")
        _succeeds(cluster, "check", "table", "drop", TABLE)
        _blackout(cluster, faults)
        status = cluster.commands.run("table", "get", TABLE, 1).returncode
        claim("latest-version", status == BAD_INPUT, f"a dropped table stays dropped: {status}")


def _read_from_deposed_leader(cluster, faults, editions, draw):
    """It sleeps through a publication, and wakes where only clients can reach it."""
    cluster.find_leader()
    old, api = cluster.leader, cluster.commands.api()
    address = cluster.addresses[cluster.controllers.index(old)]
    editions.read_by_http(api, draw, address)
    with faults.cut("isolation", [old], both_ways(paths_between([old], cluster.machines))):
        with faults.pause([old]):
            editions.publish()
        for _ in range(3):
            editions.read_by_http(api, draw, address)
    cluster.expect_everyone()


def backups(setting):
    """To a second cluster of another size, which then loses power, two disks and the backups."""
    job, table = (setting.directory / name for name in ("job-backup", "table-backup"))
    (second := setting.directory / "second").mkdir()
    draw, claim = random.Random(setting.seed), setting.recorder.claim
    # The first cluster is on loopback, which is down in a new network namespace.
    shell("ip", "link", "set", "lo", "up")
    with setting.cluster(workers=3) as cluster:
        cluster.expect_everyone()
        counters, editions = Counters(cluster.commands, cluster.recorder), _editions(cluster)
        counters.add()
        editions.publish()
        _succeeds(cluster, "backup-exact", "backup", "counters", "--to", job)
        table_backed_up = now()
        _succeeds(cluster, "backup-exact", "backup", TABLE, "--to", table)
        counters.add()
        for name, backup in (("counters", job), (TABLE, table)):
            status = cluster.commands.run("restore", name, "--from", backup).returncode
            claim("restore-refused", status == BAD_INPUT, f"{name} is not replaced: {status}")
        counters.expect_right("restore-refused", "after a refused restore")
    with Cluster(setting.package, second, setting.recorder, workers=5, isolated=True) as cluster:
        cluster.expect_everyone()
        commands, faults = cluster.commands, Faults(cluster)
        for backup in (job, table):
            _expect_damage_refused(cluster, backup, draw)
        for name, backup in ((TABLE, table), ("counters", job)):
            _succeeds(cluster, "backup-exact", "restore", name, "--from", backup)
            shutil.rmtree(backup)
        _blackout(cluster, faults, draw.sample(cluster.workers, 2))
        exported = _editions(cluster).export(start=table_backed_up, by="backup")
        claim("backup-exact", exported, "the restored table can be read")
        values = [commands.get(key, 60) for key in KEYS]
        claim("backup-exact", values == [2 * key for key in KEYS], f"it has two of three: {values}")
        for times in (1, 2, 3):
            for key in KEYS:
                commands.update(key, key, f"{times}-{key}", 60)
        values = [commands.get(key, 60) for key in KEYS]
        claim("backup-exact", values == [3 * key for key in KEYS], f"each id counts once: {values}")


def _expect_damage_refused(cluster, backup, draw):
    def flip(path):
        content = bytearray(path.read_bytes())
        content[draw.randrange(len(content))] ^= 1
        path.write_bytes(content)

    def cut_short(path):
        path.write_bytes(path.read_bytes()[:-1])

    copy, commands = backup.with_name("damaged"), cluster.commands
    for damage in (flip, cut_short, lambda path: path.unlink()):
        for of_manifest in (True, False):
            shutil.copytree(backup, copy)
            paths = sorted(path for path in copy.rglob("*") if path.is_file())
            path = draw.choice([p for p in paths if (p.name == "_MANIFEST") == of_manifest])
            damage(path)
            result = commands.run("restore", "damaged", "--from", copy)
            refused = result.returncode == BAD_INPUT and path.name in result.stderr
            refused &= not commands.job("damaged") and "damaged" not in _tables(commands)
            what = f"{path.name} is named, and nothing appears: {result.returncode}, {result.stderr}"
            cluster.recorder.claim("restore-refused", refused, what)
            shutil.rmtree(copy)


def http_roles(setting):
    """Every role makes every kind of request at every controller, and is then revoked."""
    with setting.cluster(workers=3) as cluster:
        cluster.expect_everyone()
        claim, admin = cluster.recorder.claim, cluster.commands
        counters, editions = Counters(admin, cluster.recorder), _editions(cluster)
        editions.publish()
        for rank, role in enumerate(("read", "update", "submit")):
            client = admin.grant(role, cluster.directory / role)
            api, backup = client.api(), setting.directory / f"backup-{role}"
            update = {"updates": [{"key": 100 + rank, "value": 1, "id": role}]}
            job = {"code": "counters", "submission": rank + 1}
            for address in api.addresses:
                for least, *request in (
                    (0, "GET", "status"),
                    (0, "GET", "jobs/counters/events?after=0"),
                    (0, "GET", f"tables/{TABLE}/keys/1"),
                    (0, "GET", "jobs/counters/tables/counts/keys/1"),
                    (1, "POST", "jobs/counters/tables/counts/updates", update),
                    (2, "GET", "jobs/counters/submission"),
                    (2, "PUT", f"jobs/{role}", job),
                    (2, "POST", "jobs/counters/resume"),
                    *([(2, "POST", "jobs/counters/cancel")] if rank < 2 else []),
                    *([(2, "DELETE", f"tables/{TABLE}")] if rank < 2 else []),
                ):
                    status, answer = api.call(*request, seconds=60, address=address)
                    held = status == (200 if rank >= least else 403)
                    claim("roles", held, f"{role} asks {address} for {request}: {status} {answer}")
            for words in (
                ("backup", "counters", "--to", backup),
                ("restore", f"copy-{role}", "--from", backup if rank == 2 else _backup(cluster)),
                ("table", "drop", TABLE) if rank < 2 else ("cancel", role),
            ):
                result = client.run(*words)
                held = result.returncode == (rank < 2)
                claim("roles", held, f"{role} asks for {words}: {result.stderr[-200:]}")
            words = ("cluster", "revoke", admin.cluster, client.cluster)
            shell(*admin.line(*words), capture_output=True)
            for address in api.addresses:
                status, _ = api.call("GET", f"tables/{TABLE}/keys/1", seconds=30, address=address)
                claim("revoked", status in (None, 401), f"{address} refuses {role}: {status}")
            counted = admin.get(100 + rank, 30)
            claim("roles", counted == min(rank, 1), f"the update by {role} counts {counted} times")
        names = {job["name"] for job in admin.status(30)["jobs"]}
        refused = names & {"read", "update", "copy-read", "copy-update"}
        claim("roles", "submit" in names and not refused, f"only submit started jobs: {names}")
        counters.expect_working("roles", "after the refused requests")
        editions.export()


def _backup(cluster):
    location = cluster.directory / f"backup-{time.monotonic_ns()}"
    _succeeds(cluster, "check", "backup", "counters", "--to", location)
    return location


def ordered_frontier(setting):
    """The nightly pipeline: a frontier hands out URLs by ranks that are published meanwhile."""
    with setting.cluster(workers=5, isolated=True) as cluster:
        cluster.expect_everyone()
        draw, faults, files = random.Random(setting.seed), Faults(cluster), setting.files()
        frontier = Frontier(cluster, "--order-by", "ranks")
        urls = [f"http://host/{page}" for page in range(12)]
        for url in urls:
            frontier.discover(url)
        strikes = [
            lambda: hold(faults.power_loss(cluster.machines), 0),
            lambda: hold(faults.power_loss([cluster.leader]), 0),
            lambda: hold(faults.kill(draw.sample(cluster.workers, 2), draw, "empty"), 0),
        ]
        for night, strike in enumerate(strikes):
            # A URL gets more rank the earlier it is in this order.
            draw.shuffle(urls)
            links = "".join(f"source {url}\n" * (len(urls) - i) for i, url in enumerate(urls))
            files.write(f"night-{night}/links", links.encode())
            words = ("--input", files.location(f"night-{night}"), "--ids", "text")
            _succeeds(cluster, "tolerated", "run", "pagerank", *words, "--publish", "ranks")
            strike()
            cluster.expect_everyone()
            leased = [frontier.fetch() for _ in range(4)]
            due, urls = urls[:4], urls[4:]
            cluster.recorder.claim("frontier-order", leased == due, f"{due} come first: {leased}")
        frontier.close()
