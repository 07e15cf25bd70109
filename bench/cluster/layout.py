"""Which machine does what, where its files are, and how its processes start and stop."""
import os
import re
import shutil
import signal
import subprocess
import time
from pathlib import Path

KIT = Path(__file__).resolve().parent


def hosts(text):
    """Reads 'a,b[1-3]' as a, b1, b2, b3."""
    found = []
    for word in text.split(","):
        span = re.fullmatch(r"(.*)\[(\d+)-(\d+)]", word)
        found += [f"{span[1]}{n}" for n in range(int(span[2]), int(span[3]) + 1)] if span else [word]
    return found


class Machine:
    """One machine's view of its cluster. The head runs the NameNode and the client."""

    def __init__(self, options):
        self.host, self.head = options.host, options.head
        self.controllers, self.workers = hosts(options.controllers), hosts(options.workers)
        self.package, self.jars, self.state, self.results = options.package, options.jars, options.state, options.results
        self.subnet, self.seed = options.subnet, options.seed
        self.home = self.state / "kit"
        self.cluster = self.home / "cluster"
        self.tessera = self.home / "tessera/tessera"
        self.store = f"hdfs://{self.head}:8020"
        self.worker = 0  # Its pid, once it has been looked up.
        self.stores = hosts(options.stores) if options.stores else []
        roles = {"head": [self.head], "controller": self.controllers, "store": self.stores}
        self.role = next((role for role, its in roles.items() if self.host in its), "worker")
        os.environ["TESSERA_JAVA_OPTS"] = os.environ.get("TESSERA_JAVA_OPTS", "") + " -Dtessera.steps=true"
        if self.stores:
            os.environ["HADOOP_CONF_DIR"] = str(KIT / "one-copy")

    def up(self):
        """Starts this kit's Tessera with an empty disk, unless it runs. The same head's HDFS is kept."""
        store, build = f"{self.role} of {self.head}", f"{KIT} {self.role} of {self.controllers}"
        if self.remembered("build") != build:
            self.check_package()
            self.erase("worker", "controller")
            self.install()
        if self.remembered("store") != store:
            self.erase("namenode", "datanode")
        (self.state / "build").write_text(build)
        (self.state / "store").write_text(store)
        self.start_missing()

    def remembered(self, name):
        return (self.state / name).read_text() if (self.state / name).exists() else None

    def check_package(self):
        expected = (KIT / "checksums").read_text()
        names = [line.split(" ", 2)[2] for line in expected.splitlines()]
        if subprocess.run(["cksum", *names], cwd=self.package, capture_output=True, text=True).stdout != expected:
            raise SystemExit(f"{self.package} is not the build that {KIT} was packed for")
        # A cache counts only if it is newer than the jars, and a copy may have changed their order.
        for cache in self.package.glob("lib/*.aot"):
            cache.touch()

    def install(self):
        """Lays out what the machine script expects."""
        shutil.rmtree(self.home, ignore_errors=True)
        shutil.copytree(KIT / "cluster", self.cluster)
        (self.home / "tessera").symlink_to(self.package)
        (self.home / "hdfs").mkdir()
        for file in (KIT / "hdfs", KIT / "find-jdk.sh", *self.jars.glob("*.jar")):
            (self.home / "hdfs" / file.name).symlink_to(file)
        settings = self.cluster / "cluster.properties"
        settings.write_text(re.sub(r"CONTROLLER(\d)", lambda place: self.controllers[int(place[1])], settings.read_text()))

    def servers(self):
        """This machine's servers, each with its arguments for the machine script."""
        if self.role == "head":
            return {"namenode": [self.host]}
        if self.role == "controller":
            return {"controller": [str(self.controllers.index(self.host))]}
        datanode = {"datanode": [self.host, self.head]}
        if self.role == "store":
            return datanode
        return {"worker": [self.host, self.remembered("name") or self.host]} | ({} if self.stores else datanode)

    def start_missing(self):
        for server, arguments in self.servers().items():
            if not self.pids(server):
                log = self.results / f"{server}.log"
                subprocess.run([KIT / "machine", self.home, self.state, log, server, *arguments],
                               check=True, start_new_session=True)

    def pids(self, server):
        pattern = f"bin/java .*{self.state}/{server}[ /]"
        return [int(pid) for pid in subprocess.run(["pgrep", "-f", pattern], capture_output=True).stdout.split()]

    def executors(self):
        """The worker's children that are executors, also those that are still the script that starts one."""
        self.worker = self.worker if self.worker and Path(f"/proc/{self.worker}").exists() else min(self.pids("worker"), default=0)
        try:
            children = [pid for path in Path(f"/proc/{self.worker}/task").glob("*/children") for pid in path.read_text().split()]
            return [int(pid) for pid in children if b"executor" in Path(f"/proc/{pid}/cmdline").read_bytes().split(b"\0")]
        except OSError:
            return []

    def signal(self, number, *servers):
        for pid in [pid for server in servers for pid in self.pids(server)]:
            try:
                os.kill(pid, number)
            except ProcessLookupError:
                pass

    def kill(self, *servers):
        self.signal(signal.SIGKILL, *servers)
        while any(self.pids(server) for server in servers):
            time.sleep(0.05)

    def erase(self, *servers):
        self.kill(*servers)
        for server in servers:
            shutil.rmtree(self.state / server, ignore_errors=True)

    def hdfs(self, command, *arguments):
        return [self.home / "hdfs/hdfs", command, self.home / "hdfs", f"{self.head}:8020", *map(str, arguments)]

    def java(self, *arguments):
        parquet = self.package / "lib/optional/parquet-format-structures.jar"
        return [Path(os.environ["JAVA_HOME"], "bin/java"), "-cp", f"{KIT}/rig.jar:{self.package}/lib/*:{parquet}", *map(str, arguments)]
