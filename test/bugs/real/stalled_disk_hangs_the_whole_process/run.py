#!/usr/bin/env python3
"""Three quiet nodes. n1's folder is an ext4 image, which is frozen for 20 s, as a snapshot or a stalled device does. Its actors get a send now and then.
--control does the same, but with the one file `quarantine` of that folder on a tmpfs."""
import collections, os, shutil, subprocess, sys, tempfile, threading, time

sys.dont_write_bytecode = True
sys.path.insert(0, "test/bugs")
from cluster import Cluster

CONTROL = "--control" in sys.argv
if not (bin := os.environ.get("FIND_BIN")):
    with tempfile.TemporaryDirectory() as bin:
        env = dict(os.environ, CGO_ENABLED="0", FIND_BIN=bin)
        if subprocess.call(["go", "build", "-o", bin + "/", "./cmd/keelhaul", "./examples/parcelwise"], env=env):
            sys.exit(2)
        sys.exit(subprocess.call(["unshare", "--net", "--mount", sys.executable, os.path.abspath(__file__), *sys.argv[1:]], env=dict(env, TMPDIR=bin)))
sh = lambda command: subprocess.check_call(command, shell=True)


def play(c):
    actors = [a for a in (f"shipment/s{i}" for i in range(80)) if c.placement(a)["host"] == "n1"][:8]
    assert len(actors) == 8 and c.send(2, actors[0], "payment", "first", {"cents": 1}) == 200, "n1 hosts nothing"
    answers, health = [], []
    sh(f"fsfreeze -f {c.dir}/n1")
    try:
        send = lambda a: answers.append(c.send(2, a, "payment", "x", {"cents": 1}, 15000))
        threads = [threading.Timer(max(i - 1, 0) * 1.1, send, (a,)) for i, a in enumerate(actors)]
        [t.start() for t in threads]
        end = time.time() + 20
        while time.time() < end:
            health.append(c.request(1, "GET", "/healthz", timeout=2)[0])
            time.sleep(1)
        [t.join() for t in threads]
        log = open(f"{c.dir}/n1.log").read()
    finally:
        sh(f"fsfreeze -u {c.dir}/n1")
    seen = (f"sends of a sound handler got {dict(collections.Counter(answers))}; n1's /healthz answered {health.count(200)} of {len(health)} times; "
            f"its log blames a handler {log.count('a handler failed')} times, and the disk {log.count('the disk has stalled')} times")
    return 500 in answers or health[-3:] == [0] * 3, seen


c = Cluster(bin, "parcelwise", "--memory", "256MiB")
try:
    sh(f"ip link set lo up && mount -t tmpfs pages /dev/shm && cd {c.dir} && mkdir n1 && truncate -s 300M image && mkfs.ext4 -q image && mount -o loop image n1")
    if CONTROL:
        sh(f"touch /dev/shm/q {c.dir}/n1/quarantine && mount --bind /dev/shm/q {c.dir}/n1/quarantine")
    shows, seen = play(c.__enter__())
    print("BUG:" if shows else "held:", seen)
    code = int(shows)
except (AssertionError, subprocess.CalledProcessError) as e:
    print("could not be set up:", e)
    code = 2
finally:
    for n in c.process:
        c.stop(n)
sys.exit(code)
