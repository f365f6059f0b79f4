#!/usr/bin/env python3
"""A burst of messages of 3 kB fills three small disks with history, until sends are refused. The burst ends, and all of that history expires.
With --control the burst stops short of the disks' reserve."""
import base64, json, os, shutil, subprocess, sys, tempfile, time

sys.dont_write_bytecode = True
HERE = os.path.dirname(os.path.abspath(__file__))
sys.path.insert(0, "test/bugs")
from cluster import NODES, Cluster

CONTROL, ACTORS, RETENTION, PATIENCE = "--control" in sys.argv, 50, 28, 110


class SmallDisks(Cluster):
    def start(self, n):
        os.mkdir(f"{self.dir}/n{n}")
        subprocess.check_call(["mount", "-t", "tmpfs", "-o", "size=400m", "tmpfs", f"{self.dir}/n{n}"])
        super().start(n)

    def stop(self, n):
        super().stop(n)
        subprocess.call(["umount", f"{self.dir}/n{n}"])

    def cli(self, *args):
        return super().cli(*args, *["--retention", f"{RETENTION}s"] * (args[0] == "init"))

    def used(self):
        return [shutil.disk_usage(f"{self.dir}/n{n}").used >> 20 for n in NODES]


def text(size):
    return {"Text": base64.b64encode(os.urandom(size)).decode()}


def burst(c, round):
    sends = [dict(type="inbox", key=f"a{k % ACTORS}", message="note", id=f"{round}-{k}", body=text(2400)) for k in range(200)]
    return c.request(1, "POST", "/v1/batch", {"sends": sends})[1]


def history(c):
    return sum(len(json.loads(c.get(1, f"/v1/actors/inbox/a{k}/history?limit=1")[1])["turns"]) for k in range(ACTORS))


def run(c):
    taken, refused = 0, 0
    for round in range(200 if CONTROL else 2000):
        answer = burst(c, round)
        taken, refused = taken + answer.count(b'"status":200'), refused + 1 if answer.count(b"nearly full") == 200 else 0
        if refused == 5:
            break
        time.sleep(0.2 if refused else 0.02)
    assert CONTROL or refused == 5, "the disks did not fill"
    full = c.used()
    assert c.until(lambda: history(c) == 0, 3 * RETENTION), "the history did not expire"
    expired, answers = time.time(), []
    while time.time() < expired + PATIENCE and 200 not in answers:
        answers.append(c.send(1, "inbox/other", "note", f"{len(answers)}", text(6000)))
        time.sleep(2)
    assert all(c.process[n].poll() is None for n in NODES), "a node has exited"
    return 200 not in answers, (f"{taken} messages took the disks to {full} MiB of 400. {time.time() - expired:.0f} s after the last of their history had expired the disks "
                                f"were at {c.used()} MiB, and {answers.count(429)} of {len(answers)} sends of 8 kB had got 429")


def main():
    if not (bin := os.environ.get("REPRO_BIN")):
        with tempfile.TemporaryDirectory() as bin:
            static = dict(os.environ, CGO_ENABLED="0")
            if any(subprocess.call(["go", "build", "-o", f"{bin}/{name}", source], env=static) for name, source in (("keelhaul", "./cmd/keelhaul"), ("app", f"{HERE}/main.go"))):
                sys.exit(2)
            sys.exit(subprocess.call(["unshare", "--net", "--mount", sys.executable, os.path.abspath(__file__), *sys.argv[1:]], env=dict(os.environ, REPRO_BIN=bin)))
    subprocess.check_call(["ip", "link", "set", "lo", "up"])
    try:
        with SmallDisks(bin, "app", "--memory", "1GiB") as c:
            shows, seen = run(c)
    except Exception as e:
        print(f"could not be set up: {e!r}")
        sys.exit(2)
    print("BUG:" if shows else "held:", seen)
    sys.exit(int(shows))


main()
