#!/usr/bin/env python3
"""Three nodes on disks of 800 MiB, of which over a third is free, as the runbook asks. One byte of a table of n3 rots.
--control empties n3's folder instead, which shows that the disk has room for its replicas."""
import base64, glob, json, os, signal, subprocess, sys, tempfile, time

sys.dont_write_bytecode = True
HERE = os.path.dirname(os.path.abspath(__file__))
sys.path.insert(0, "test/bugs")
from cluster import NODES, Cluster

CONTROL, DISK_MIB = "--control" in sys.argv, 800
if not (bin := os.environ.get("FIND_BIN")):
    with tempfile.TemporaryDirectory() as bin:
        env = dict(os.environ, CGO_ENABLED="0", FIND_BIN=bin)
        if subprocess.call(["go", "build", "-o", f"{bin}/keelhaul", "./cmd/keelhaul"], env=env) or subprocess.call(["go", "build", "-o", f"{bin}/ledgers", f"{HERE}/main.go"], env=env):
            sys.exit(2)
        sys.exit(subprocess.call(["unshare", "--net", "--mount", sys.executable, os.path.abspath(__file__), *sys.argv[1:]], env=dict(env, TMPDIR=bin)))


def play(c):
    used = lambda n: (s := os.statvfs(f"{c.dir}/n{n}")) and (s.f_blocks - s.f_bavail) * s.f_frsize >> 20
    for i in range(2200):
        document = base64.b64encode(os.urandom(150_000)).decode()
        assert c.until(lambda: c.send(1, f"ledger/l{i}", "fee", "x", {"Name": "x", "Document": document}) == 200), "a send failed"
    time.sleep(8)
    c.stop(3, signal.SIGTERM)
    before = used(3)
    assert DISK_MIB * 0.5 < before < DISK_MIB * 2 / 3, f"{before} MiB are used"
    if CONTROL:
        subprocess.check_call(f"rm -r {c.dir}/n3/*", shell=True)
    else:
        with open(max(glob.glob(f"{c.dir}/n3/store-v2/*.sst"), key=os.path.getsize), "r+b") as f:
            f.seek(-20, os.SEEK_END)
            byte = f.read(1)[0]
            f.seek(-20, os.SEEK_END)
            f.write(bytes([byte ^ 1]))
    c.start(3)
    began, exits, shards = time.time(), 0, None
    while time.time() - began < 100:
        time.sleep(1)
        if c.process[3].poll() is not None:
            exits += 1
            c.start(3)
        shards = json.loads(c.get(1, "/v1/cluster")[1])["shards"]
        log = open(f"{c.dir}/n3.log").read()
        if time.time() - began > 10 and (CONTROL or "set the old data aside" in log) and not shards["under_replicated"]:
            return False, f"n3 had {before} of {DISK_MIB} MiB, and was rebuilt within {time.time() - began:.0f} s"
    assert CONTROL or "set the old data aside" in log, "the damage was not found"
    return True, (f"n3 had {before} of {DISK_MIB} MiB in use; 100 s after its restart ({exits} exits) it has {used(3)}, {shards['under_replicated']} of {shards['total']} shards "
                  f"are still under-replicated, and its log has said {log.count('too full for a new replica')} times that the disk is too full for a new replica")


subprocess.check_call("ip link set lo up && mount -t tmpfs pages /dev/shm", shell=True)
c = Cluster(bin, "ledgers", "--memory", "256MiB")
for n in NODES:
    subprocess.check_call(f"mkdir {c.dir}/n{n} && mount -t tmpfs -o size={DISK_MIB}m disk {c.dir}/n{n}", shell=True)
try:
    shows, seen = play(c.__enter__())
    print("BUG:" if shows else "held:", seen)
    code = int(shows)
except AssertionError as e:
    print("could not be set up:", e)
    code = 2
finally:
    for n in c.process:
        c.stop(n)
sys.exit(code)
