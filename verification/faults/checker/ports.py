"""Tries every listening port of a process without the cluster's credentials."""

import contextlib
import http.client
import ipaddress
import os
import re
import socket
import ssl
import struct
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

LISTENING = "0A"
DASHBOARD_PAGES = ("/", "/metrics")
TLS_ALERT = b"\x15\x03"
SECONDS_TO_HANG_UP = 3
SECONDS_TO_SEND_ALERT = 60
ZOOKEEPER_CONNECT = struct.pack(">iiqiqi16s?", 45, 0, 0, 30000, 0, 16, b"", False)
GREETINGS = (
    b"srvr\n",
    ZOOKEEPER_CONNECT,
    b"GET / HTTP/1.0\r\n\r\n",
    b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\4\0\0\0\0\0",
    b"\x7f\xff\xff\xff" * 4096,
    b"\xac\xed\0\5" + bytes(64),
)


def listening(pid):
    """The addresses and ports that the process listens on."""
    sockets = set()
    for descriptor in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            sockets.add(os.readlink(descriptor))
    for table in Path(f"/proc/{pid}/net").glob("tcp*"):
        for row in map(str.split, table.read_text().splitlines()[1:]):
            if row[3] == LISTENING and f"socket:[{row[9]}]" in sockets:
                words, port = row[1].split(":")
                packed = b"".join(
                    struct.pack("=I", int(words[i : i + 8], 16)) for i in range(0, len(words), 8)
                )
                address = ipaddress.ip_address(packed)
                yield getattr(address, "ipv4_mapped", None) or address, int(port, 16)


def probe_machine(machine, *how):
    """Probes a node and its children."""
    results = probe(machine.process.pid, machine.host, *how)
    for child in machine.children():
        # An executor ends when its job does.
        with contextlib.suppress(OSError):
            results += probe(child, machine.host, *how)
    return results


def record(recorder, results):
    recorder.claim("check", results, "the process has a port to try")
    for result in results:
        recorder.add("port", **result)


def probe(pid, host, own, foreign, dashboards, plain=(), enter=None):
    """Says what each port did. Own and foreign are two clusters' folders of credentials.

    The documents let dashboards and a frontier without TLS (plain) answer anyone, on loopback only.
    Elsewhere a dashboard must ask for its token.
    """

    def try_port(listener):
        address, port = listener
        target = (host if address.is_unspecified else str(address), port)
        admitted = [f"plain {text[:8]!r}" for text in GREETINGS if answers(target, text)]
        speaks_tls = not admitted
        for name, credentials in (("no certificate", None), ("a foreign certificate", foreign)):
            for version in (ssl.TLSVersion.TLSv1_2, ssl.TLSVersion.TLSv1_3):
                if speaks_tls and admits(target, credentials, version):
                    admitted.append(f"{version.name} with {name}")
        control = speaks_tls and admits(target, own, expected=True)
        result = {"host": host, "port": port, "admitted": admitted, "admits_own": control}
        if port in dashboards:
            result["pages"] = {page: status_of(target, page) for page in DASHBOARD_PAGES}
        guarded = "pages" in result and set(result["pages"].values()) <= {401, 403}
        documented = port in dashboards or port in plain
        return {**result, "open_by_design": guarded or (documented and address.is_loopback)}

    with ThreadPoolExecutor(8, initializer=enter) as pool:
        return list(pool.map(try_port, listening(pid)))


def status_of(target, page):
    with contextlib.closing(http.client.HTTPConnection(*target, timeout=30)) as connection:
        connection.request("GET", page)
        return connection.getresponse().status


def answers(target, greeting):
    with socket.create_connection(target, timeout=10) as connection:
        try:
            connection.settimeout(1)
            connection.sendall(greeting)
            answer = connection.recv(100)
        except OSError:
            return False
        return bool(answer) and not answer.startswith(TLS_ALERT)


def admits(target, credentials, version=ssl.TLSVersion.TLSv1_3, expected=False):
    """If admission is expected, a late refusal is not waited for."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.verify_mode = ssl.CERT_NONE
    context.minimum_version = context.maximum_version = version
    context.set_alpn_protocols(["h2"])
    if credentials:
        context.load_cert_chain(credentials / "certificate.pem", credentials / "key.pem")
    try:
        with context.wrap_socket(socket.create_connection(target, timeout=10)) as connection:
            return not refuses(connection, wait_for_alert=not expected)
    except OSError:
        return False


def refuses(connection, wait_for_alert=True):
    """Whether the server rejects a client whose side of the handshake is over.

    In TLS 1.3 that is before the server has judged the certificate, and admission is silent. So
    is a busy server, for a while. One that hangs up late may only have closed an idle connection,
    so a late refusal counts only if it is a TLS alert about the certificate.
    """
    try:
        connection.settimeout(SECONDS_TO_HANG_UP)
        return not connection.recv(1)
    except TimeoutError:
        pass
    except OSError:
        return True
    if wait_for_alert:
        try:
            connection.settimeout(SECONDS_TO_SEND_ALERT)
            connection.recv(1)
        except OSError as error:
            return bool(re.search("alert.*(certificate|unknown ca)", str(error)))
    return False
