#!/usr/bin/env python3
"""A million timers of one slow actor come due while clients keep the nodes busy. Two small actors have a timer every 100 ms.
With --control the slow actor has 5,000, which keep it just as busy."""
import http.client, json, os, subprocess, sys, tempfile, threading, time

sys.dont_write_bytecode = True
HERE = os.path.dirname(os.path.abspath(__file__))
sys.path.insert(0, "test/bugs")
from cluster import Cluster

TIMERS = 5_000 if "--control" in sys.argv else 1_000_000
WATCH = 40  # seconds


def now():
    return int(time.time() * 1000)


def state(c, actor):
    for _ in range(100):
        status, body = c.get(1, f"/v1/actors/{actor}")
        if status == 200:
            return json.loads(body)["state"]
        time.sleep(0.1)
    raise AssertionError(f"{actor}: {status} {body}")


def plan(c, actor, id, **body):
    assert c.until(lambda: c.send(1, actor, "plan", id, body) == 200), f"{actor} did not take its plan"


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
    home, others = c.placement("account/large"), [f"account/small{k}" for k in range(999)]
    small = next(a for a in others if c.placement(a)["shard"] == home["shard"])
    apart = next(a for a in others if (p := c.placement(a))["shard"] != home["shard"] and p["host"] == home["host"])
    due = now() + 8000 + TIMERS // 30
    for k in range(TIMERS // 1000):
        plan(c, "account/large", f"p{k}", N=1000, AtMs=due)
    for actor in (small, apart):
        plan(c, actor, "p", N=10 * WATCH, AtMs=due - 1000, StepMs=100)
    assert now() < due - 3000, "the machine is too slow to set the timers"
    time.sleep((due - 3000 - now()) / 1000)

    end, served, other, gaps = due / 1000 + WATCH, [], [], still()

    def load(k):  # one batch of 100 under way
        for round in range(10**6):
            if time.time() > end:
                return
            sends = [dict(type="account", key=f"w{k}-{j}", message="work", id=f"{round:06}", body={}) for j in range(100)]
            ok = c.request(k % 3 + 1, "POST", "/v1/batch", {"sends": sends}, timeout=10)[1].count(b'"status":200')
            served.append(ok), other.append(100 - ok)

    threads = [threading.Thread(target=load, args=(k,), daemon=True) for k in range(9)]
    [t.start() for t in threads]
    time.sleep(end - 1 - time.time())
    seen, large, elsewhere = state(c, small), state(c, "account/large"), state(c, apart)["LatestMs"] / 1000
    waiting = now() - (due - 1000 + 100 * seen["Fired"]) if seen["Fired"] < seen["Set"] else 0
    [t.join() for t in threads]
    assert gaps[0] < 3 and elsewhere < 5, "the machine has stood still"
    late = max(seen["LatestMs"], waiting) / 1000
    return late > 15, (f"beside a slow actor with {TIMERS} due timers, of which it had taken {large['Fired']}, another actor's timer was {late:.1f} s late, "
                       f"and {seen['Fired']} of its {seen['Set']} had fired; in another shard of that host none was over {elsewhere:.1f} s late; clients had {sum(served)} sends served meanwhile, and {sum(other)} not")


def main():
    if not (bin := os.environ.get("REPRO_BIN")):
        with tempfile.TemporaryDirectory() as bin:
            static = dict(os.environ, CGO_ENABLED="0")
            if any(subprocess.call(["go", "build", "-o", f"{bin}/{name}", source], env=static) for name, source in (("keelhaul", "./cmd/keelhaul"), ("app", f"{HERE}/main.go"))):
                sys.exit(2)
            # One processor for each node, so that little load keeps it busy.
            sys.exit(subprocess.call(["unshare", "--net", sys.executable, os.path.abspath(__file__), *sys.argv[1:]], env=dict(os.environ, REPRO_BIN=bin, GOMAXPROCS="1")))
    subprocess.check_call(["ip", "link", "set", "lo", "up"])
    try:
        with Cluster(bin, "app", "--memory", "1GiB") as c:
            shows, seen = run(c)
    except Exception as e:
        print(f"could not be set up: {e!r}")
        sys.exit(2)
    print("BUG:" if shows else "held:", seen)
    sys.exit(int(shows))


main()
