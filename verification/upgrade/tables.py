"""CLUSTER_DIRECTORY CREDENTIALS JOB put|verify FROM TO: key k gets 3k+1, by an update with an id of its own."""
import http.client
import json
import re
import ssl
import sys
import time
from concurrent.futures import ThreadPoolExecutor

cluster, who, job, verb = sys.argv[1:5]
first, last = map(int, sys.argv[5:])
tls = ssl.create_default_context(cafile=who + "/credentials/authority.pem")
tls.load_cert_chain(who + "/credentials/certificate.pem", who + "/credentials/key.pem")
tls.check_hostname = False
tls.set_alpn_protocols(["http/1.1"])
port = int(re.findall(r"(?:127\.0\.0\.1|localhost)\\?:(\d+)", open(cluster + "/cluster.properties").read())[0])


def ask(link, path, body=None):
    for _ in range(60):
        link.request("POST" if body else "GET", f"/v1/jobs/{job}/tables/counts/{path}", body and json.dumps(body))
        answer = link.getresponse()
        text = answer.read()
        if answer.status == 200:
            return json.loads(text)
        time.sleep(1)
    sys.exit(text)


def connect():
    return http.client.HTTPSConnection("127.0.0.1", port, context=tls, timeout=100)


if verb == "put":
    sys.exit(ask(connect(), "updates", {"updates": [{"key": k, "value": 3 * k + 1, "id": f"u{k}"} for k in range(first, last)]})["saved"] != last - first)


def wrong(part):
    link = connect()
    return [k for k in range(part, last + 100, 50) if ask(link, f"keys/{k}")["value"] != (3 * k + 1 if first <= k < last else None)]


bad = [key for keys in ThreadPoolExecutor(50).map(wrong, range(50)) for key in keys]
sys.exit(f"{len(bad)} wrong keys, such as {bad[:5]}" if bad else 0)
