"""Tessera's command line, aimed at one cluster."""

import json
import os
import re
import subprocess
from pathlib import Path

from .http_api import Api

JOBS = Path(__file__).parent.parent / "jobs"
CLIENTS = JOBS.with_name("clients")


def shell(*words, **options):
    return subprocess.run([str(word) for word in words], check=True, **options)


class Commands:
    def __init__(self, package, cluster):
        self.package = Path(package)
        self.cluster = Path(cluster)

    def line(self, *words):
        return [str(word) for word in (self.package / "tessera", *words)]

    def run(self, *words):
        line = self.line(*words, "--cluster", self.cluster)
        return subprocess.run(line, capture_output=True, text=True, stdin=subprocess.DEVNULL)

    def start(self, log, *words):
        with open(log, "a") as output:
            line = self.line(*words, "--cluster", self.cluster)
            return subprocess.Popen(line, stdin=subprocess.DEVNULL, stdout=output, stderr=output)

    def init(self, controllers, directory=None, options=()):
        words = ("cluster", "init", directory or self.cluster, *options)
        shell(*self.line(*words, "--controllers", ",".join(controllers)), capture_output=True)

    def grant(self, role, directory, *options):
        """Returns the commands of a new client with that role."""
        words = ("cluster", "grant", self.cluster, "--role", role, "--output", directory)
        shell(*self.line(*words, *options), capture_output=True)
        return Commands(self.package, directory)

    def api(self):
        """An HTTP client. The first address on each controller's line is its main port."""
        text = (self.cluster / "cluster.properties").read_text().replace("\\", "")
        return Api(self.cluster, re.findall(r"^controller\S*?\s*=\s*([\w.-]+:\d+)", text, re.M))

    def status(self, seconds=5):
        result = self.run("status", "--json", "--timeout", seconds)
        if result.returncode:
            return {"controllers": [], "workers": [], "jobs": []}
        return json.loads(result.stdout)

    def accept_records(self, seconds=60):
        """Ends the wait for an operator, if there is one. Returns whether a leader is then at work."""
        return self.run("accept-records", "--timeout", seconds).returncode == 0

    def job(self, name):
        return next((job for job in self.status()["jobs"] if job["name"] == name), {})

    def get(self, key, seconds):
        """The counter's value, or None if there was no answer."""
        result = self.run("table", "get", "counters", "counts", key, "--timeout", seconds)
        return None if result.returncode else int(result.stdout.replace("absent", "0"))

    def update(self, key, value, name, seconds):
        """Returns the exit status. With no name, the update has no id of its own."""
        words = ("table", "update", "counters", "counts", key, value)
        words += ("--id", name) if name else ()
        return self.run(*words, "--timeout", seconds).returncode

    def java(self):
        """The JDK that Tessera itself would pick."""
        script = f'source "{self.package}/lib/find-jdk.sh" && echo "$JAVA_HOME"'
        home = shell("bash", "-c", script, capture_output=True, text=True).stdout.strip()
        return os.path.join(home, "bin", "java")

    def own_jar(self, directory, jobs="*"):
        """Compiles the check's own jobs into a jar in that directory."""
        tools, classes, jar = Path(self.java()).parent, directory / "classes", directory / "own.jar"
        shell(tools / "javac", "-cp", f"{self.package}/lib/*", "-d", classes, *JOBS.glob(f"{jobs}.java"))
        shell(tools / "jar", "--create", "--file", jar, "-C", classes, ".")
        return jar

    def start_client(self, source, logs, *arguments):
        """Runs a Java source file on the package's libraries, with pipes to and from it."""
        line = [self.java(), "-Xmx512m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1"]
        line += ["--enable-native-access=ALL-UNNAMED", "-cp", f"{self.package}/lib/*"]
        with open(logs / "clients.log", "a") as log:
            return subprocess.Popen(
                map(str, [*line, source, *arguments]),
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                stderr=log,
                text=True,
            )


def make_frontier_credentials(directory):
    """One self-signed certificate, for the frontier and its crawlers alike."""
    directory.mkdir(parents=True)
    shell(
        *"openssl req -x509 -newkey rsa:2048 -nodes -days 30 -subj /CN=frontier".split(),
        *("-addext", "subjectAltName=DNS:frontier"),
        *("-keyout", directory / "key.pem", "-out", directory / "certificate.pem"),
        capture_output=True,
    )


def frontier_options(credentials):
    certificate, key = credentials / "certificate.pem", credentials / "key.pem"
    return ["--tls-certificate", certificate, "--tls-key", key, "--tls-clients", certificate]
