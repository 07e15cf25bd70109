#!/usr/bin/env python3
"""s3mock.py PORT_FILE [KEY=FILE...]: one bucket, "b", in memory, on loopback, with keys taken as they are written, as AWS takes them.
DELAY=seconds before each answer. RATE=bytes a second for each connection. ONLY=prefix/ denies all that lies outside it.
LOCKED=1 wants a checksum on each upload, as a bucket with a retention rule does. LOG=file gets a line for each request.
DOWN=file: while that file exists, a request waits up to HOLD seconds for it to go, and is then closed without an answer.
SLOW=file: while that file exists, uploads below a directory "kept" wait."""

import hashlib
import os
import sys
import time
import uuid
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qs, unquote, urlsplit
from xml.sax.saxutils import escape

delay, rate, only = float(os.getenv("DELAY", 0)), float(os.getenv("RATE", 0)), os.getenv("ONLY", "")
log, objects, uploads = open(os.getenv("LOG", os.devnull), "a", buffering=1), {}, {}


def store(key, data, meta={}):
    objects[key] = data, '"%s"' % hashlib.md5(data).hexdigest(), meta
    return objects[key][1]


class Handler(BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def log_message(self, *_):
        pass

    def answer(self, status, body=b"", **headers):
        body = memoryview(body.encode() if isinstance(body, str) else body)
        self.send_response(status)
        for name, value in {**headers, "Content-Length": len(body)}.items():
            self.send_header(name, str(value))
        self.end_headers()
        if self.command != "HEAD":
            time.sleep(len(body) / rate if rate else 0)
            self.wfile.write(body)

    def error(self, status, code, text=""):
        self.answer(status, f"<Error><Code>{code}</Code><Message>{text or code}</Message></Error>")

    def listing(self, query):
        prefix, slash, after = query.get("prefix", ""), query.get("delimiter"), query.get("continuation-token", "")
        names = set()
        for key in list(objects):
            if key.startswith(prefix):
                cut = key.find("/", len(prefix)) if slash else -1
                names.add((key, False) if cut < 0 else (key[: cut + 1], True))
        names, most = sorted(name for name in names if name[0] > after), int(query.get("max-keys", 1000))
        rows = [
            f"<CommonPrefixes><Prefix>{escape(name)}</Prefix></CommonPrefixes>"
            if folder
            else f"<Contents><Key>{escape(name)}</Key><Size>{len(objects[name][0])}</Size><ETag>{objects[name][1]}</ETag></Contents>"
            for name, folder in names[:most]
            if folder or name in objects
        ]
        more = f"<NextContinuationToken>{escape(names[most - 1][0])}</NextContinuationToken>" if len(names) > most else ""
        self.answer(200, f"<ListBucketResult><IsTruncated>{str(bool(more)).lower()}</IsTruncated>{more}{''.join(rows)}</ListBucketResult>")

    def serve(self):
        url, began = urlsplit("http://x" + self.path), time.time()
        key, query = unquote(url.path[3:]), {k: v[0] for k, v in parse_qs(url.query, keep_blank_values=True).items()}
        body, verb = self.rfile.read(int(self.headers.get("Content-Length", 0))), self.command
        meta = {k: v for k, v in self.headers.items() if k.lower().startswith("x-amz-meta-")}
        if "aws-chunked" in self.headers.get("Content-Encoding", ""):
            rest, body = body, b""
            while size := int(rest.split(b"\r\n", 1)[0].split(b";")[0], 16):
                rest = rest.split(b"\r\n", 1)[1]
                body, rest = body + rest[:size], rest[size + 2:]
        source = unquote(self.headers.get("x-amz-copy-source", "")).lstrip("/")[2:]
        summed = any(h.lower().startswith(("content-md5", "x-amz-checksum-", "x-amz-trailer")) for h in self.headers)
        time.sleep(delay)
        while verb == "PUT" and body and "/kept/" in key and os.path.exists(os.getenv("SLOW", "")):
            time.sleep(0.05)
        while os.path.exists(os.getenv("DOWN", "")):
            if time.time() - began >= float(os.getenv("HOLD", 0)):
                self.close_connection = True
                return
            time.sleep(0.05)
        if not (key or query.get("prefix", "")).startswith(only):
            self.error(403, "AccessDenied")
        elif "list-type" in query:
            self.listing(query)
        elif "uploads" in query and verb == "GET":
            self.answer(200, "<ListMultipartUploadsResult></ListMultipartUploadsResult>")
        elif "uploads" in query:
            uploads[name := uuid.uuid4().hex] = {}
            self.answer(200, f"<InitiateMultipartUploadResult><UploadId>{name}</UploadId></InitiateMultipartUploadResult>")
        elif verb == "PUT" and not source and os.getenv("LOCKED") and not summed:
            self.error(400, "InvalidRequest", "this bucket has a retention rule, so an upload needs a checksum header")
        elif verb == "PUT" and "uploadId" in query:
            uploads[query["uploadId"]][int(query["partNumber"])] = body
            self.answer(200, ETag='"part"')
        elif verb == "POST":
            tag = store(key, b"".join(part for _, part in sorted(uploads.pop(query["uploadId"]).items())))
            self.answer(200, f"<CompleteMultipartUploadResult><ETag>{tag}</ETag></CompleteMultipartUploadResult>")
        elif verb == "PUT" and not source:
            self.answer(200, ETag=store(key, body, meta))
        elif verb == "DELETE":
            "uploadId" in query or objects.pop(key, None)
            self.answer(204)
        elif (source or key) not in objects:
            self.error(404, "NoSuchKey")
        elif source:
            self.answer(200, f"<CopyObjectResult><ETag>{store(key, objects[source][0], meta)}</ETag></CopyObjectResult>")
        else:
            data, tag, meta = objects[key]
            if wanted := self.headers.get("Range"):
                first, last = map(int, wanted[6:].split("-"))
                part = memoryview(data)[first:last + 1]
                self.answer(206, part, ETag=tag, **{"Content-Range": f"bytes {first}-{first + len(part) - 1}/{len(data)}"}) if part else self.error(
                    416, "InvalidRange"
                )
            else:
                self.answer(200, data, ETag=tag, **meta)
        print("%.3f %.3f" % (began, time.time()), "LIST" if "list-type" in query else verb, key or query.get("prefix"), self.headers.get("Range", ""), file=log)

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = serve


for pair in sys.argv[2:]:
    key, file = pair.rsplit("=", 1)
    store(key, open(file, "rb").read())
ThreadingHTTPServer.request_queue_size = 256
server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
server.handle_error = lambda *_: None
open(sys.argv[1] + ".new", "w").write(str(server.server_port))
os.rename(sys.argv[1] + ".new", sys.argv[1])
server.serve_forever()
