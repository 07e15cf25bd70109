"""For cases about saved data: counters, small tables and graphs, lost disks and notice."""

import http.client
import json
import os
import shutil
import signal
import ssl

from lib.scenarios import ask, await_workers, init, kill, must, nodes, require, status, tessera, up


def start_cluster(controllers, workers, *options):
    init(controllers, *options)
    up(*(f"c{n}" for n in range(controllers)), *(f"w{n}" for n in range(workers)))
    await_workers(workers)
    require(lambda: len(status()["controllers"]) == controllers, 60, "the controllers")


def make_store():
    os.mkdir("store")
    return os.path.abspath("store")


def send(number, *names):
    """To a node and its children."""
    for name in names:
        os.killpg(nodes[name].pid, number)


def lose(*names):
    """The machines stop, and their disks are gone."""
    kill(*(name for name in names if name in nodes))
    for name in names:
        shutil.rmtree(name)


def give_notice(*names):
    for name in names:
        nodes[name].send_signal(signal.SIGTERM)


def await_exits(*names):
    return [nodes.pop(name).wait(60) for name in names]


def serve(name="counters", *options):
    must(ask("run", "counters", "--name", name, "--detach", *options))


def add(key, amount, seconds=60, job="counters"):
    return ask("table", "update", job, "counts", key, amount, "--timeout", seconds)


def count(key, seconds=30, job="counters"):
    return said(ask("table", "get", job, "counts", key, "--timeout", seconds))


def publish(table, times, *options):
    """Publishes a table in which each of the keys word0 to word99 has that value."""
    with open(f"words-{times}", "w") as file:
        file.write("".join(f"word{n}\n" for n in range(100)) * times)
    must(ask("run", "wordcount", "--input", f"words-{times}", "--publish", table, *options))


def rows(table, seconds=20):
    """The table's rows in order, or the error as text."""
    shutil.rmtree("exported", ignore_errors=True)
    reply = ask("table", "export", table, "--output", "exported", "--timeout", seconds, timeout=seconds + 60)
    if reply.returncode:
        return said(reply)
    return sorted(line for name in os.listdir("exported") if name.startswith("part") for line in open("exported/" + name))


def said(reply):
    return " ".join((reply.stdout if reply.returncode == 0 else reply.stderr[-300:]).split())


def saved(owner):
    return next((each for each in status().get("saved", []) if each["owner"] == owner), {})


def job(name):
    return next((each for each in status()["jobs"] if each["name"] == name), {})


def leader():
    return next("c" + each["id"][-1] for each in status()["controllers"] if each["leader"])


def log_of(name):
    paths = [name + ".log"] + [f"{name}/{each}" for each in (os.listdir(name) if os.path.isdir(name) else []) if each.endswith(".log")]
    return "".join(open(path, errors="replace").read() for path in paths)


class Api:
    """One connection to the HTTP API of a controller."""

    def __init__(self, address=None, seconds=30):
        if not os.path.exists("client"):
            must(tessera("cluster", "grant", "cluster", "--role", "submit", "--output", "client"))
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname = False
        context.load_verify_locations("client/credentials/authority.pem")
        context.load_cert_chain("client/credentials/certificate.pem", "client/credentials/key.pem")
        context.set_alpn_protocols(["http/1.1"])
        host, port = (address or status()["controllers"][0]["address"]).split(":")
        self.connection = http.client.HTTPSConnection(host, int(port), timeout=seconds, context=context)

    def call(self, method, path, body=None):
        """Returns the status, which is 0 if there was no answer, and the body."""
        try:
            self.connection.request(method, "/v1/" + path, None if body is None else json.dumps(body).encode())
            response = self.connection.getresponse()
            return response.status, json.loads(response.read())
        except (OSError, http.client.HTTPException) as problem:
            self.connection.close()
            return 0, {"message": repr(problem)}

    def add(self, keys, job="counters"):
        code, body = self.call("POST", f"jobs/{job}/tables/counts/updates", {"updates": [{"key": key, "value": 1} for key in keys]})
        return code == 200 and body["saved"] == len(keys)
