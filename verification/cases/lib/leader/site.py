"""The rig of lib/rig.py, with jobs and status over HTTP, and jobs of one's own."""

import base64
import glob
import http.client
import json
import os
import random
import ssl
import subprocess
import time

from lib.leader.rig import Rig, finish, free_port, wait

ENDS = ("done", "failed", "cancelled")


class HttpJob:
    def __init__(self, site, name):
        self.site, self.name, self.after, self.seen, self.state, self.failure = site, name, 0, [], "submitted", None

    def events(self, *kinds):
        if self.state not in ENDS:
            code, body = self.site.call("GET", f"jobs/{self.name}/events?after={self.after}")
            if code == 200:
                self.after, self.state, self.failure = body["after"], body["state"], body.get("failure")
                self.seen += body["events"]
        return [each for each in self.seen if not kinds or each["event"] in kinds]

    def end(self, seconds):
        wait(lambda: self.events() is None or self.state in ENDS, seconds, 0.1)
        return self.state

    def status(self):
        return next((each for each in self.site.status()["jobs"] if each["name"] == self.name), {})


class Site(Rig):
    def __init__(self, package, scratch, memory="1g"):
        super().__init__(package, scratch, memory)
        self.package, self.addresses, self.idle = os.path.abspath(package), [], []

    def init(self, controllers, *options):
        self.addresses = self.addresses or [f"127.0.0.1:{free_port()}" for _ in range(controllers)]
        for words in (
            ["init", self.cluster, "--controllers", ",".join(self.addresses), *options],
            ["grant", self.cluster, "--role", "submit", "--output", self.root + "/client"],
        ):
            subprocess.run([self.program, "cluster", *words], check=True, capture_output=True)
        keys = self.root + "/client/credentials/"
        self.tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        self.tls.check_hostname = False
        self.tls.load_verify_locations(keys + "authority.pem")
        self.tls.load_cert_chain(keys + "certificate.pem", keys + "key.pem")
        self.tls.set_alpn_protocols(["http/1.1"])
        for i in range(controllers):
            self.start(f"c{i}")

    def call(self, method, path, body=None, seconds=6):
        """At any controller. Returns the status, which is 0 if there was no answer, and the body."""
        try:
            link = self.idle.pop(0)
        except IndexError:
            host, port = random.choice(self.addresses).split(":")
            link = http.client.HTTPSConnection(host, int(port), context=self.tls)
        try:
            link.timeout = seconds
            if link.sock:
                link.sock.settimeout(seconds)
            link.request(method, "/v1/" + path, None if body is None else json.dumps(body).encode())
            response = link.getresponse()
            answer = response.status, json.loads(response.read())
            self.idle.append(link)
            return answer
        except (OSError, http.client.HTTPException) as problem:
            link.close()
            return 0, {"message": repr(problem)}

    def insist(self, method, path, body=None, seconds=120):
        end = time.monotonic() + seconds
        while (answer := self.call(method, path, body, 15))[0] in (0, 429, 500, 503, 504) and time.monotonic() < end:
            time.sleep(0.2)
        return answer

    def status(self):
        code, body = self.call("GET", "status", seconds=3)
        return body if code == 200 else {"controllers": [], "workers": [], "jobs": [], "saved": []}

    def leader(self):
        return wait(lambda: next(("c" + each["id"][-1] for each in self.status()["controllers"] if each["leader"]), None), 60, 0.2)

    def submit(self, name, code, *words, **members):
        request = {"code": code, "arguments": list(map(str, words)), "submission": random.getrandbits(62), **members}
        status, body = self.insist("PUT", "jobs/" + name, request)
        job = HttpJob(self, name)
        if status != 200:
            job.state, job.failure = "failed", body
        return job

    def complete(self, *words, **members):
        job = self.submit(*words, **members)
        require(job.end(100) == "done", f"{job.name} is {job.state}: {job.failure}")
        return job

    def jar(self, **sources):
        """Compiles classes, given by name, and returns the jar in Base64."""
        tools, classes = os.environ["JAVA_HOME"] + "/bin/", self.root + "/classes"
        os.makedirs(classes, exist_ok=True)
        for name, text in sources.items():
            with open(f"{classes}/{name}.java", "w") as file:
                file.write(text)
        subprocess.run([tools + "javac", "-cp", self.package + "/lib/*", *glob.glob(classes + "/*.java")], check=True)
        subprocess.run([tools + "jar", "--create", "--file", classes + ".jar", "-C", classes, "."], check=True)
        return base64.b64encode(open(classes + ".jar", "rb").read()).decode()


def require(held, what):
    if not held:
        finish(2, f"could not set the case up: {what}")
    return held


def lines_of(directory):
    return sorted(line.rstrip("\n") for part in glob.glob(directory + "/part-*") for line in open(part))
