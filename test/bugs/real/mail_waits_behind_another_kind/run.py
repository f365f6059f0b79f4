#!/usr/bin/env python3
"""A notice keeps multiplying among new accounts. Meanwhile fees are charged, by shipments that once sent their account a notice, and by others.
With --control no shipment has sent one."""
import json, os, subprocess, sys, tempfile, time

sys.dont_write_bytecode = True
HERE = os.path.dirname(os.path.abspath(__file__))
sys.path.insert(0, "test/bugs")
from cluster import Cluster

CONTROL, PAIRS = "--control" in sys.argv, 20


def read(c, actor):
    for _ in range(100):
        status, body = c.get(1, f"/v1/actors/{actor}")
        if status == 200:
            return json.loads(body)
        time.sleep(0.1)
    raise AssertionError(f"{actor}: {status} {body}")


def send(c, actor, message, body):
    assert c.until(lambda: c.send(1, actor, message, message, body) == 200), f"{actor} did not take {message}"


def run(c):
    if not CONTROL:
        for k in range(PAIRS):
            send(c, f"shipment/old{k}", "open", {"Account": f"old{k}"})
        assert c.until(lambda: all(read(c, f"account/old{k}")["position"] == 1 for k in range(PAIRS)))
    time.sleep(2)  # nothing of these pairs is on its way any more
    send(c, "account/n1", "notice", {"Number": 1, "Levels": 50})
    time.sleep(20)

    acked, waited = {}, {}
    for key in (f"{kind}{k}" for k in range(PAIRS) for kind in ("old", "new")):
        send(c, f"shipment/{key}", "fee", {"Account": key})
        acked[key] = time.time()
    end = time.time() + 40
    while time.time() < end and len(waited) < len(acked):
        for key in acked.keys() - waited.keys():
            if read(c, f"account/{key}")["state"]["Charges"]:
                waited[key] = time.time() - acked[key]
        time.sleep(0.3)
    waits = {kind: [waited.get(f"{kind}{k}", time.time() - acked[f"{kind}{k}"]) for k in range(PAIRS)] for kind in ("old", "new")}
    assert max(waits["new"]) < 15, "the machine is too slow for any mail"
    late = sum(w > 15 for w in waits["old"])
    return late > 0, (f"of {PAIRS} charges between pairs {'like the others' if CONTROL else 'whose first mail had been a notice'}, {late} were over 15 s late, and "
                      f"{len(acked) - len(waited)} had not come after 40 s; the other pairs' were all seen within {max(waits['new']):.1f} s")


def main():
    if not (bin := os.environ.get("REPRO_BIN")):
        with tempfile.TemporaryDirectory() as bin:
            static = dict(os.environ, CGO_ENABLED="0")
            if any(subprocess.call(["go", "build", "-o", f"{bin}/{name}", source], env=static) for name, source in (("keelhaul", "./cmd/keelhaul"), ("app", f"{HERE}/main.go"))):
                sys.exit(2)
            sys.exit(subprocess.call(["unshare", "--net", sys.executable, os.path.abspath(__file__), *sys.argv[1:]], env=dict(os.environ, REPRO_BIN=bin)))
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
