"""HTTPS requests to whichever controller answers. docs/http-api.md describes the protocol."""

from __future__ import annotations

import contextlib
import http.client
import json
import math
import os
import select
import socket
import ssl
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any
from urllib.parse import quote, urlencode

from . import errors
from ._revocations import NoMajority, Rejected, Revocations

_CONNECT_SECONDS = 3
# A controller answers within 10 seconds, even if only to say that it found no leader.
# Only a scan for the top rows takes longer, and is awaited while the controller is alive.
_RESPONSE_SECONDS = 15
_FIRST_PAUSE_SECONDS = 0.02
_LONGEST_PAUSE_SECONDS = 0.5
_MAX_IDLE_CONNECTIONS = 16
# No controller reads a longer request line, and it may hang up before its refusal can be read.
_MAX_PATH_BYTES = 50 << 10
_BINARY = ("application/vnd.apache.arrow.stream", "application/vnd.apache.parquet")

_REFUSALS = {
    400: errors.BadRequest,
    403: errors.PermissionDenied,
    404: errors.NotFound,
    405: errors.BadRequest,
    409: errors.Refused,
    410: errors.VersionGone,
    413: errors.BadRequest,
}
_UNAUTHORIZED, _BUSY, _INTERNAL_ERROR, _UNAVAILABLE = 401, 429, 500, 503


def path_of(*segments: Any, **query: Any) -> str:
    path = "/v1/" + "/".join(quote(str(segment), safe="") for segment in segments)
    return path + "?" + urlencode(query) if query else path


