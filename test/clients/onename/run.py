#!/usr/bin/env python3
"""One name has the addresses of all three nodes. The first node is paused, or cut off from its peers, and the other two serve. A new
client of each kind is given that name and 25 s for one send. With --control the faulty node's address is the last."""
import os, shutil, signal, subprocess, sys, tempfile, time

sys.dont_write_bytecode = True
sys.path.insert(0, "test/bugs")
from releases import CONTROL, NODES, Releases, main

URL = "http://keelhaul.test:7700"

TYPESCRIPT = """
const { Client } = await import(process.argv[1]);
await new Client({ urls: [process.argv[2]], timeoutMs: 25_000 }).actor("shipment", "box").send("payment", { cents: 1 })
  .catch((e) => { console.error(e.name, String(e.cause)); process.exit(1); });
process.exit(0);
"""
PYTHON = """
import sys, keelhaul
try:
    keelhaul.Client(sys.argv[1], timeout=25).actor("shipment", "box").send("payment", {"cents": 1})
except keelhaul.Error as e:
    sys.exit(f"{type(e).__name__} {e.__cause__}")
"""


def nft(rules):
    subprocess.run(["nft", "-f", "-"], text=True, check=True, input=rules + "\n")


def play(bin, fault):
    nft("flush ruleset")
    redirects = "".join(f"ip daddr 127.0.1.{n} tcp dport 7700 dnat to 127.0.0.1:{7700 + n}; " for n in NODES)  # an address each, with one port
    nft(f"table ip a {{ chain o {{ type nat hook output priority -100; {redirects}}}; }}")
    with Releases(bin, "parcelwise") as c:
        fault(c)
        assert c.until(lambda: c.bystander("box", 2) and c.bystander("box", 3) and c.get(1, "/readyz")[0] != 200, 30)
        with open(f"{c.dir}/hosts", "w") as hosts:
            hosts.writelines(f"127.0.1.{n} keelhaul.test\n" for n in ((2, 3, 1) if CONTROL else (1, 2, 3)))
        commands = {
            "Go (the command)": [f"{bin}/keelhaul", "--url", URL, "--timeout", "25s", "send", "shipment/box", "payment", '{"cents": 1}'],
            "Python": [sys.executable, "-B", "-c", PYTHON, URL],
            "TypeScript": ["node", "--input-type=module", "-e", TYPESCRIPT, os.environ["TS_CLIENT"] + "/dist/index.js", URL],
            "Go": [f"{bin}/sender", URL],
        }
        within = ["unshare", "--mount", "sh", "-c", f'mount --bind {c.dir}/hosts /etc/hosts && exec "$@"', "sh"]
        clients = {name: subprocess.Popen([*within, *command], stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True, env=dict(os.environ, PYTHONPATH="clients/python/src"))
                   for name, command in commands.items()}
        began, took = time.time(), {}
        while len(took) < len(clients) and time.time() < began + 40:
            time.sleep(0.1)
            took = {name: time.time() - began for name, client in clients.items() if client.poll() is not None} | took
        errors = {name: client.communicate(timeout=1)[1].strip().split("\n")[0][:150] for name, client in clients.items()}
        return max(took.values()) > 15, "".join(f"\n  {name}, after {took[name]:.0f} s: {error or 'applied'}" for name, error in errors.items())


def the_first_node_is_paused(bin):
    return play(bin, lambda c: c.process[1].send_signal(signal.SIGSTOP))


def the_first_node_is_cut_off_from_its_peers(bin):
    def cut(c):
        # On loopback only a group tells a node's own connections from the others', so it gets one of its own.
        c.stop(1, signal.SIGTERM)
        os.setegid(4242)
        c.start(1)
        os.setegid(0)
        c.healthy()
        nft("table inet c { chain o { type filter hook output priority 0; meta skgid 4242 tcp sport != 7701 drop; meta skgid 4242 meta l4proto udp drop; th dport 8410-8413 drop; }; }")

    return play(bin, cut)


with tempfile.TemporaryDirectory() as scratch:
    if "TS_CLIENT" not in os.environ:
        os.environ["TS_CLIENT"] = shutil.copytree("clients/typescript", f"{scratch}/ts", ignore=shutil.ignore_patterns("node_modules", "dist", "build"))
        if subprocess.call(["npm", "install", "--silent", "--no-audit", "--no-fund", "--prefer-offline"], cwd=f"{scratch}/ts"):
            sys.exit(2)
    main(__file__, {"sender": ["sender.go"], "parcelwise": ["app.go"]}, the_first_node_is_paused, the_first_node_is_cut_off_from_its_peers)
