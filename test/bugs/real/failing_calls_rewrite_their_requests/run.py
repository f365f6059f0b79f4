#!/usr/bin/env python3
"""Calls gather for a service that does not answer. It then refuses connections, so each attempt fails at once. Are other actors held up?
With --control it stays silent, so that as many calls wait, and few attempts are made."""
import collections, json, os, subprocess, sys, tempfile, time
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
HERE = os.path.dirname(os.path.abspath(__file__))
sys.path.insert(0, "test/bugs")
from cluster import NODES, Cluster

CONTROL = "--control" in sys.argv
CALLS, BYTES, PROBES = 3000, 200_000, 60


def traffic(seconds):
    sent = lambda: next(int(line.split()[1]) for line in open("/proc/net/dev") if "lo:" in line)
    before = sent()
    time.sleep(seconds)
    return (sent() - before) / seconds / 1e6


def probe(c, k):
    """A client's small send for an unrelated actor, with the usual time-out."""
    time.sleep(k / 3)
    status, body = c.request(k % 3 + 1, "POST", f"/v1/actors/desk/sound{k}/note", {}, {"Idempotency-Key": "note"}, 10)
    return f"{status} {json.loads(body)['detail'][:75]}" if status > 200 else str(status)


def written(c):
    return sum(int(line.split()[1]) for n in NODES for line in open(f"/proc/{c.process[n].pid}/io") if line.startswith("write_bytes"))


def run(c):
    for k in range(CALLS):
        assert c.until(lambda: c.send(k % 3 + 1, f"desk/d{k}", "file", "file", {"Text": os.urandom(BYTES // 2).hex()}) == 200, 30)
    if not CONTROL:
        open(os.environ["REFUSES"], "w").close()
    time.sleep(20)
    before = written(c)
    idle = traffic(10)
    writes = (written(c) - before) / 10e6
    with ThreadPoolExecutor(PROBES) as pool:
        answers = collections.Counter(pool.map(lambda k: probe(c, k), range(PROBES)))
    return answers["200"] < PROBES * 0.9, (
        f"with {CALLS} calls of {BYTES // 1000} kB waiting, the idle nodes send each other {idle:.0f} MB/s and write {writes:.0f} MB/s; "
        f"{PROBES} small sends to other actors, three a second, got {dict(answers)}")


def main():
    if not (bin := os.environ.get("REPRO_BIN")):
        with tempfile.TemporaryDirectory() as bin:
            for name, source in {"keelhaul": "./cmd/keelhaul", "desks": f"{HERE}/main.go"}.items():
                if subprocess.call(["go", "build", "-o", f"{bin}/{name}", source], env=dict(os.environ, CGO_ENABLED="0")):
                    sys.exit(2)
            sys.exit(subprocess.call(["unshare", "--net", "--mount", sys.executable, os.path.abspath(__file__), *sys.argv[1:]], env=dict(os.environ, REPRO_BIN=bin, REFUSES=f"{bin}/refuses")))
    try:
        subprocess.check_call(["ip", "link", "set", "lo", "up"])
        os.mkdir(f"{bin}/pages")
        subprocess.check_call(["mount", "-t", "tmpfs", "none", f"{bin}/pages"])
        with Cluster(bin, "desks", "--memory", "4GiB", "--run-dir", f"{bin}/pages") as c:
            shows, seen = run(c)
    except Exception as e:
        print(f"could not be set up: {e!r}")
        sys.exit(2)
    print("BUG:" if shows else "held:", seen)
    sys.exit(int(shows))


main()
