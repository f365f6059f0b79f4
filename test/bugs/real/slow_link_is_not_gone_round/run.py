#!/usr/bin/env python3
"""Three nodes. The link between n1 and n2 carries 10 Mbit/s; both have fast links to n3. For 45 s, ten actors on n1 mail ten on n2
100 letters of 10 kB a second, and a client sends n1 one small message a second for an eleventh. --lossy drops 15% of that link's packets instead.
--control cuts the link altogether."""
import collections, os, subprocess, sys, tempfile, threading, time

HERE, CONTROL = os.path.dirname(os.path.abspath(__file__)), "--control" in sys.argv
if not (tmp := os.environ.get("FIND_TMP")):
    with tempfile.TemporaryDirectory() as tmp:
        env = dict(os.environ, CGO_ENABLED="0", FIND_TMP=tmp, PYTHONDONTWRITEBYTECODE="1")
        if any(subprocess.call(["go", "build", "-o", f"{tmp}/{name}", source], env=env) for name, source in (("keelhaul", "./cmd/keelhaul"), ("app", f"{HERE}/main.go"))):
            sys.exit(2)
        sys.exit(subprocess.call(["unshare", "--net", "--mount", sys.executable, os.path.abspath(__file__), *sys.argv[1:]], env=env))

sys.path.insert(0, "test/bugs")
from net import Net, until


def play():
    with Net(tmp, tmp, 3) as c:
        senders, (*receivers, bystander) = c.hosted("sender", 1, 10), c.hosted("receiver", 2, 11)
        for a, b in (1, 2), (2, 1):
            c.drop(a, b) if CONTROL else c.drop(a, b, "numgen random mod 100 < 15") if "--lossy" in sys.argv else c.narrow(a, b, "10mbit")
        began, sent, small = time.time(), 0, collections.Counter()

        def send_small():
            while time.time() - began < 45:
                small[c.send(1, f"receiver/{bystander}/letter", {})[0]] += 1
                time.sleep(1)
        (client := threading.Thread(target=send_small)).start()
        for i in range(4500):
            sent += c.send(1, f"sender/{senders[i % 10]}/post", {"To": receivers[i % 10], "Letters": 1, "Bytes": 10_000})[0] == 200
            time.sleep(max(0, began + i / 100 - time.time()))
        client.join()
        assert sent > 4000 and time.time() - began < 60, "the senders did not keep up"
        states = lambda: [c.state(3, f"receiver/{r}") for r in receivers]
        count = lambda: sum(s["Count"] for s in states() if s)
        done = until(lambda: count() >= sent, 16, 1)
        latest = max(s["LatestMs"] for s in states() if s) / 1000
        return not done or latest > 15, (f"{count()} of {sent} letters applied {done or 16:.0f} s after the last was sent; the slowest of those took {latest:.0f} s; "
                                         f"the small sends got {dict(small)}")


try:
    shows, seen = play()
except Exception as e:
    print("could not be set up:", repr(e))
    sys.exit(2)
print("BUG:" if shows else "held:", seen)
sys.exit(int(shows))
