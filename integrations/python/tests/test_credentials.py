"""Whom a client trusts, and who can read what it stages. See test_cluster.py for the cluster that these need."""

import contextlib
import http.server
import json
import os
import shutil
import socket
import ssl
import threading
import tempfile
import unittest
from pathlib import Path

import tessera
from tessera._staging import Staging
from test_cluster import COMMAND, command
from test_graph import HAS_FRAMES


@contextlib.contextmanager
def serving_as(holder, revoked=(), asked=None):
    """Answers as a controller would, with the credentials of that directory. Yields its port.

    :param asked: gets the path of each request but those for its list of the revoked
    """

    class Answer(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            if asked is not None and self.path != "/v1/revoked":
                asked.append(self.path)
            body = json.dumps({"serials": list(revoked)} if self.path == "/v1/revoked" else {}).encode()
            self.wfile.write(b"HTTP/1.0 200 OK\r\nContent-Length: %d\r\n\r\n%b" % (len(body), body))

    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(f"{holder}/credentials/certificate.pem", f"{holder}/credentials/key.pem")
    with http.server.HTTPServer(("127.0.0.1", 0), Answer) as server:
        server.socket = tls.wrap_socket(server.socket, server_side=True)
        server.handle_error = lambda *_: None
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        try:
            yield server.server_port
        finally:
            server.shutdown()


def list_of(*ports):
    return "".join(f"controller.{number}=127.0.0.1:{port}\n" for number, port in enumerate(ports))


def serial_of(holder):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.load_verify_locations(f"{holder}/credentials/authority.pem")
    with serving_as(holder) as port, context.wrap_socket(socket.create_connection(("127.0.0.1", port))) as peer:
        return f"{int(peer.getpeercert()['serialNumber'], 16):016x}"


@unittest.skipUnless(COMMAND, "needs a cluster")
class RevocationTest(unittest.TestCase):
    def test_revoked_node_is_not_taken_for_a_controller(self):
        command("cluster", "grant", "cluster", "--role=node", "--output=retired")
        command("cluster", "grant", "cluster", "--role=read", "--output=analyst")
        command("cluster", "revoke", "cluster", "retired/")
        with tessera.Cluster("analyst") as cluster:
            cluster.status()
        # This one was never used from Python: the command has noted the revocation.
        shutil.copytree("cluster/credentials", "operator/credentials")

        for directory in ("analyst", "operator"):
            with serving_as("cluster") as valid, serving_as("retired") as revoked:
                Path(directory, "cluster.properties").write_text(f"controller.0=127.0.0.1:{revoked}\n")
                with tessera.Cluster(directory, timeout=1) as cluster:
                    self.assertRaises(tessera.Unavailable, cluster.status)
                Path(directory, "cluster.properties").write_text(list_of(revoked, valid) + "zookeeper=127.0.0.1:1\n")
                with tessera.Cluster(directory) as cluster:
                    self.assertEqual(cluster.status(), {})

    def test_client_that_nobody_has_told_refuses_a_revoked_node(self):
        command("cluster", "grant", "cluster", "--role=node", "--output=stolen")
        command("cluster", "grant", "cluster", "--role=read", "--output=newcomer")
        leaked = []
        with contextlib.ExitStack() as servers:
            stolen = servers.enter_context(serving_as("stolen", [serial_of("cluster")], leaked))
            second, third = (servers.enter_context(serving_as("cluster", [serial_of("stolen")])) for _ in range(2))
            down = servers.enter_context(socket.socket())
            down.bind(("127.0.0.1", 0))
            absent = down.getsockname()[1]
            for ports in ((stolen, absent, absent), (stolen, second, absent)):
                Path("newcomer/cluster.properties").write_text(list_of(*ports))
                with tessera.Cluster("newcomer", timeout=1) as cluster:
                    self.assertRaisesRegex(tessera.Unavailable, f"no majority.*:{absent}", cluster.status)
            Path("newcomer/cluster.properties").write_text(list_of(stolen, second, third))
            with tessera.Cluster("newcomer") as cluster:
                self.assertEqual(cluster.status(), {})
        self.assertEqual(leaked, [])
        noted = Path("newcomer/credentials/revoked.txt").read_text()
        self.assertIn(serial_of("stolen"), noted)
        self.assertNotIn(serial_of("cluster"), noted)


@unittest.skipUnless(HAS_FRAMES, "needs pyarrow and pandas")
class StagingTest(unittest.TestCase):
    def test_staged_frame_can_be_read_by_name_but_not_found(self):
        self.addCleanup(os.umask, os.umask(0o022))
        with tempfile.TemporaryDirectory() as shared:
            staging = Staging(shared, True, "job")
            file = Path(staging.write({"id": [1]}, ()))

            self.assertEqual(list(Path(shared).iterdir()), [file.parent])
            self.assertNotIn(file.parent.name, file.name)
            self.assertEqual([each.stat().st_mode & 0o777 for each in (file.parent, file)], [0o711, 0o644])
            staging.remove()
            self.assertEqual(os.listdir(shared), [])
