#!/usr/bin/env python3
"""Three nodes whose fsyncs take 10 ms. Those of n1 stop returning, just as a burst of documents comes for the actors that it hosts.
n1 says that it gives up its shards. Each of them is then sent one small message, through n2, until that is applied.

--control stalls the same disk under the same number of sends, but small ones. MEMORY, COUNT and SIZE may be set in the environment."""
import ctypes, fcntl, http.client, json, os, platform, shutil, socket, struct, subprocess, sys, tempfile, threading, time

sys.dont_write_bytecode = True
HERE = os.path.dirname(os.path.abspath(__file__))
sys.path.insert(0, "test/bugs")
from cluster import NODES, Cluster

CONTROL = "--control" in sys.argv
MEMORY, COUNT, SIZE = os.environ.get("MEMORY", "256MiB"), int(os.environ.get("COUNT", 90)), int(os.environ.get("SIZE", 100_000))

if sys.argv[1:2] == ["--disk"]:  # runs a program whose fsyncs wait for the word of whoever holds the other end of a socket
    seccomp, fsync, fdatasync = {"x86_64": (317, 74, 75), "aarch64": (277, 82, 83)}[platform.machine()]
    rules = [(0x20, 0, 0, 0), (0x15, 2, 0, fsync), (0x15, 1, 0, fdatasync), (6, 0, 0, 0x7FFF0000), (6, 0, 0, 0x7FC00000)]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *r) for r in rules))
    listener = ctypes.CDLL(None).syscall(seccomp, 1, 8, struct.pack("HP", len(rules), ctypes.addressof(code)))
    with socket.socket(fileno=int(sys.argv[2])) as back:
        socket.send_fds(back, [b"x"], [listener])
    os.execv(sys.argv[3], sys.argv[3:])

if not (bin := os.environ.get("FIND_BIN")):
    with tempfile.TemporaryDirectory() as bin:
        env = dict(os.environ, CGO_ENABLED="0", FIND_BIN=bin)
        if subprocess.call(["go", "build", "-o", f"{bin}/keelhaul", "./cmd/keelhaul"], env=env) or subprocess.call(["go", "build", "-o", f"{bin}/app", f"{HERE}/main.go"], env=env):
            sys.exit(2)
        sys.exit(subprocess.call(["unshare", "--net", "--mount", sys.executable, os.path.abspath(__file__), *sys.argv[1:]], env=dict(env, TMPDIR=bin)))


class SlowDisks(Cluster):
    delay, stalled = 0, None

    def start(self, n):
        ours, theirs = socket.socketpair()
        gossip = [f"127.0.0.1:{8400 + 10 * k}" for k in NODES]
        with open(f"{self.dir}/n{n}.log", "a") as log, ours, theirs:
            self.process[n] = subprocess.Popen(
                [sys.executable, os.path.abspath(__file__), "--disk", str(theirs.fileno()), f"{self.bin}/app", "serve", "--insecure", "--name", f"n{n}", "--machine", f"m{n}",
                 "--data", f"{self.dir}/n{n}", "--listen", gossip[n - 1], "--http", f"127.0.0.1:{7700 + n}", "--join", ",".join(gossip), *self.flags],
                stdout=log, stderr=log, pass_fds=[theirs.fileno()])
            ours.settimeout(10)
            threading.Thread(target=self.disk, args=(n, socket.recv_fds(ours, 1, 1)[1][0]), daemon=True).start()

    def disk(self, n, listener):
        while not self.closed:
            try:
                call = fcntl.ioctl(listener, 0xC0502100, call := bytearray(80)) or call
                if n != self.stalled:
                    time.sleep(self.delay)
                    fcntl.ioctl(listener, 0xC0182101, bytearray(call[:8] + struct.pack("qiI", 0, 0, 1)))
            except OSError:
                time.sleep(0.01)


def play(c):
    hosted = {}
    for i in range(max(400, 4 * COUNT)):
        if (p := c.placement(f"shipment/k{i}"))["host"] == "n1":
            hosted.setdefault(p["shard"], []).append(f"shipment/k{i}")
    probes = {shard: actors.pop() for shard, actors in hosted.items()}
    assert probes and all(c.send(2, a, "attach", "before") == 200 for a in probes.values()), "the cluster does not serve"
    body = json.dumps({"Document": os.urandom(10 if CONTROL else SIZE // 2).hex()}).encode()
    burst = [a for some in zip(*hosted.values()) for a in some][:COUNT]

    def attach(actor):
        try:
            h = http.client.HTTPConnection("127.0.0.1", 7701, timeout=10)
            h.request("POST", f"/v1/actors/{actor}/attach", body, {"Idempotency-Key": "document"})
            h.getresponse().read()
        except (OSError, http.client.HTTPException):
            pass

    c.delay, c.stalled, began, waited, last = 0.01, 1, time.time(), {}, {}
    for actor in burst:
        threading.Thread(target=attach, args=(actor,), daemon=True).start()

    def probe(shard):
        time.sleep(3)
        while time.time() - began < 80:
            last[shard] = c.request(2, "POST", f"/v1/actors/{probes[shard]}/attach", {}, {"Idempotency-Key": "after", "Keelhaul-Timeout-Ms": "1000"}, 5)
            if last[shard][0] == 200:
                break
            refusals[shard] = last[shard]
            time.sleep(0.2)
        waited[shard] = round(time.time() - began, 1)
    refusals, threads = {}, [threading.Thread(target=probe, args=(shard,)) for shard in probes]
    [t.start() for t in threads], [t.join() for t in threads]
    assert "the disk has stalled" in open(f"{c.dir}/n1.log").read(), "n1 did not notice its stall"
    worst = max(waited, key=waited.get)
    told = f"seconds from the stall until each shard of n1 took a small send: {waited}; n1 {'still runs' if c.process[1].poll() is None else 'has exited'}"
    if waited[worst] <= 20:  # 2 s to notice, the 15 s, and some to spare
        return False, told
    return True, f"{told}; until then: {refusals[worst][0]} {json.loads(refusals[worst][1])['detail']!r}"


subprocess.check_call("ip link set lo up && mount -t tmpfs pages /dev/shm", shell=True)
played, began = [], time.time()
for attempt in range(2 if CONTROL else 5):
    if time.time() - began > 85:
        break
    c = SlowDisks(bin, "app", "--memory", MEMORY)
    try:
        shows, seen = play(c.__enter__())
    except (AssertionError, OSError, IndexError) as e:
        print(f"try {attempt + 1} could not be set up: {e!r}")
        continue
    finally:
        c.closed = True
        for n in c.process:
            c.stop(n)
        shutil.rmtree(c.dir)
    if shows:
        print(f"BUG: in try {attempt + 1}, {seen}")
        sys.exit(1)
    played.append(seen)
if played:
    print("held:", " | ".join(played))
sys.exit(0 if played else 2)
