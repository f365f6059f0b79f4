#!/usr/bin/env python3
"""Six nodes. The link between n1 and n2 carries 1 Mbit/s; all other links are fast. With no other load, an actor on n1 mails
one on n2 two letters of 900 kB, and then one of a few bytes. --control makes the two 200 kB, which cross within 5 s."""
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
    with Net(tmp, tmp, 6, "--memory 4GiB") as c:
        # Neither shard has a replica at the other end, so the link carries only the mail.
        [sender] = c.hosted("sender", 1, 1, where=lambda p: "n2" not in p["replicas"])
        receiver, bystander = c.hosted("receiver", 2, 2, where=lambda p: "n1" not in p["replicas"])
        c.narrow(1, 2, "1mbit"), c.narrow(2, 1, "1mbit")
        for letters, size in (2, 200_000 if CONTROL else 900_000), (1, 1):
            assert c.send(1, f"sender/{sender}/post", {"To": receiver, "Letters": letters, "Bytes": size})[0] == 200
        count, answers = lambda: (c.state(3, f"receiver/{receiver}") or {}).get("Count"), collections.Counter()

        def arrived():
            answers[c.send(1, f"receiver/{bystander}/letter", {})[0]] += 1
            return count() == 3
        took = until(arrived, 75, 0.5)
        sent = int(subprocess.check_output(f"{c.inside(1)} tc -s class show dev eth0", shell=True, text=True).split("Sent ")[1].split()[0])
        seen = f"{count()} of 3 letters applied after {took or 75:.0f} s; {sent / 1e6:.1f} MB crossed the link; small sends by n1 to another actor on n2 got {dict(answers)}"
        if not took:
            c.heal()
            took_then = until(lambda: count() == 3, 20)
            seen += f"; once the link was fast, the last came after {took_then or 20:.1f} s"
        return not took, seen


try:
    shows, seen = play()
except Exception as e:
    print("could not be set up:", repr(e))
    sys.exit(2)
print("BUG:" if shows else "held:", seen)
sys.exit(int(shows))
