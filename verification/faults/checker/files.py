"""Where the jobs' input and output lie: a shared directory, HDFS or S3, the last two over HTTP."""

import json
import os
import re
import time
from pathlib import Path
from urllib.error import HTTPError, URLError
from urllib.request import ProxyHandler, Request, build_opener

from .commands import shell

ATTEMPTS = 30


class Directory:
    def __init__(self, root, synced=False):
        self._root = Path(root)
        self._synced = synced

    def location(self, name):
        return str(self._root / name)

    def names(self, directory):
        try:
            return os.listdir(self._root / directory)
        except FileNotFoundError:
            return []

    def read(self, name):
        return (self._root / name).read_bytes()

    def write(self, name, content):
        (self._root / name).parent.mkdir(parents=True, exist_ok=True)
        (self._root / name).write_bytes(content)
        if self._synced:
            shell("sync", "--file-system", self._root)


class Hdfs:
    """The web interface is on the port after the NameNode's, as bench/hdfs arranges."""

    def __init__(self, uri):
        self._uri = uri.rstrip("/")
        address, _, path = self._uri.removeprefix("hdfs://").partition("/")
        host, port = address.split(":")
        self._web = f"http://{host}:{int(port) + 1}/webhdfs/v1/{path}"

    def location(self, name):
        return f"{self._uri}/{name}"

    def names(self, directory):
        return list(self.sizes(directory))

    def sizes(self, directory):
        try:
            listing = json.loads(self._call(directory, "LISTSTATUS"))["FileStatuses"]["FileStatus"]
        except FileNotFoundError:
            return {}
        return {entry["pathSuffix"]: entry["length"] for entry in listing}

    def read(self, name):
        return _by_a_live_datanode(lambda: self._call(name, "OPEN"))

    def write(self, name, content):
        def attempt():
            target = json.loads(self._call(name, "CREATE&noredirect=true", "PUT"))["Location"]
            _fetch(Request(target, content, method="PUT"))

        _by_a_live_datanode(attempt)

    def _call(self, name, operation, method="GET"):
        return _fetch(Request(f"{self._web}/{name}?user.name=check&op={operation}", method=method))


class S3:
    """A bucket on a server that asks for no signature."""

    def __init__(self, endpoint, bucket):
        self._bucket = bucket
        self._web = f"{endpoint}/{bucket}"
        _fetch(Request(self._web, method="PUT"))

    def location(self, name):
        return f"s3://{self._bucket}/{name}"

    def names(self, directory):
        return list(self.sizes(directory))

    def sizes(self, directory):
        listing = _fetch(Request(f"{self._web}?prefix={directory}/&delimiter=/")).decode()
        found = re.findall(rf"<Key>{directory}/([^<]+)</Key>.*?<Size>(\d+)</Size>", listing)
        return {name: int(size) for name, size in found}

    def read(self, name):
        return _fetch(Request(f"{self._web}/{name}"))

    def write(self, name, content):
        headers = {"Content-Type": "application/octet-stream"}
        _fetch(Request(f"{self._web}/{name}", content, headers, method="PUT"))


def _by_a_live_datanode(attempt):
    """The NameNode sends a request to any DataNode that it has not yet given up."""
    for _ in range(ATTEMPTS - 1):
        try:
            return attempt()
        except URLError as error:
            if not isinstance(error.reason, ConnectionRefusedError):
                raise
            time.sleep(0.02)
    return attempt()


def _fetch(request):
    try:
        with build_opener(ProxyHandler({})).open(request, timeout=60) as response:
            return response.read()
    except HTTPError as error:
        if error.code == 404:
            raise FileNotFoundError(request.full_url) from error
        raise


def at(location):
    return Hdfs(location) if str(location).startswith("hdfs://") else Directory(location)
