"""A client of the HTTP API, written from docs/http-api.md."""

import contextlib
import http.client
import json
import random
import ssl
import time

from .record import now

# Any other status leaves the outcome unknown.
OUTCOMES = {200: "OK", 400: "BAD_REQUEST", 404: "BAD_REQUEST", 405: "BAD_REQUEST"}
OUTCOMES |= dict.fromkeys((401, 403, 409, 410, 413, 429, 503), "REFUSED")
RETRIED = (None, 429, 500, 503, 504)


def outcome(status):
    return OUTCOMES.get(status, "OUTCOME_UNKNOWN")


class Api:
    """It has the role of the cluster directory's credentials."""

    def __init__(self, directory, addresses):
        self.addresses = addresses
        credentials = directory / "credentials"
        self._context = ssl.create_default_context(cafile=credentials / "authority.pem")
        self._context.verify_flags &= ~ssl.VERIFY_X509_STRICT
        self._context.check_hostname = False
        self._context.load_cert_chain(credentials / "certificate.pem", credentials / "key.pem")
        self._context.set_alpn_protocols(["http/1.1"])

    def call(self, method, path, body=None, seconds=5, address=None):
        """Sends it once, to any controller. The status is None if no response came."""
        host, port = (address or random.choice(self.addresses)).split(":")
        connection = http.client.HTTPSConnection(host, port, timeout=seconds, context=self._context)
        with contextlib.closing(connection):
            try:
                connection.request(method, f"/v1/{path}", body and json.dumps(body))
                response = connection.getresponse()
                return response.status, json.loads(response.read())
            except (OSError, http.client.HTTPException) as error:
                return None, {"message": repr(error)}

    def insist(self, method, path, body=None, patience=120):
        """Repeats it for as long as the documents advise a retry."""
        deadline = now() + patience
        while True:
            status, answer = self.call(method, path, body, seconds=15)
            if status not in RETRIED or now() > deadline:
                return status, answer
            time.sleep(0.2)
