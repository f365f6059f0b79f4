#!/usr/bin/env python3
"""Five nodes with five replicas, under a light load. Each fsync of every node takes 1.7 s, which is no stall. Then n1 is killed, and its actors are timed.

--control leaves the disks fast. DELAY may be set in the environment."""
import ctypes, fcntl, os, platform, shutil, socket, struct, subprocess, sys, tempfile, threading, time

sys.dont_write_bytecode = True
HERE = os.path.dirname(os.path.abspath(__file__))
sys.path.insert(0, "test/bugs")
import cluster
from cluster import Cluster

NODES = cluster.NODES = (1, 2, 3, 4, 5)

CONTROL = "--control" in sys.argv
DELAY = float(os.environ.get("DELAY", 1.7))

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
    delay = 0

    def cli(self, *args):
        return super().cli(*args, *["--replicas", "5"] * (args[0] == "init"))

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
                threading.Timer(self.delay, self.proceed, (listener, call)).start()
            except OSError:
                time.sleep(0.01)

    def proceed(self, listener, call):
        try:
            fcntl.ioctl(listener, 0xC0182101, bytearray(call[:8] + struct.pack("qiI", 0, 0, 1)))
        except OSError:
            pass


def play(c):
    actors = {}
    for i in range(200):
        p = c.placement(f"shipment/k{i}")
        actors.setdefault(p["shard"], (f"shipment/k{i}", p["host"]))
    killed, waited = [], {}

    def load(shard):
        actor, host = actors[shard]
        for i in range(10_000):
            asked = time.time()
            while c.send(2, actor, "attach", f"id{i}") != 200:
                if c.closed:
                    return
                time.sleep(0.05)
            if killed and asked > killed[0] - 0.3 and time.time() > killed[0] + 0.05 and host == "n1":
                waited.setdefault(shard, round(time.time() - killed[0], 1))
            if c.closed:
                return
            time.sleep(0.2)
    for shard in actors:
        threading.Thread(target=load, args=(shard,), daemon=True).start()
    c.delay = 0 if CONTROL else DELAY
    time.sleep(4)
    hosted = [shard for shard, (actor, host) in actors.items() if host == "n1" == c.placement(actor)["host"]]
    assert hosted, "n1 hosts nothing"
    c.stop(1)
    killed.append(time.time())
    c.until(lambda: all(shard in waited for shard in hosted), 50)
    assert "the disk has stalled" not in open(f"{c.dir}/n3.log").read(), "the disk of n3 counted as stalled"
    waits = {shard: waited.get(shard, 50) for shard in hosted}
    return max(waits.values()) > 15, f"seconds from the kill of n1 until each of its shards acknowledged a send: {waits}"


subprocess.check_call("ip link set lo up && mount -t tmpfs pages /dev/shm", shell=True)
played = []
for attempt in range(2):
    c = SlowDisks(bin, "app", "--memory", "512MiB")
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
        print(f"BUG: in try {attempt + 1}, with fsyncs of {DELAY} s, {seen}")
        sys.exit(1)
    played.append(seen)
if played:
    print("held:", " | ".join(played))
sys.exit(0 if played else 2)
