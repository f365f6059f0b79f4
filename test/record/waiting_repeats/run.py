#!/usr/bin/env python3
"""One token leaves tiny sends waiting for a predecessor, and then uses their ids for manifests of 1 MB. Each tiny send is now compared
with that body. Another token sends fees, one at a time. --control makes the manifests small. Each node has one processor."""
import collections, http.client, json, os, ssl, subprocess, sys, threading, time

sys.dont_write_bytecode = True
sys.path.insert(0, "test/bugs")
from releases import CONTROL, NODES, Releases, main

ACTORS, DEPTH, COPIES = (int(os.environ.get(k, v)) for k, v in (("ACTORS", 150), ("DEPTH", 7), ("COPIES", 600)))
TLS = ssl._create_unverified_context()


class Secure(Releases):
    def start(self, n):
        self.keys = f"{self.dir}/keys"
        if not os.path.exists(self.keys):
            subprocess.check_output([f"{self.bin}/keelhaul", "keys", "new", self.keys])
            self.tokens = {name: subprocess.check_output([f"{self.bin}/keelhaul", "token", "add", self.keys, name, "--role", "send"], text=True, stderr=subprocess.DEVNULL).strip() for name in ("noisy", "quiet")}
        self.process[n] = subprocess.Popen(
            [f"{self.bin}/{self.release[n]}", "serve", "--keys", self.keys, "--name", f"n{n}", "--machine", f"m{n}", "--data", f"{self.dir}/n{n}", "--memory", "4GiB",
             "--listen", f"127.0.0.1:84{n}0", "--http", f"127.0.0.1:770{n}", "--join", "127.0.0.1:8410,127.0.0.1:8420,127.0.0.1:8430"],
            stderr=open(f"{self.dir}/n{n}.log", "a"), env=dict(os.environ, GOMAXPROCS="1"))

    def cli(self, *args):
        return subprocess.run([f"{self.bin}/keelhaul", "--url", "https://127.0.0.1:7701", "--ca", f"{self.keys}/ca.crt", "--token-file", f"{self.keys}/admin.token", *args], capture_output=True, timeout=60).returncode

    def get(self, n, path):
        return self.caller(n, "quiet")(path, method="GET")

    def caller(self, n, token):
        """Keeps its connection open."""
        conn = http.client.HTTPSConnection("127.0.0.1", 7700 + n, timeout=130, context=TLS)
        def call(path, body=None, id="", method="POST", ms=5000):
            try:
                conn.request(method, path, body, {"Keelhaul-Timeout-Ms": str(ms), "Authorization": f"Bearer {self.tokens[token]}", **({"Idempotency-Key": id} if id else {})})
                answer = conn.getresponse()
                return answer.status, answer.read()
            except (OSError, http.client.HTTPException):
                conn.close()
                return 0, b""
        return call


def manifest(lines):
    for _ in range(DEPTH):
        lines = [{"Parts": lines}]
    return {"Lines": lines}


def waiting_copies(bin):
    with Secure(bin, "program") as c:
        first = json.dumps(manifest([{"Qty": 1}] * (1 if CONTROL else int(os.environ.get("N",100_000)))), separators=(",", ":"))
        spawn = lambda f, *args: threading.Thread(target=f, args=args, daemon=True).start()
        got, firsts = collections.Counter(), []
        def wait(i):
            sends = [dict(type="shipment", key=f"k{i}", message="manifest", id="m", after="never", body=manifest([]))] * COPIES
            status, text = c.caller(i % 3 + 1, "noisy")("/v1/batch", json.dumps({"sends": sends}), ms=120_000)
            got.update([r["status"] for r in json.loads(text)["results"]] if status == 200 else [status])
        def apply(i):
            call = c.caller(i % 3 + 1, "noisy")
            while (status := call(f"/v1/actors/shipment/k{i}/manifest", first, "m", ms=60_000)[0]) != 200 and not c.closed:
                time.sleep(1 + i % 7 / 3)
            firsts.append(status)
        for i in range(ACTORS):
            spawn(wait, i)
            time.sleep(COPIES / 5000)
        time.sleep(2)
        quiet = [c.caller(n, "quiet") for n in NODES]
        assert all(call("/v1/actors/shipment/b/fee", '{"Cents":1}', "f")[0] == 200 for call in quiet)
        logs = {n: len(c.log(n)) for n in NODES}
        for i in range(ACTORS):
            spawn(apply, i)
        start, answers = time.time(), []
        while (began := time.time()) < start + 25:
            status = quiet[len(answers) % 3](f"/v1/actors/shipment/b{began}/fee", '{"Cents":1}', "f")[0]
            answers.append((status, time.time() - began))
            time.sleep(0.05)
        for n in NODES:
            print(*c.log(n)[logs[n]:].splitlines()[:5], sep="\n")
        waits, statuses = sorted(w for _, w in answers), collections.Counter(s for s, _ in answers)
        return statuses[200] < len(answers) * 0.9 or waits[len(waits) // 2] > 0.1, (
            f"in 25 s the quiet token got {dict(statuses)}, with a median wait of {waits[len(waits) // 2]:.3f} s, a 99th percentile of {waits[len(waits) * 99 // 100]:.3f} and {waits[-1]:.1f} at most; the manifests got {dict(collections.Counter(firsts))}, and the copies so far {dict(got)}")


main(__file__, {"program": ["main.go"]}, waiting_copies)
