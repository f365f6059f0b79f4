"""Parcelwise nodes on loopback, and a few requests, for the finds about the feed."""
import http.client, json, os, subprocess, sys, time, uuid

sys.path.insert(0, os.path.join(os.path.dirname(os.path.realpath(__file__)), "..", "frame_rig"))
import frame
from frame import CONTROL, ENV, until  # noqa: F401


class Nodes:
    def __init__(self, dir, count, *flags, init=(), program="parcelwise"):
        self.dir, self.all, self.flags, self.init, self.program, self.process = dir, range(1, count + 1), flags, init, program, {}

    def __enter__(self):
        try:
            for n in self.all:
                self.start(n, *self.flags)
            assert self.cli(1, "init", "--nodes", str(len(self.all)), "--wait", "60s", *self.init).returncode == 0, "init failed"
            self.healthy()
            return self
        except BaseException:
            self.__exit__()
            raise

    def __exit__(self, *_):
        for n in self.process:
            self.stop(n)

    def ip(self, n):
        return "127.0.0.1"

    def prefix(self, n):
        return []

    def url(self, n):
        return f"http://{self.ip(n)}:{7700 + n}"

    def start(self, n, *flags):
        peer = lambda k: f"{self.ip(k)}:{8400 + 10 * k}"
        with open(f"{self.dir}/n{n}.log", "a") as log:
            self.process[n] = subprocess.Popen(
                [*self.prefix(n), f"{frame.BIN}/{self.program}", "serve", "--insecure", "--name", f"n{n}", "--machine", f"m{n}", "--data", f"{self.dir}/n{n}",
                 "--listen", peer(n), "--http", f"{self.ip(n)}:{7700 + n}", "--join", ",".join(map(peer, self.all)), *frame.FLAGS, *flags], stdout=log, stderr=log, env=ENV)

    def stop(self, n, signal=9):
        self.process[n].send_signal(signal)
        self.process[n].wait()

    def cli(self, n, *args):
        return frame.cli("--url", self.url(n), *args)

    def healthy(self):
        assert until(lambda: all(self.request(n, "GET", "/readyz")[0] == 200 for n in self.all) and self.cli(1, "status", "--check").returncode == 0, 60), "the cluster is not healthy"

    def request(self, n, method, path, body=None, headers={}):
        """Returns the status, which is 0 without an answer, and the JSON."""
        c = http.client.HTTPConnection(self.ip(n), 7700 + n, timeout=30)
        try:
            c.request(method, path, body if body is None or isinstance(body, bytes) else json.dumps(body), headers)
            answer = c.getresponse()
            text = answer.read()
            return answer.status, json.loads(text) if text.startswith(b"{") else {}
        except (OSError, http.client.HTTPException):
            return 0, {}
        finally:
            c.close()

    def pay(self, n, keys, ms=5000):
        """Gives each of these shipments a turn, and returns the positions of those that were acknowledged."""
        sends = [dict(type="shipment", key=key, message="payment", id=uuid.uuid4().hex, body={"cents": 1}) for key in keys]
        results = self.request(n, "POST", "/v1/batch", {"sends": sends}, {"Keelhaul-Timeout-Ms": str(ms)})[1].get("results", [])
        return {key: r["position"] for key, r in zip(keys, results) if r["status"] == 200}

    def feed(self, n, **query):
        return self.request(n, "POST", "/v1/feed", {"types": ["shipment"], **query})

    def placement(self, n, key):
        return self.request(n, "GET", f"/v1/actors/shipment/{key}/placement")[1]
