#!/usr/bin/env python3
"""Actors are erased while a node is added and another drained, with no fault. Does `archive lost` list every erasure?"""
import datetime, itertools, json, os, subprocess, sys, tempfile, threading, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", ".."))
import cluster

CONTROL = "--control" in sys.argv
if not os.environ.get("INSIDE"):
    with tempfile.TemporaryDirectory() as bin:
        if subprocess.run(["go", "build", "-o", bin + "/", "./cmd/keelhaul", "./examples/parcelwise"], env=dict(os.environ, CGO_ENABLED="0")).returncode:
            sys.exit(2)
        sys.exit(subprocess.run(["unshare", "-n", "sh", "-c", 'ip link set lo up && exec "$@"', "-", sys.executable, *sys.argv], env=dict(os.environ, INSIDE=bin)).returncode)


def case(c):
    def cli(*args):
        return subprocess.run([c.bin + "/keelhaul", "--url", "http://127.0.0.1:7701", *args], capture_output=True, text=True)

    def erase(worker):
        for i in itertools.count():
            if stop:
                return
            key = f"shipment/s{worker}-{i}"
            if c.send(1, key, "payment", "p", {"cents": 1}) == 200 and c.request(1, "DELETE", "/v1/actors/" + key, None, {"Idempotency-Key": "e"})[0] == 204:
                erased.add(key)
            time.sleep(0.03)

    def at_rest():
        shards = json.loads(c.get(1, "/v1/cluster")[1])["shards"]
        return not shards.get("moving") and not shards.get("under_replicated")

    place, erased, stop = c.dir + "/archive", set(), False
    assert cli("archive", "start", place, "--wait", "40s").returncode == 0
    time.sleep(2)
    at = datetime.datetime.now(datetime.timezone.utc).isoformat()
    threads = [threading.Thread(target=erase, args=(w,)) for w in range(4)]
    for t in threads:
        t.start()
    time.sleep(2)
    if not CONTROL:
        cluster.NODES += (4,)
        c.start(4)
    time.sleep(8)
    for name in ("n2", "n3", "n4", "n2") if not CONTROL else ():
        assert c.until(at_rest, 40) and cli("node", "drain", name).returncode == 0
        time.sleep(3)
        assert c.until(at_rest, 40) and cli("node", "resume", name).returncode == 0
        time.sleep(3)
    time.sleep(24 * CONTROL)
    stop = True
    for t in threads:
        t.join()
    time.sleep(6)
    assert cli("archive", "status", place, "--check").returncode == 0
    lost = cli("archive", "lost", place, "--at", at)
    missing = erased - {json.loads(line)["actor"] for line in lost.stdout.splitlines()}
    breaks = sum(open(f"{c.dir}/n{n}.log").read().count("cannot go on with a shard's log") for n in cluster.NODES)
    said = f"`archive lost` exits {lost.returncode} and lacks {len(missing)} of {len(erased)} erasures, after {breaks} new generations: {lost.stderr.splitlines()[-1]}"
    broken = missing and lost.returncode == 0 and "gap" not in lost.stderr
    print("BUG:" if broken else "held:", said)
    return int(bool(broken))


try:
    with cluster.Cluster(os.environ["INSIDE"], "parcelwise") as c:
        code = case(c)
except Exception as e:
    print("could not set it up:", repr(e))
    code = 2
sys.exit(code)
