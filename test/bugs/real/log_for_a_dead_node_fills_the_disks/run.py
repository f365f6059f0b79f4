#!/usr/bin/env python3
"""Three nodes on disks of 1 GiB, and 32 actors with 8 MiB of state in all, which each turn replaces. One node is killed, and the load goes on.
--control kills no node."""
import os, subprocess, sys, tempfile, threading, time

sys.dont_write_bytecode = True
HERE = os.path.dirname(os.path.abspath(__file__))
sys.path.insert(0, "test/bugs")
from cluster import NODES, Cluster

CONTROL, DISK_MIB, TURNS = "--control" in sys.argv, 1024, 6000
if not (bin := os.environ.get("FIND_BIN")):
    with tempfile.TemporaryDirectory() as bin:
        env = dict(os.environ, CGO_ENABLED="0", FIND_BIN=bin)
        if subprocess.call(["go", "build", "-o", f"{bin}/keelhaul", "./cmd/keelhaul"], env=env) or subprocess.call(["go", "build", "-o", f"{bin}/plans", f"{HERE}/main.go"], env=env):
            sys.exit(2)
        sys.exit(subprocess.call(["unshare", "--net", "--mount", sys.executable, os.path.abspath(__file__), *sys.argv[1:]], env=dict(env, TMPDIR=bin)))


def play(c):
    used = lambda n: (s := os.statvfs(f"{c.dir}/n{n}")) and (s.f_blocks - s.f_bavail) * s.f_frsize >> 20
    done, peak = [0], [0]

    def load(turns, seconds):
        end, last = time.time() + seconds, [time.time()]

        def work(w):
            while done[0] < turns and time.time() < min(end, last[0] + 10):
                if c.send(w % 2 + 1, f"plan/p{done[0] % 8 * 4 + w}", "replan", f"{w}/{time.time()}") == 200:
                    done[0], last[0] = done[0] + 1, time.time()
                else:
                    time.sleep(0.1)
                peak[0] = max(peak[0], used(1))
        threads = [threading.Thread(target=work, args=(w,)) for w in range(4)]
        [t.start() for t in threads], [t.join() for t in threads]

    load(300, 20)
    before = used(1)
    if not CONTROL:
        c.stop(3)
    load(TURNS, 75)
    began, answers = time.time(), []
    while time.time() - began < 70 and answers[-10:] != [200] * 10:  # long enough for the flush that reclaims space
        answers.append(c.send(len(answers) % 2 + 1, f"plan/b{len(answers)}", "add", "x"))
        time.sleep(0.2)
    exited = [n for n in (1, 2) if c.process[n].poll() is not None]
    seen = (f"{done[0]} turns on 8 MiB of state; n1's disk went from {before} to at most {peak[0]} of {DISK_MIB} MiB, and has {used(1)} now; then {answers.count(200)} of {len(answers)} "
            f"tiny sends to other actors were served in {time.time() - began:.0f} s ({answers.count(429)} got 429); survivors that exited: {exited}")
    shows = bool(exited) or answers[-10:] != [200] * 10
    assert shows or done[0] * 256 >> 10 > DISK_MIB, "the load was too slow: " + seen
    return shows, seen


subprocess.check_call("ip link set lo up && mount -t tmpfs pages /dev/shm", shell=True)
c = Cluster(bin, "plans", "--memory", "512MiB")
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
