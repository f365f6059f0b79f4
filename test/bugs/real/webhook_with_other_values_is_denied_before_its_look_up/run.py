#!/usr/bin/env python3
"""A new Python webhook passes on one event twice at once, while the nodes are paused. The repeat has another count of attempts, which the
message ignores. It gives up, and does not get Unknown, though the event is applied. With --control it differs only in white space."""
import os, signal, subprocess, sys, tempfile, time
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
sys.path[:0] = ["test/bugs", "clients/python/src"]
import keelhaul
from cluster import Cluster

PROGRAM = """package main

import (
	"github.com/keelhaul/keelhaul"
	"github.com/keelhaul/keelhaul/actor"
)

type Order struct{ Payments int }
type Paid struct{}

func (Paid) Apply(t *actor.Turn[Order]) error {
	t.State.Payments++
	return nil
}

func main() {
	paid := actor.On[Paid]("paid", actor.IgnoreUnknown, actor.IDFrom("/id"), actor.KeyFrom("/order"))
	keelhaul.App{Types: []actor.Definition{actor.Define("order", paid)}}.Main()
}
"""
FIRST = b'{"id":"e","order":"a","attempt":1}'
REPEAT = FIRST.replace(b"1", b" 1" if "--control" in sys.argv else b"2")


def run(c):
    hook = keelhaul.Client(["http://127.0.0.1:7701"]).webhook("order", "paid")
    for node in c.process.values():
        node.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, node.pid, os.WSTOPPED)  # until then its threads could still answer the look-up
    with ThreadPoolExecutor() as pool:
        first = pool.submit(hook.send, FIRST, timeout=60)
        time.sleep(0.5)
        told = type(pool.submit(hook.send, REPEAT, timeout=1).exception()).__name__
        for node in c.process.values():
            node.send_signal(signal.SIGCONT)
        assert not first.exception(), first.exception()
    assert hook.send(REPEAT, timeout=60).duplicate, "the repeat is another message"
    return told != "Unknown", f"the event was saved, and its repeat got {told}"


def main():
    if not (bin := os.environ.get("REPRO_BIN")):
        with tempfile.TemporaryDirectory() as bin:
            with open(f"{bin}/app.go", "w") as file:
                file.write(PROGRAM)
            for name, source in [("keelhaul", "./cmd/keelhaul"), ("app", f"{bin}/app.go")]:
                if subprocess.call(["go", "build", "-trimpath", "-o", f"{bin}/{name}", source], env=dict(os.environ, CGO_ENABLED="0")):
                    sys.exit(2)
            sys.exit(subprocess.call(["unshare", "--net", sys.executable, os.path.abspath(__file__), *sys.argv[1:]], env=dict(os.environ, REPRO_BIN=bin)))
    try:
        subprocess.check_call(["ip", "link", "set", "lo", "up"])
        with Cluster(bin, "app", "--memory", "512MiB") as c:
            shows, seen = run(c)
    except (AssertionError, OSError, subprocess.SubprocessError) as e:
        print(f"could not be set up: {e!r}")
        sys.exit(2)
    print("BUG:" if shows else "held:", seen)
    sys.exit(1 if shows else 0)


main()
