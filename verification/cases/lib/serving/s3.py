"""A stand-in for S3 on loopback, in this process: one bucket, "b".

`fault(request)` may wait, and may return "refuse" (503, nothing done), "reset" (no answer, nothing done),
or, with the request carried out, "error" (500), "silent" (no answer) or "cut" (half of the answer)."""

import hashlib
import os
import re
import threading
import uuid
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from types import SimpleNamespace
from urllib.parse import parse_qs, unquote, urlsplit
from xml.sax.saxutils import escape


def _error(status, code):
    return status, f"<Error><Code>{code}</Code><Message>{code}</Message></Error>", {}


class S3:
    def __init__(self):
        self.objects, self.uploads, self.lock = {}, {}, threading.RLock()
        self.fault = self.after = lambda request: None
        store = self

        class Handler(BaseHTTPRequestHandler):
            protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

            def log_message(self, *_):
                pass

            def serve(self):
                url, length = urlsplit("http://x" + self.path), int(self.headers.get("Content-Length", 0))
                request = SimpleNamespace(
                    verb=self.command,
                    key=unquote(url.path[3:]),
                    headers=self.headers,
                    body=self.rfile.read(length),
                    query={k: v[0] for k, v in parse_qs(url.query, keep_blank_values=True).items()},
                    source=unquote(self.headers.get("x-amz-copy-source", "")).lstrip("/")[2:],
                )
                fault = "reset" if len(request.body) < length else store.fault(request)
                status, body, headers = _error(503, "ServiceUnavailable")
                if fault not in ("refuse", "reset"):
                    with store.lock:
                        status, body, headers = store._do(request)
                        store.after(request)
                if fault == "error":
                    status, body, headers = _error(500, "InternalError")
                self.close_connection = fault in ("reset", "silent", "cut")
                if fault in ("reset", "silent"):
                    return
                body = body.encode() if isinstance(body, str) else body
                self.send_response(status)
                for name, value in {**headers, "Content-Length": len(body)}.items():
                    self.send_header(name, str(value))
                self.end_headers()
                if self.command != "HEAD":
                    self.wfile.write(body[: len(body) // 2] if fault == "cut" else body)

            do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = serve

        ThreadingHTTPServer.request_queue_size = 256
        server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        server.handle_error = lambda *_: None
        threading.Thread(target=server.serve_forever, daemon=True).start()
        os.environ.update(
            AWS_ENDPOINT_URL=f"http://127.0.0.1:{server.server_port}",
            AWS_REGION="us-east-1",
            AWS_ACCESS_KEY_ID="case",
            AWS_SECRET_ACCESS_KEY="case",
            AWS_EC2_METADATA_DISABLED="true",
        )

    def under(self, prefix):
        with self.lock:
            return {key[len(prefix):]: value[0] for key, value in self.objects.items() if key.startswith(prefix)}

    def remove(self, prefix):
        with self.lock:
            for name in self.under(prefix):
                del self.objects[prefix + name]

    def _put(self, key, data, meta):
        self.objects[key] = data, '"%s"' % hashlib.md5(data).hexdigest(), meta
        return self.objects[key][1]

    def _list(self, query):
        prefix, names = query.get("prefix", ""), set()
        for key in self.objects:
            if key.startswith(prefix):
                cut = key.find("/", len(prefix)) if query.get("delimiter") else -1
                names.add((key, False) if cut < 0 else (key[: cut + 1], True))
        names, most = sorted(name for name in names if name[0] > query.get("continuation-token", "")), int(query.get("max-keys", 1000))
        rows = [
            f"<CommonPrefixes><Prefix>{escape(name)}</Prefix></CommonPrefixes>"
            if folder
            else f"<Contents><Key>{escape(name)}</Key><Size>{len(self.objects[name][0])}</Size><ETag>{self.objects[name][1]}</ETag></Contents>"
            for name, folder in names[:most]
        ]
        more = f"<NextContinuationToken>{escape(names[most - 1][0])}</NextContinuationToken>" if len(names) > most else ""
        return 200, f"<ListBucketResult><IsTruncated>{str(bool(more)).lower()}</IsTruncated>{more}{''.join(rows)}</ListBucketResult>", {}

    def _do(self, request):
        verb, key, query = request.verb, request.key, request.query
        meta = {k: v for k, v in request.headers.items() if k.lower().startswith("x-amz-meta-")}
        if "list-type" in query:
            return self._list(query)
        if "uploads" in query and verb == "GET":
            rows = [
                f"<Upload><Key>{escape(at)}</Key><UploadId>{name}</UploadId></Upload>"
                for name, (at, _, _) in self.uploads.items()
                if at.startswith(query.get("prefix", ""))
            ]
            return 200, f"<ListMultipartUploadsResult><IsTruncated>false</IsTruncated>{''.join(rows)}</ListMultipartUploadsResult>", {}
        if "uploads" in query:
            self.uploads[name := uuid.uuid4().hex] = key, meta, {}
            return 200, f"<InitiateMultipartUploadResult><UploadId>{name}</UploadId></InitiateMultipartUploadResult>", {}
        if "uploadId" in query:
            if query["uploadId"] not in self.uploads:
                return _error(404, "NoSuchUpload")
            if verb == "PUT":
                self.uploads[query["uploadId"]][2][int(query["partNumber"])] = request.body
                return 200, "", {"ETag": '"%s"' % hashlib.md5(request.body).hexdigest()}
            _, meta, parts = self.uploads.pop(query["uploadId"])
            if verb == "DELETE":
                return 204, "", {}
            data = b"".join(parts[int(number)] for number in re.findall(rb"<PartNumber>(\d+)<", request.body))
            return 200, f"<CompleteMultipartUploadResult><ETag>{self._put(key, data, meta)}</ETag></CompleteMultipartUploadResult>", {}
        if verb == "PUT" and not request.source:
            return 200, "", {"ETag": self._put(key, request.body, meta)}
        condition = request.headers.get("If-Match")
        if verb == "DELETE" and not condition:
            self.objects.pop(key, None)
            return 204, "", {}
        if (request.source or key) not in self.objects:
            return _error(404, "NoSuchKey")
        data, tag, own = self.objects[request.source or key]
        if request.source:
            return 200, f"<CopyObjectResult><ETag>{self._put(key, data, meta)}</ETag></CopyObjectResult>", {}
        if condition and condition != tag:
            return _error(412, "PreconditionFailed")
        if verb == "DELETE":
            del self.objects[key]
            return 204, "", {}
        if wanted := request.headers.get("Range"):
            first, last = map(int, wanted[6:].split("-"))
            part = data[first:last + 1]
            return (206, part, {"ETag": tag, "Content-Range": f"bytes {first}-{first + len(part) - 1}/{len(data)}"}) if part else _error(416, "InvalidRange")
        return 200, data, {"ETag": tag, **own}
