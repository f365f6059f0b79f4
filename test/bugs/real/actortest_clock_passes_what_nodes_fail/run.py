#!/usr/bin/env python3
"""Two handlers save something of t.Now(). Does actortest judge their turns as a node does? With --control they first make it UTC, in whole seconds."""
import json, os, subprocess, sys, tempfile

sys.dont_write_bytecode = True
HERE = os.path.dirname(os.path.abspath(__file__))
sys.path.insert(0, "test/bugs")
from cluster import Cluster

os.environ["CONTROL"] = "1" * ("--control" in sys.argv)
BUILD = """go build -o $BIN/ ./cmd/keelhaul
go build -o $BIN/app $HERE/main.go"""


def run(c, bin):
    differs, seen = False, []
    for type, message, body in ("ledger", "fee", {"Cents": 900}), ("gate", "pass", {}):
        passes = subprocess.call([f"{bin}/app", "test", type], stderr=subprocess.DEVNULL) == 0
        answers = [c.request(1, "POST", f"/v1/actors/{type}/a/{message}", body, {"Idempotency-Key": str(i)}) for i in range(3)]
        statuses = [status for status, _ in answers]
        assert set(statuses) <= {200, 500}, answers
        differs |= passes != (500 not in statuses)
        seen.append(f"{type}: actortest {'passes' if passes else 'fails'}, a node gives {statuses} {json.loads(answers[-1][1]).get('detail', '')[-170:]} {c.get(1, f'/v1/actors/{type}/a')[1].decode().strip()}")
    return differs, "; ".join(seen)


def main():
    if not (bin := os.environ.get("REPRO_BIN")):
        with tempfile.TemporaryDirectory() as bin:
            if subprocess.call(["bash", "-ec", BUILD], env=dict(os.environ, CGO_ENABLED="0", BIN=bin, HERE=HERE)):
                sys.exit(2)
            sys.exit(subprocess.call(["unshare", "--net", sys.executable, os.path.abspath(__file__), *sys.argv[1:]], env=dict(os.environ, REPRO_BIN=bin)))
    try:
        subprocess.check_call(["ip", "link", "set", "lo", "up"])
        with Cluster(bin, "app", "--memory", "512MiB") as c:
            shows, seen = run(c, bin)
    except Exception as e:
        print(f"could not be set up: {e!r}")
        sys.exit(2)
    print("BUG:" if shows else "held:", seen)
    sys.exit(int(shows))


main()
