"""Stand-ins on loopback for S3 and for the service that issues a role's credentials. Adds to ../standby_rig."""
import atexit, hashlib, os, re, ssl, sys, threading, time, urllib.parse
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from xml.sax.saxutils import escape

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "standby_rig"))
from rig import *

PLACE = "s3://west/archive"


class Cloud:
    """One bucket, with conditional writes, ranges and paged listings. It checks whose key a request has as it arrives, but no signature.

    keys: when each access key ends, by this store's clock, which is `ahead` seconds ahead.
    meddle(handler): may answer a request itself, and then returns True.
    """

    def __init__(self, w, port=9000, certificate=None):
        self.files, self.lock, self.keys, self.ahead, self.life, self.page = {}, threading.Lock(), {"id": float("inf")}, 0, 3600, 1000
        self.issued, self.upload_seconds, self.meddle, self.refused = 0, 0, lambda h: False, []
        self.w, self.port, w.s3_port = w, port, port
        self.server = ThreadingHTTPServer(("0.0.0.0", port), type("H", (Handler,), {"cloud": self}), bind_and_activate=False)
        self.server.request_queue_size, self.server.handle_error = 1024, lambda *_: None
        self.server.server_bind(), self.server.server_activate()
        if certificate:
            tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
            tls.load_cert_chain(*certificate)
            self.server.socket = tls.wrap_socket(self.server.socket, server_side=True, do_handshake_on_connect=False)
        threading.Thread(target=self.server.serve_forever, daemon=True).start()

    def now(self):
        return time.time() + self.ahead

    def by_role(self, region):
        """Has a region's nodes and command use a role, as a pod with a service account does."""
        with open(f"{self.w.dir}/web-token", "w") as f:
            f.write("token")
        del region.env["AWS_ACCESS_KEY_ID"], region.env["AWS_SECRET_ACCESS_KEY"]
        region.env.update(AWS_ROLE_ARN="arn:aws:iam::000000000000:role/archive", AWS_WEB_IDENTITY_TOKEN_FILE=f"{self.w.dir}/web-token",
                          AWS_ENDPOINT_URL_STS=f"http://127.0.0.1:{self.port}")


def unstarted(w, name, nodes=3):
    r = Region(w, name, len(w.regions) + 1, nodes, "app", (), "512MiB")
    w.regions.append(r)
    return r


