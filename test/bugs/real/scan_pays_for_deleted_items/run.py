#!/usr/bin/env python3
"""A queue has 1,000 jobs left, after 500,000 before them were deleted. A turn then takes its first 100, one by one.
With --control all 501,000 are still there."""
import json, os, subprocess, sys, tempfile, threading, time

sys.dont_write_bytecode = True
HERE = os.path.dirname(os.path.abspath(__file__))
sys.path.insert(0, "test/bugs")
from cluster import Cluster

CONTROL, GONE, STEP = "--control" in sys.argv, 500_000, 5_000


def send(c, message, id, n):
    assert c.until(lambda: c.send(1, "queue/jobs", message, id, {"N": n}) == 200), f"{message} {id} was not taken"


def still(gaps=[0]):
    """Notes for how long this machine has ever stood still, which would spoil the figures."""
    def watch():
        while True:
            before = time.time()
            time.sleep(0.1)
            gaps[0] = max(gaps[0], time.time() - before)
    threading.Thread(target=watch, daemon=True).start()
    return gaps


def run(c):
    for k in range(GONE // STEP):
        send(c, "add", f"a{k}", STEP)
        if not CONTROL:
            send(c, "cancel", f"c{k}", STEP)
    send(c, "add", "last", 1000)
    time.sleep(2)
    length = json.loads(c.get(1, "/v1/actors/queue/jobs/collections/jobs?limit=1")[1])["length"]
    began, answers, gaps = time.time(), [], still()
    while time.time() < began + 60:
        sent = time.time()
        status, body = c.request(1, "POST", "/v1/actors/queue/jobs/take", {"N": 100}, {"Idempotency-Key": "take", "Keelhaul-Timeout-Ms": "10000"})
        assert gaps[0] < 1.5 or answers.count(500) > 2, "the machine has stood still"
        if status == 200:
            took = time.time() - sent
            return took > 1 or 500 in answers, f"in a queue of {length} jobs, a turn that takes 100 took {took * 1000:.0f} ms, after {len(answers)} failures"
        answers.append(status)
        time.sleep(3)
    assert 500 in answers, answers
    return True, (f"in a queue of {length} jobs, from which {GONE} had been deleted earlier, a turn that takes 100 failed for a whole minute on an idle cluster: "
                  f"{answers.count(500)} of {len(answers)} tries got 500, the last with {json.loads(body)['detail']!r}")


def main():
    if not (bin := os.environ.get("REPRO_BIN")):
        with tempfile.TemporaryDirectory() as bin:
            static = dict(os.environ, CGO_ENABLED="0")
            if any(subprocess.call(["go", "build", "-o", f"{bin}/{name}", source], env=static) for name, source in (("keelhaul", "./cmd/keelhaul"), ("app", f"{HERE}/main.go"))):
                sys.exit(2)
            sys.exit(subprocess.call(["unshare", "--net", sys.executable, os.path.abspath(__file__), *sys.argv[1:]], env=dict(os.environ, REPRO_BIN=bin)))
    subprocess.check_call(["ip", "link", "set", "lo", "up"])
    try:
        with Cluster(bin, "app", "--memory", "4GiB") as c:  # the default on a machine with 6 GiB or more
            shows, seen = run(c)
    except Exception as e:
        print(f"could not be set up: {e!r}")
        sys.exit(2)
    print("BUG:" if shows else "held:", seen)
    sys.exit(int(shows))


main()
