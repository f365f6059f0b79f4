#!/usr/bin/env python3
"""Some senders each have one parked message, with later ones behind it. Nothing else goes on. Are other actors held up?
With --control the same mail is sent, and no handler panics."""
import collections, json, os, subprocess, sys, tempfile, time
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
HERE = os.path.dirname(os.path.abspath(__file__))
sys.path.insert(0, "test/bugs")
from cluster import NODES, Cluster

CONTROL = "--control" in sys.argv
PAIRS, COUNT, BYTES, MBIT, PROBES = 600, 100, 5000, 40, 60


def metric(c, name):
    return sum(float(line.split()[1]) for n in NODES for line in c.get(n, "/metrics")[1].decode().splitlines() if line.startswith(name + " "))


def traffic(seconds):
    sent = lambda: next(int(line.split()[1]) for line in open("/proc/net/dev") if "lo:" in line)
    before = sent()
    time.sleep(seconds)
    return (sent() - before) / seconds / 1e6


def limit_links():
    """What is sent to each node's port for its peers has a link of its own. Clients and gossip are not limited."""
    tc = lambda words: subprocess.check_call(["tc", *words.split()], stderr=subprocess.DEVNULL)
    tc("qdisc add dev lo root handle 1: htb")
    for n in NODES:
        tc(f"class add dev lo parent 1: classid 1:{n} htb rate {MBIT}mbit burst 256k")
        tc(f"qdisc add dev lo parent 1:{n} bfifo limit 1000k")
        tc(f"filter add dev lo parent 1: protocol ip u32 match ip dport {8401 + 10 * n} 0xffff flowid 1:{n}")


def probe(c, k):
    """A client's send for an unrelated shop, with the usual time-out, and the small invoice that it causes."""
    time.sleep(k / 3)
    began = time.time()
    first = status = c.send(k % 3 + 1, f"shop/sound{k}", "bill", "bill", {"Count": 1})
    took = time.time() - began
    while status != 200 and time.time() < began + 30:
        time.sleep(1)
        status = c.send(k % 3 + 1, f"shop/sound{k}", "bill", "bill", {"Count": 1})
    return first, took, status


def run(c):
    for k in range(PAIRS):
        assert c.until(lambda: c.send(k % 3 + 1, f"shop/s{k}", "bill", "bill", {"Count": COUNT, "Bytes": BYTES, "Odd": not CONTROL}) == 200, 30)
    if CONTROL:
        assert c.until(lambda: metric(c, "keelhaul_host_mail_delivered_total") >= PAIRS * COUNT, 90), "the mail was not delivered"
    else:
        assert c.until(lambda: metric(c, "keelhaul_host_parked") == PAIRS, 90), "the mail was not parked"
    time.sleep(5)
    idle = traffic(5)
    limit_links()
    time.sleep(10)
    with ThreadPoolExecutor(PROBES) as pool:
        probes = list(pool.map(lambda k: probe(c, k), range(PROBES)))
    time.sleep(0 if CONTROL else 16)
    subprocess.call("tc qdisc del dev lo root".split(), stderr=subprocess.DEVNULL)
    time.sleep(6)
    late = [json.loads(c.get(1, f"/v1/actors/ledger/sound{k}")[1])["state"]["LateMs"] / 1000 for k in range(PROBES)]
    firsts = collections.Counter(first for first, _, _ in probes)
    return max(late) > 15 or firsts[200] < PROBES * 0.9, (
        f"with {0 if CONTROL else PAIRS} parked messages the idle nodes send each other {idle:.0f} MB/s. On links of {MBIT} Mbit/s, {PROBES} unrelated sends got {dict(firsts)}, "
        f"in up to {max(took for _, took, _ in probes):.1f} s; {sum(l > 15 for l in late)} of their small invoices were over 15 s late, and the latest {max(late):.1f} s")


def main():
    if not (bin := os.environ.get("REPRO_BIN")):
        with tempfile.TemporaryDirectory() as bin:
            for name, source in {"keelhaul": "./cmd/keelhaul", "shops": f"{HERE}/main.go"}.items():
                if subprocess.call(["go", "build", "-o", f"{bin}/{name}", source], env=dict(os.environ, CGO_ENABLED="0")):
                    sys.exit(2)
            sys.exit(subprocess.call(["unshare", "--net", "--mount", sys.executable, os.path.abspath(__file__), *sys.argv[1:]], env=dict(os.environ, REPRO_BIN=bin)))
    try:
        subprocess.check_call(["ip", "link", "set", "lo", "up"])
        os.mkdir(f"{bin}/pages")
        subprocess.check_call(["mount", "-t", "tmpfs", "none", f"{bin}/pages"])
        with Cluster(bin, "shops", "--memory", "4GiB", "--run-dir", f"{bin}/pages") as c:
            shows, seen = run(c)
    except Exception as e:
        print(f"could not be set up: {e!r}")
        sys.exit(2)
    print("BUG:" if shows else "held:", seen)
    sys.exit(int(shows))


main()
