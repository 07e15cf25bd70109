"""Where the jobs' input and output lie: a shared directory, or HDFS through its web interface."""

import json
import os
from pathlib import Path
from urllib.error import HTTPError
from urllib.request import ProxyHandler, Request, build_opener


class Directory:
    def __init__(self, root):
        self._root = Path(root)

    def location(self, name):
        return str(self._root / name)

    def names(self, directory):
        try:
            return os.listdir(self._root / directory)
        except FileNotFoundError:
            return []

    def read(self, name):
        return (self._root / name).read_text()

    def write(self, name, text):
        (self._root / name).parent.mkdir(parents=True, exist_ok=True)
        (self._root / name).write_text(text)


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
        try:
            listing = json.loads(self._call(directory, "LISTSTATUS"))
        except FileNotFoundError:
            return []
        return [entry["pathSuffix"] for entry in listing["FileStatuses"]["FileStatus"]]

    def read(self, name):
        return self._call(name, "OPEN").decode()

    def write(self, name, text):
        target = json.loads(self._call(name, "CREATE&noredirect=true", "PUT"))["Location"]
        _fetch(Request(target, text.encode(), method="PUT"))

    def _call(self, name, operation, method="GET"):
        return _fetch(Request(f"{self._web}/{name}?user.name=check&op={operation}", method=method))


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
