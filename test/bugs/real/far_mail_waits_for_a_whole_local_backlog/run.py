#!/usr/bin/env python3
"""Three nodes, no fault. Eight actors have a backlog of bills for one receiver, which takes 10 ms for each. All nine are on n2.
Meanwhile an actor on n1 mails that receiver 130 quick letters, which are mail of another kind. That is two more than one delivery holds.
--control puts the letters' sender on n2 too."""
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
    with Net(tmp, tmp, 3, "--memory 4GiB") as c:
        [receiver], [*billers, near], [far] = c.hosted("receiver", 2, 1), c.hosted("sender", 2, 9), c.hosted("sender", 1, 1)
        sender, state = near if CONTROL else far, lambda: c.state(2, f"receiver/{receiver}") or {}
        for key in billers:
            assert c.send(2, f"sender/{key}/bills", {"To": receiver, "Count": 1000, "Ms": 10})[0] == 200
        time.sleep(10)
        assert c.send(1, f"sender/{sender}/post", {"To": receiver, "Letters": 130, "Bytes": 1})[0] == 200
        before, began, steps = state().get("Bills"), time.time(), {}

        def arrived():
            steps.setdefault(count := state().get("Count"), f"{time.time() - began:.0f} s")
            return count == 130
        took = until(arrived, 110, 0.5)
        assert c.placement(1, f"receiver/{receiver}")["host"] == "n2", "the receiver has moved"
        after = state().get("Bills")
        return not took or after >= 7000, f"letters applied, and since when: {steps}; meanwhile the bills went from {before} to {after} of 8000"


try:
    shows, seen = play()
except Exception as e:
    print("could not be set up:", repr(e))
    sys.exit(2)
print("BUG:" if shows else "held:", seen)
sys.exit(int(shows))
