#!/usr/bin/env python3
"""Three new nodes. While n1 saves the table that `init` has made, n2 and n3 are killed and started again, on their own folders.
n1's fsyncs are slowed to 0.7 s, only to hit that moment. --control kills them just after `init` has ended. It needs strace."""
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
    c = Net(tmp, tmp, 3)
    try:
        subprocess.check_call(f"ip link set lo up && ip link add br0 type bridge && ip addr add 10.9.0.100/24 dev br0 && ip link set br0 up && "
                              f"mkdir {tmp}/run && mount -t tmpfs run {tmp}/run", shell=True)
        for n in c.nodes:
            c.start(n)
        assert until(lambda: len(c.request(1, "GET", "/v1/cluster")[1].get("nodes") or []) == 3, 20), "the nodes did not meet"
        c.process["slow"] = subprocess.Popen(f"strace -f -qq -o /dev/null -e trace=fsync,fdatasync -e inject=fsync,fdatasync:delay_enter=700000 -p {c.process[1].pid}".split())
        time.sleep(2)
        said = []
        (init := threading.Thread(target=lambda: said.append(c.request(1, "POST", "/v1/cluster/init", {"nodes": 3}, timeout=45)))).start()
        init.join() if CONTROL else time.sleep(0.5)
        c.kill(2), c.kill(3)
        time.sleep(2)
        c.kill("slow"), c.start(2), c.start(3)
        init.join()
        again = c.request(1, "POST", "/v1/cluster/init", {"nodes": 3}, timeout=10)
        took = until(lambda: c.send(1, "receiver/a/letter", {}, ms=1000)[0] == 200, 45)
        told = lambda answer: f"{answer[0]} {answer[1].get('detail', '')!r}"
        seen = f"init got {told(said[0])}, and a second {again[0]}; a send got through {f'after {took:.1f} s' if took else 'not in 45 s'}"
        if not took:
            seen += f"; n2's /readyz: {told(c.request(2, 'GET', '/readyz'))}; doctor says {[l for l in c.cli(1, 'doctor').stdout.splitlines() if l[:4] == 'CRIT']}"
            code = c.request(1, "POST", "/v1/cluster/recover", {})[1].get("confirm")
            c.request(1, "POST", "/v1/cluster/recover", {"confirm": code})
            seen += f"; after a forced recovery all three were ready: {bool(until(lambda: all(map(c.ready, c.nodes)), 30))}"
        return not took, seen
    finally:
        c.__exit__()


try:
    shows, seen = play()
except Exception as e:
    print("could not be set up:", repr(e))
    sys.exit(2)
print("BUG:" if shows else "held:", seen)
sys.exit(int(shows))
