"""A Hadoop on ports 19000 to 19060, from the HDFS_JARS of "bench/hdfs fetch", and a cluster on it."""

import atexit
import os
import signal
import subprocess
from pathlib import Path

from .ops import JDK, WORK, cannot, tessera

SCRIPT = Path(__file__).resolve().parents[4] / "bench/hdfs"
JARS = os.environ.get("HDFS_JARS") or cannot('set HDFS_JARS to a directory made by "bench/hdfs fetch"')
NAMENODE, MANAGER = "127.0.0.1:19000", "127.0.0.1:19020"
LASTING, OLD, NEW = "127.0.0.2", "127.0.0.3", "127.0.0.4"


@atexit.register
def end_hadoop():
    """Everything that this case has started works below its directory."""
    for _ in range(2):
        for process in Path("/proc").glob("[0-9]*"):
            try:
                if os.readlink(process / "cwd").startswith(str(WORK)) and int(process.name) != os.getpid():
                    os.kill(int(process.name), signal.SIGKILL)
            except OSError:
                pass


def hadoop(role, *words):
    subprocess.run([SCRIPT, role, JARS, *words]).returncode and cannot(role + " did not start")


def machine(host, port, megabytes, *settings):
    hadoop("nodemanager", host, "%s:%d" % (host, port), MANAGER, "fs.defaultFS=hdfs://" + NAMENODE, "dfs.replication=1",
           "yarn.nodemanager.resource.memory-mb=%d" % megabytes, "yarn.nodemanager.vmem-check-enabled=false", *settings)


def ask(*words, **how):
    return tessera(*words, "--cluster", "cluster", **how)


def workers_on(host):
    return sum(line.startswith(host + "-") for line in ask("status", quiet=True, check=False).stdout.splitlines())


def start_hadoop(*settings):
    """Without NodeManagers. The settings are the ResourceManager's."""
    Path("excluded").write_text("")
    hadoop("namenode", "nn", NAMENODE, "dfs.replication=1")
    hadoop("datanode", "dn", "127.0.0.1:19010", NAMENODE)
    hadoop("resourcemanager", "rm", MANAGER, "yarn.resourcemanager.nodes.exclude-path=%s/excluded" % WORK,
           "yarn.scheduler.capacity.maximum-am-resource-percent=1", *settings)
    os.environ["HADOOP_CONF_DIR"] = "%s/%s/conf" % (WORK, LASTING)


def decommission(host, seconds):
    Path("excluded").write_text(host + "\n")
    admin = [JDK / "bin/java", "-cp", "rm/conf:%s/*" % JARS, "org.apache.hadoop.yarn.client.cli.RMAdminCLI", "-refreshNodes", "-g", str(seconds), "-server"]
    subprocess.run(admin, timeout=60).returncode and cannot("no decommissioning")
