#!/usr/bin/env python3
"""A TypeScript client with TLS starts 6,000 small sends without awaiting each, as its README advises, over an uplink of 1 Mbit/s that
could carry them in about 40 s. After a while the link is full of attempts that are cut off, and next to nothing gets through.
With --control the program itself keeps to 100 at a time."""
import http.client, json, os, shutil, ssl, subprocess, sys, tempfile, time

sys.dont_write_bytecode = True
HERE = os.path.dirname(os.path.abspath(__file__))
sys.path.insert(0, "test/bugs")
from cluster import Cluster

SENDS, Popen = 6000, subprocess.Popen
AT_ONCE = 100 if "--control" in sys.argv else SENDS


class Keyed(Cluster):
    def start(self, n):
        subprocess.Popen = lambda a, **k: Popen([x if x != "--insecure" else f"--keys={self.bin}/keys" for x in a], **k)
        try:
            super().start(n)
        finally:
            subprocess.Popen = Popen

    def get(self, n, path):
        try:
            c = http.client.HTTPSConnection("127.0.0.1", 7700 + n, timeout=2, context=ssl.create_default_context(cafile=f"{self.bin}/keys/ca.crt"))
            c.request("GET", path)
            return c.getresponse().status, b""
        except (OSError, http.client.HTTPException):
            return 0, b""

    def cli(self, *args):
        keys = ["--ca", f"{self.bin}/keys/ca.crt", "--token-file", f"{self.bin}/keys/admin.token"]
        return subprocess.run([f"{self.bin}/keelhaul", "--url", "https://127.0.0.1:7701", *keys, *args], capture_output=True, timeout=120).returncode


def sh(*commands):
    for command in commands:
        subprocess.check_call(command.split())


PROGRAM = """
import { readFileSync } from "node:fs";
const [bin, sends, atOnce] = process.argv.slice(1);
const { Client } = await import(`${bin}/ts/dist/index.js`);
const { trusting } = await import(`${bin}/ts/dist/node.js`);
const urls = [1, 2, 3].map((n) => `https://127.0.0.1:770${n}`);
const client = new Client({ urls, timeoutMs: Infinity, token: readFileSync(`${bin}/keys/admin.token`, "utf8"), fetch: trusting(readFileSync(`${bin}/keys/ca.crt`, "utf8")) });
const began = Date.now(), tens = Array(10).fill(0);
function end() {
  const seconds = (Date.now() - began) / 1000, { user, system } = process.cpuUsage();
  console.log(JSON.stringify({ tens, seconds, busy: (user + system) / 1e6 / seconds }));
  process.exit(0);
}
setTimeout(end, 99_900);
let next = 0;
await Promise.all(Array.from({ length: +atOnce }, async () => {
  while (next < +sends) {
    await client.actor("shipment", `box-${next++}`).send("carrier_event", { code: "loaded", note: "x".repeat(300) });
    tens[Math.min(Math.floor((Date.now() - began) / 10_000), 9)]++;
  }
}));
end();
"""


def run(c, bin):
    sh("tc qdisc add dev lo root handle 1: htb default 1", "tc class add dev lo parent 1: classid 1:1 htb rate 100gbit quantum 60000",
       "tc class add dev lo parent 1: classid 1:2 htb rate 1mbit quantum 1500", "tc qdisc add dev lo parent 1:2 handle 2: pfifo limit 50",
       *(f"tc filter add dev lo parent 1: protocol ip u32 match ip dport {port} 0xffff flowid 1:2" for port in (7701, 7702, 7703)))
    seen = json.loads(subprocess.check_output(["node", "--input-type=module", "-e", PROGRAM, bin, str(SENDS), str(AT_ONCE)], timeout=130))
    link = next(q for q in json.loads(subprocess.check_output("tc -s -j qdisc show dev lo".split())) if q["kind"] == "pfifo")
    done = sum(seen["tens"])
    return done < SENDS, (f"{done} of {SENDS} sends were acknowledged in {seen['seconds']:.0f} s, {AT_ONCE} at once (in each 10 s: {seen['tens']}); "
                          f"the link carried {link['bytes'] / 1e6:.1f} MB, and the client used {seen['busy']:.0%} of a processor")


def main():
    if not (bin := os.environ.get("REPRO_BIN")):
        with tempfile.TemporaryDirectory() as bin:
            shutil.copytree("clients/typescript", f"{bin}/ts", ignore=shutil.ignore_patterns("node_modules", "dist", "build"))
            if subprocess.call(["go", "build", "-o", f"{bin}/", "./cmd/keelhaul", "./examples/parcelwise"], env=dict(os.environ, CGO_ENABLED="0")) or \
               subprocess.call(["npm", "install", "--silent", "--no-audit", "--no-fund", "--prefer-offline"], cwd=f"{bin}/ts") or \
               subprocess.run([f"{bin}/keelhaul", "keys", "new", f"{bin}/keys"], capture_output=True).returncode:
                sys.exit(2)
            sys.exit(subprocess.call(["unshare", "--net", sys.executable, os.path.abspath(__file__), *sys.argv[1:]], env=dict(os.environ, REPRO_BIN=bin)))
    try:
        sh("ip link set lo up mtu 1500 gso_max_size 1500")
        with Keyed(bin, "parcelwise", "--memory", "512MiB") as c:
            shows, seen = run(c, bin)
    except (AssertionError, OSError, subprocess.SubprocessError) as e:
        print(f"could not be set up: {e!r}")
        sys.exit(2)
    print("BUG:" if shows else "held:", seen)
    sys.exit(1 if shows else 0)


main()
