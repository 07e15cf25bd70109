"""Whom a client trusts, and who can read what it stages. See test_cluster.py for the cluster that these need."""

import contextlib
import http.server
import os
import shutil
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
def serving_as(holder):
    """Answers as a controller would, with the credentials of that directory. Yields its port."""

    class Answer(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            self.wfile.write(b"HTTP/1.0 200 OK\r\nContent-Length: 2\r\n\r\n{}")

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
                Path(directory, "cluster.properties").write_text(f"controller.0=127.0.0.1:{revoked}\ncontroller.1=127.0.0.1:{valid}\n")
                with tessera.Cluster(directory) as cluster:
                    self.assertEqual(cluster.status(), {})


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