class Handler(BaseHTTPRequestHandler):
    protocol_version, wbufsize = "HTTP/1.1", 1 << 16

    def log_message(self, *_):
        pass

    def answer(self, status, body=b"", **headers):
        body = body.encode() if isinstance(body, str) else body
        self.send_response(status)
        for name, value in {"Content_Length": len(body), **headers}.items():
            self.send_header(name.replace("_", "-"), value)
        self.end_headers()
        if self.command != "HEAD":  # the answer to a HEAD has no body, so no error's code either
            self.wfile.write(body)
        return True

    def refuse(self, status, code):
        self.cloud.refused.append((self.command, code))
        return self.answer(status, f"<Error><Code>{code}</Code><Message>{code}</Message></Error>")

    def serve(self):
        c, url = self.cloud, urllib.parse.urlsplit(self.path)
        arrived, self.body = c.now(), self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.name, query = urllib.parse.unquote(url.path).removeprefix("/west").removeprefix("/"), dict(urllib.parse.parse_qsl(url.query, True))
        if c.meddle(self):
            return
        if self.command == "POST":
            return self.issue(dict(urllib.parse.parse_qsl(self.body.decode()))["Action"])
        key = re.search("Credential=([^/]*)", self.headers.get("Authorization", "Credential=/"))[1]
        if key not in c.keys:
            return self.refuse(403, "InvalidAccessKeyId")
        if arrived > c.keys[key]:
            return self.refuse(400, "ExpiredToken")
        if "location" in query:
            return self.answer(200, "<LocationConstraint/>")
        if "list-type" in query:
            return self.listing(query)
        if self.command == "PUT":
            return self.put()
        if self.command == "DELETE":
            c.files.pop(self.name, None)
            return self.answer(204)
        if (data := c.files.get(self.name)) is None:
            return self.answer(404, "<Error><Code>NoSuchKey</Code></Error>")
        about = dict(ETag=f'"{hashlib.md5(data).hexdigest()}"', Last_Modified=self.date_time_string())
        if part := re.fullmatch(r"bytes=(\d+)-(\d+)", self.headers.get("Range", "")):
            return self.answer(206, data[int(part[1]):int(part[2]) + 1], **about)
        self.answer(200, data, **about)

    do_GET = do_PUT = do_HEAD = do_DELETE = do_POST = serve

    def put(self):
        data, rest = self.body, self.body
        if "STREAMING" in self.headers.get("x-amz-content-sha256", ""):
            data = b""
            while size := int(rest[:rest.index(b"\r\n")].split(b";")[0], 16):
                at = rest.index(b"\r\n") + 2
                data, rest = data + rest[at:at + size], rest[at + size + 2:]
        time.sleep(self.cloud.upload_seconds)
        with self.cloud.lock:
            if self.headers.get("If-None-Match") == "*" and self.name in self.cloud.files:
                return self.answer(412, "<Error><Code>PreconditionFailed</Code></Error>")
            self.cloud.files[self.name] = data
        self.answer(200, ETag=f'"{hashlib.md5(data).hexdigest()}"')

    def listing(self, query):
        prefix, after = query.get("prefix", ""), query.get("continuation-token", "")
        found = sorted({prefix + "".join(n[len(prefix):].partition("/")[:2]) for n in list(self.cloud.files) if n.startswith(prefix)})
        found = [n for n in found if n > after]
        page, more = found[:self.cloud.page], len(found) > self.cloud.page
        items = "".join(f"<CommonPrefixes><Prefix>{urllib.parse.quote_plus(n, '/')}</Prefix></CommonPrefixes>" if n.endswith("/")
                        else f"<Contents><Key>{urllib.parse.quote_plus(n, '/')}</Key></Contents>" for n in page)
        self.answer(200, f"<ListBucketResult><EncodingType>url</EncodingType><IsTruncated>{str(more).lower()}</IsTruncated>{items}"
                    + (f"<NextContinuationToken>{escape(page[-1])}</NextContinuationToken>" if more else "") + "</ListBucketResult>")

    def issue(self, action):
        c = self.cloud
        with c.lock:
            c.issued += 1
            key, ends = f"role{c.issued}", int(c.now() + c.life)
            c.keys[key] = ends
        self.answer(200, f"<{action}Response><{action}Result><Credentials><AccessKeyId>{key}</AccessKeyId><SecretAccessKey>secret</SecretAccessKey>"
                    f"<SessionToken>t</SessionToken><Expiration>{stamp(ends)}</Expiration></Credentials></{action}Result></{action}Response>")


def mount_share(w, *flags):
    """Returns a folder as its server has it, and where it is mounted."""
    folder, mount, program = f"{w.dir}/exported", tempfile.mkdtemp(dir="/dev/shm"), f"{w.bin}/share"
    os.mkdir(folder)
    if not os.path.exists(program):
        raise RuntimeError("the share's program was not built")
    w.others.append(subprocess.Popen([program, *flags, folder, mount]))
    atexit.register(lambda: subprocess.call(["umount", "-l", mount]) or os.rmdir(mount))
    assert until(lambda: os.path.ismount(mount), 10), "FUSE does not mount"
    return folder, mount


def with_share(case):
    """main, for a case that calls mount_share."""
    if (bin := os.environ.get("REPRO_BIN")) and not os.environ.get("REPRO_MOUNTS"):
        here = os.path.dirname(os.path.abspath(__file__))
        if not os.path.exists(f"{bin}/share") and subprocess.call(["go", "build", "-buildvcs=false", "-o", f"{bin}/share", "."], cwd=f"{here}/share", env=dict(os.environ, GOWORK="off")):
            sys.exit(2)
        os.execvpe("unshare", ["unshare", "--mount", sys.executable, *sys.argv], dict(os.environ, REPRO_MOUNTS="1"))
    main(case)