class Transport:
    """Repeats a request, at one controller after another, until it is answered or time is up.

    So every request must be safe to repeat. Safe for any number of threads.
    """

    def __init__(self, directory: Path, timeout: float, progress: bool | None = None, any_owner: bool = False):
        self._any_owner = any_owner
        self.timeout = timeout
        self.progress = progress
        self._credentials = directory / "credentials"
        self._revocations = Revocations(self._credentials / "revoked.txt")
        self._directory = directory
        self._addresses, self._needs_majority = _read_cluster(directory)
        self._lock = threading.Lock()
        self._current = 0
        self._idle: list[http.client.HTTPSConnection] = []
        self._pid = os.getpid()
        try:
            self._tls()
        except OSError as error:
            raise errors.BadRequest(f"cannot use the credentials in {self._credentials}: {error}")

    def read(self, path: str, body: Any = None, timeout: float | None = None) -> Any:
        """A request that changes nothing, and so has no unknown outcome."""
        return self._request("GET" if body is None else "POST", path, body, False, timeout)

    def change(self, method: str, path: str, body: Any = None) -> Any:
        if self._any_owner:
            path += ("&" if "?" in path else "?") + "any_owner=true"
        return self._request(method, path, body, True, None)

    def is_local(self) -> bool:
        """Whether the cluster can be reached only from this machine, and so runs on it."""
        return all(host in ("localhost", "::1") or host.startswith("127.") for host, _ in self._addresses)

    def first_address(self) -> tuple[str, int]:
        """Tells this cluster from others, even once it has grown."""
        return self._addresses[0]

    def close(self) -> None:
        with self._lock:
            idle, self._idle = self._idle, []
        for connection in idle:
            connection.close()

    def _request(self, method: str, path: str, body: Any, changes: bool, timeout: float | None):
        if len(path) > _MAX_PATH_BYTES:
            raise errors.BadRequest(f"the key or name is too long: its path has {len(path)} bytes")
        content = None if body is None else json.dumps(body).encode()
        timeout = self.timeout if timeout is None else timeout
        deadline = time.monotonic() + timeout
        pause = _FIRST_PAUSE_SECONDS
        may_have_counted = False
        rejections = 0
        patience = math.inf if _is_scan(path) else _RESPONSE_SECONDS
        while True:
            controller = self._current
            began = time.monotonic()
            until = min(deadline, began + patience)
            status, answer = self._attempt(controller, method, path, content, until)
            if status == 200:
                return answer
            if time.monotonic() >= began + patience:
                # A large request or answer on a slow link would otherwise never get through.
                patience *= 2
            problem = answer["message"]
            # One rejection may be of a connection that was opened with since replaced credentials.
            rejections += status == _UNAUTHORIZED
            refusal = _REFUSALS.get(status)
            if rejections > len(self._addresses):
                refusal = errors.PermissionDenied
            if refusal and may_have_counted:
                raise errors.OutcomeUnknown(f"{problem}, but an earlier attempt may have counted")
            if refusal:
                raise refusal(problem)
            may_have_counted |= changes and status not in (_UNAUTHORIZED, _BUSY, _UNAVAILABLE)
            if status == _INTERNAL_ERROR:
                raise (errors.OutcomeUnknown if changes else errors.TesseraError)(problem)
            # Also when time is up, or the next call would wait for the same silent controller.
            if status != _BUSY:
                self._learn_of_growth()
                self._leave(controller)
            if time.monotonic() + pause >= deadline:
                failure = errors.OutcomeUnknown if may_have_counted else errors.Unavailable
                raise failure(f"no answer within {timeout:g} s; the last problem: {problem}")
            time.sleep(pause)
            pause = min(2 * pause, _LONGEST_PAUSE_SECONDS)

    def _attempt(self, controller: int, method: str, path: str, content, deadline: float):
        """Returns a status and a body. A network failure gets the status that says as much."""
        connection = None
        status_if_broken = _UNAVAILABLE
        try:
            # Nothing would end the wait on an idle connection that a firewall has dropped.
            idle = None if _is_scan(path) else self._take_idle()
            if idle is None:
                self._learn_revocations(deadline)
            connection = idle or self._connect(controller, deadline)
            self._revocations.check(connection)
            connection.sock.settimeout(_seconds_until(deadline, math.inf))
            status_if_broken = 504
            connection.request(method, path, content, {"Content-Type": "application/json"})
            watch = self._while_alive(controller, connection.sock)
            with watch if _is_scan(path) else contextlib.nullcontext():
                response = connection.getresponse()
                body = response.read()
                answer = body if response.getheader("Content-Type") in _BINARY else json.loads(body)
            self._revocations.follow(connection, response)
            self._keep(controller, connection)
            connection = None
            return response.status, answer
        except NoMajority as error:
            rejected = sum(map(_is_rejection, error.errors)) > (len(self._addresses) // 2 if self._needs_majority else 0)
            return _UNAUTHORIZED if rejected else _UNAVAILABLE, {"message": str(error)}
        except (OSError, ValueError, http.client.HTTPException) as error:
            host, port = self._addresses[controller]
            status = _UNAUTHORIZED if _is_rejection(error) else status_if_broken
            return status, {"message": f"{host}:{port}: {error}"}
        finally:
            if connection is not None:
                connection.close()

    def _learn_of_growth(self) -> None:
        """A cluster that grows keeps its first controllers, so their numbers stay valid."""
        with contextlib.suppress(OSError, ValueError, errors.BadRequest), self._lock:
            listed, _ = _read_cluster(self._directory)
            if listed[:len(self._addresses)] == self._addresses:
                self._addresses = listed

    def _learn_revocations(self, deadline: float) -> None:
        addresses = [f"{host}:{port}" for host, port in self._addresses]
        self._revocations.learn(
            addresses, lambda controller: self._connect(controller, deadline), self._needs_majority, deadline
        )

    @contextlib.contextmanager
    def _while_alive(self, controller: int, waiting: socket.socket) -> Iterator[None]:
        """Ends a wait on the socket once the controller no longer completes a handshake."""
        over = threading.Event()

        def watch() -> None:
            try:
                while not over.wait(_RESPONSE_SECONDS):
                    self._connect(controller, math.inf, _RESPONSE_SECONDS).close()
            except OSError:
                with contextlib.suppress(OSError):
                    if not over.is_set():
                        socket.socket.shutdown(waiting, socket.SHUT_RDWR)

        threading.Thread(target=watch, daemon=True).start()
        try:
            yield
        finally:
            over.set()

    def _connect(
        self, controller: int, deadline: float, most_seconds: float = _CONNECT_SECONDS
    ) -> http.client.HTTPSConnection:
        host, port = self._addresses[controller]
        timeout = _seconds_until(deadline, most_seconds)
        self._revocations.read()
        connection = http.client.HTTPSConnection(host, port, timeout=timeout, context=self._tls())
        try:
            connection.connect()
        except BaseException:
            connection.close()
            raise
        return connection

    def _tls(self) -> ssl.SSLContext:
        """Reads the files anew for each connection, so that they can be replaced."""
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.minimum_version = ssl.TLSVersion.TLSv1_3
        # Only the cluster's authority is trusted, and it lets only nodes be servers.
        context.check_hostname = False
        context.load_verify_locations(str(self._credentials / "authority.pem"))
        context.load_cert_chain(
            self._credentials / "certificate.pem", self._credentials / "key.pem"
        )
        context.set_alpn_protocols(["http/1.1"])
        return context

    def _take_idle(self) -> http.client.HTTPSConnection | None:
        with self._lock:
            if self._pid != os.getpid():
                # After a fork, the parent still uses these connections.
                self._pid, self._idle = os.getpid(), []
            while self._idle:
                connection = self._idle.pop()
                if not _is_readable(connection.sock):
                    return connection
                connection.close()
        return None

    def _keep(self, controller: int, connection: http.client.HTTPSConnection) -> None:
        with self._lock:
            reusable = connection.sock is not None and controller == self._current
            if reusable and len(self._idle) < _MAX_IDLE_CONNECTIONS:
                self._idle.append(connection)
            else:
                connection.close()

    def _leave(self, controller: int) -> None:
        with self._lock:
            if controller != self._current:
                return
            self._current = (controller + 1) % len(self._addresses)
            idle, self._idle = self._idle, []
        for connection in idle:
            connection.close()


def _is_scan(path: str) -> bool:
    return "/top?count=" in path


def _seconds_until(deadline: float, most: float) -> float:
    return max(0.01, min(most, deadline - time.monotonic()))


def _is_rejection(error: Exception) -> bool:
    """Whether one end refused the other's certificate, in which case no request was read."""
    reason = str(getattr(error, "reason", ""))
    in_handshake = isinstance(error, ssl.SSLError) and ("CERTIFICATE" in reason or "UNKNOWN_CA" in reason)
    return in_handshake or isinstance(error, Rejected)


def _is_readable(sock) -> bool:
    """An idle connection is readable only if the controller has closed it."""
    if hasattr(select, "poll"):
        poller = select.poll()
        poller.register(sock, select.POLLIN)
        return bool(poller.poll(0))
    return bool(select.select([sock], [], [], 0)[0])


def _read_cluster(directory: Path) -> tuple[list[tuple[str, int]], bool]:
    """Returns the controllers' addresses, and whether they embed ZooKeeper."""
    file = directory / "cluster.properties"
    if not file.is_file():
        raise errors.BadRequest(
            f'{directory} is not a cluster directory; make one with "tessera cluster up" or'
            ' "tessera cluster grant"'
        )
    addresses = []
    embedded = True
    for line in file.read_text(encoding="utf-8").splitlines():
        key, _, value = line.partition("=")
        if key.strip().startswith("controller.") and value.split():
            host, _, port = value.split()[0].rpartition(":")
            addresses.append((host.strip("[]"), int(port)))
        elif key.strip() == "zookeeper":
            embedded = not value.strip()
    if not addresses:
        raise errors.BadRequest(f"{file} lists no controller")
    return addresses, embedded
