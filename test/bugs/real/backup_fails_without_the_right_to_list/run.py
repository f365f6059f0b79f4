#!/usr/bin/env python3
"""A mock of S3 allows only reading and writing objects, so it answers 403 for one that is missing, as Amazon does then.
The backup must work, or name the right that it lacks. With --control the mock answers 404."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "frame_rig"))
from frame import *

import hashlib, http.server, threading

objects = {}


class Store(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def log_message(self, *_):
        pass

    def answer(self, status, body=b""):
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        self.send_header("Last-Modified", self.date_time_string())
        self.send_header("ETag", f'"{hashlib.md5(body).hexdigest()}"')
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(body)

    def do_GET(self):
        if self.path in objects:
            return self.answer(200, objects[self.path])
        status, code = (404, "NoSuchKey") if CONTROL else (403, "AccessDenied")
        self.answer(status, f"<Error><Code>{code}</Code><Message>{code}</Message></Error>".encode())

    do_HEAD = do_GET

    def do_PUT(self):
        body = self.rfile.read(int(self.headers["Content-Length"]))
        if "x-amz-decoded-content-length" in self.headers:  # in signed pieces
            rest, body = body, b""
            while size := int(rest.partition(b";")[0], 16):
                rest = rest.partition(b"\r\n")[2]
                body, rest = body + rest[:size], rest[size + 2:]
        if self.headers.get("If-None-Match") and self.path in objects:
            return self.answer(412)
        objects[self.path] = body
        self.answer(200)


def case(dir):
    server = http.server.ThreadingHTTPServer(("127.0.0.1", 9000), Store)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    with one_node("parcelwise", dir):
        assert request(7701, "POST", "/v1/actors/shipment/s/payment", {"cents": 1}, "p")[0] == 200
        done = cli("--url", "127.0.0.1:7701", "backup", "s3://copies/first", AWS_ENDPOINT_URL="http://127.0.0.1:9000",
                   AWS_REGION="eu-west-1", AWS_ACCESS_KEY_ID="mock", AWS_SECRET_ACCESS_KEY="mock")
    said = (done.stderr if done.returncode else done.stdout).strip().splitlines()[-1]
    return int(done.returncode != 0 and "ListBucket" not in done.stderr), 1, "backups that failed without naming the cause", said


main(__file__, case)
