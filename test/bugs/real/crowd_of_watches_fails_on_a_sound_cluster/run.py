#!/usr/bin/env python3
"""Three idle nodes have room for 3,072 watchers. A TypeScript program begins 2,000 watches without a position, one for each
of its actors, and 10 s later each actor takes a turn. With --control the watches are from position 1."""
import json, os, shutil, subprocess, sys, tempfile

sys.dont_write_bytecode = True
sys.path.insert(0, "test/bugs")
from cluster import NODES, Cluster

CONTROL, WATCHES = "--control" in sys.argv, os.environ.get("WATCHES", "2000")

PROGRAM = """
const [dist, count, from, ...urls] = process.argv.slice(1);
const { Client } = await import(dist);
const client = new Client({ urls }), ends = {}, pause = (ms) => new Promise((wake) => setTimeout(wake, ms));
const actors = Array.from({ length: +count }, (_, i) => client.actor("shipment", `box${i}`));
const watches = actors.map((actor) => actor.watch(from ? { from: +from } : {}).next()
  .then(() => "saw its turn", (e) => `${e.name}, of ${e.cause}`)
  .then((end) => (ends[end] = (ends[end] ?? 0) + 1)));
await pause(10000);
await Promise.all(actors.map((actor) => actor.send("payment", { cents: 1 })));
await Promise.race([Promise.all(watches), pause(15000)]);
console.log(JSON.stringify(ends));
process.exit(0);
"""


def run(bin):
    urls = [f"http://127.0.0.1:{7700 + n}" for n in NODES]
    command = ["node", "--input-type=module", "-e", PROGRAM, f"{bin}/ts/dist/index.js", WATCHES, "1" if CONTROL else "", *urls]
    ends = json.loads(subprocess.check_output(command, timeout=100))
    return ends != {"saw its turn": int(WATCHES)}, f"of {WATCHES} watches: {ends}"


def main():
    if not (bin := os.environ.get("REPRO_BIN")):
        with tempfile.TemporaryDirectory() as bin:
            if subprocess.call(["go", "build", "-o", f"{bin}/", "./cmd/keelhaul", "./examples/parcelwise"], env=dict(os.environ, CGO_ENABLED="0")):
                sys.exit(2)
            shutil.copytree("clients/typescript", f"{bin}/ts", ignore=shutil.ignore_patterns("node_modules", "dist", "build"))
            if subprocess.call(["npm", "install", "--silent", "--no-audit", "--no-fund", "--prefer-offline"], cwd=f"{bin}/ts"):
                sys.exit(2)
            sys.exit(subprocess.call(["unshare", "--net", sys.executable, os.path.abspath(__file__), *sys.argv[1:]], env=dict(os.environ, REPRO_BIN=bin)))
    try:
        subprocess.check_call(["ip", "link", "set", "lo", "up"])
        with Cluster(bin, "parcelwise", "--memory", "512MiB") as c:
            shows, seen = run(bin)
    except (AssertionError, OSError, subprocess.SubprocessError) as e:
        print(f"could not be set up: {e!r}")
        sys.exit(2)
    print("BUG:" if shows else "held:", seen)
    sys.exit(1 if shows else 0)


main()
