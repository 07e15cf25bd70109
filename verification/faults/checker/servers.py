"""Other people's servers that Tessera can be told to use: ZooKeeper, HDFS and S3."""

import contextlib
import os
import signal
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor

from . import files
from .cluster import free_ports
from .commands import shell
from .network import CLIENT
from .record import wait_until


class JavaServer:
    def __init__(self, commands, directory, address, words):
        self._line = [commands.java(), "-Xmx768m", "-XX:+UseSerialGC", *map(str, words)]
        self._log = directory / "log"
        self.host, self.port = address

    def __enter__(self):
        with open(self._log, "a") as log:
            self._process = subprocess.Popen(self._line, stdout=log, stderr=log)
        if not wait_until(lambda: _listens(self.host, self.port), 90):
            raise RuntimeError(f"a server did not start: see {self._log}")
        return self

    def __exit__(self, *_):
        self._process.kill()
        self._process.wait()

    @contextlib.contextmanager
    def paused(self):
        self._process.send_signal(signal.SIGSTOP)
        yield
        self._process.send_signal(signal.SIGCONT)

    def restart(self):
        self.__exit__()
        self.__enter__()


def _listens(host, port):
    with contextlib.suppress(OSError), socket.create_connection((host, port), 1):
        return True


def zookeeper(commands, directory, host):
    """One server, from the jars in the package."""
    directory.mkdir()
    port = free_ports(1)
    settings = f"clientPort={port}\ndataDir={directory}\ntickTime=1000\nadmin.enableServer=false\n"
    (directory / "zoo.cfg").write_text(settings)
    words = ["-cp", f"{commands.package}/lib/*", "org.apache.zookeeper.server.ZooKeeperServerMain"]
    return JavaServer(commands, directory, (host, port), [*words, directory / "zoo.cfg"])


@contextlib.contextmanager
def s3(commands, directory, jars):
    """s3proxy, in memory. Processes that start later find it through their environment."""
    directory.mkdir()
    port = free_ports(1)
    endpoint = f"http://127.0.0.1:{port}"
    (directory / "settings").write_text(
        f"s3proxy.endpoint={endpoint}\ns3proxy.authorization=none\n"
        "jclouds.provider=transient\njclouds.identity=check\njclouds.credential=check\n"
    )
    (directory / "logback.xml").write_text('<configuration><root level="off"/></configuration>')
    os.environ.update(AWS_ENDPOINT_URL=endpoint, AWS_REGION="us-east-1")
    os.environ.update(AWS_EC2_METADATA_DISABLED="true")
    os.environ.update(AWS_ACCESS_KEY_ID="check", AWS_SECRET_ACCESS_KEY="check")
    words = ["-cp", f"{directory}:{jars}/*", "org.gaul.s3proxy.Main"]
    words += ["--properties", directory / "settings"]
    with JavaServer(commands, directory, ("127.0.0.1", port), words) as server:
        bucket = files.S3(endpoint, "check")
        bucket.server = server
        yield bucket


class Hdfs:
    """A NameNode beside the clients, and a DataNode on each worker's machine, by bench/hdfs."""

    NAMENODE = f"{CLIENT}:8020"
    DATANODE_PORT = 9866

    def __init__(self, cluster, jars):
        self.files = files.Hdfs(f"hdfs://{self.NAMENODE}/check")
        self._cluster = cluster
        self._directory = cluster.directory / "hdfs"
        self._jars = jars

    def __enter__(self):
        self._run(CLIENT, "namenode", self._jars, self._directory / "namenode", self.NAMENODE)
        with ThreadPoolExecutor() as pool:
            list(pool.map(self.start, self._cluster.workers))
        self._run(CLIENT, "wait", self._jars, self.NAMENODE, len(self._cluster.workers))
        return self

    def __exit__(self, *_):
        for server in self._directory.iterdir():
            self._run(CLIENT, "stop", server)

    def start(self, machine):
        folder, address = self._directory / machine.name, f"{machine.host}:{self.DATANODE_PORT}"
        self._run(machine.host, "datanode", self._jars, folder, address, self.NAMENODE)

    def silence(self, machine):
        os.kill(int((self._directory / machine.name / "pid").read_text()), signal.SIGSTOP)

    def kill(self, machine):
        self._run(CLIENT, "stop", self._directory / machine.name)

    def await_gone(self, machine):
        """A killed process keeps its sockets for a moment, and then resets whoever it accepted."""
        wait_until(lambda: not _listens(machine.host, self.DATANODE_PORT + 2), 30)

    def _run(self, host, *words):
        line = [*self._cluster.network.enter(host), self._jars / "hdfs", *words]
        shell(*line, stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL)
