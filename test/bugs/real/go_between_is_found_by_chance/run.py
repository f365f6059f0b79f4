#!/usr/bin/env python3
"""25 nodes: two zones of twelve, and a third zone of one, which has a replica of every shard. The links between the two large zones are cut; both still reach the third,
so every shard keeps a majority. Then 100 actors each mail one letter to another. --control has zones of eight, eight and nine, and the same cut."""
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

from concurrent.futures import ThreadPoolExecutor
from net import ip, sh

LARGE = 8 if CONTROL else 12
A, B = range(1, 2 * LARGE + 1, 2), range(2, 2 * LARGE + 1, 2)


class Zoned(Net):
    def start(self, n):
        super().start(n, "--zone " + ("a" if n in A else "b" if n in B else "c"))


def play():
    with Zoned(tmp, tmp, 25, "--memory 128MiB", "--shards 64") as c, ThreadPoolExecutor(20) as pool:
        for near, far in (A, B), (B, A):
            for n in near:
                sh(f"{c.inside(n)} nft 'add table ip cut; add chain ip cut i {{type filter hook input priority 0;}}; add rule ip cut i ip saddr {{ {','.join(map(ip, far))} }} drop'")
        time.sleep(5)
        # All is asked of n25, which reaches every node directly.
        post = lambda i: until(lambda: c.send(25, f"sender/s{i}/post", {"To": f"r{i}", "Letters": 1, "Bytes": 1}, "p")[0] == 200, 30)
        assert all(pool.map(post, range(100))), "a sender took no turn"
        waiting, late, failed, unavailable = set(range(100)), [], 0, 0

        def arrived():
            nonlocal failed, unavailable
            for i, state in zip(keys := list(waiting), pool.map(lambda i: c.state(25, f"receiver/r{i}"), keys)):
                if state is None:
                    failed += 1
                elif state["Count"]:
                    waiting.remove(i), late.append(state["LatestMs"] / 1000)
            unavailable = max(unavailable, c.request(25, "GET", "/v1/cluster")[1]["shards"]["unavailable"])
            return not waiting
        until(arrived, 75, 1)
        over = sum(t > 15 for t in late) + len(waiting)
        return over > 0, (f"{over} of 100 letters took over 15 s; the slowest took {max(late):.1f} s, and {len(waiting)} had not come after 75 s; "
                          f"{failed} reads of their receivers failed meanwhile, and n25 counted at most {unavailable} shards as unavailable")


try:
    shows, seen = play()
except Exception as e:
    print("could not be set up:", repr(e))
    sys.exit(2)
print("BUG:" if shows else "held:", seen)
sys.exit(int(shows))
