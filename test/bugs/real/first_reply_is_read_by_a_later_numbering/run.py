#!/usr/bin/env python3
"""A question is answered with "booked", which its reply omits. A deploy puts "draft" before that. A client with the nodes' new types
asks again under the same id. With --control "draft" comes last."""
import os, signal, subprocess, sys, tempfile

sys.dont_write_bytecode = True
sys.path.insert(0, "test/bugs")
from cluster import NODES, Cluster

PROGRAM = """package main

import (
	"context"
	"fmt"
	"os"
	"slices"

	"github.com/keelhaul/keelhaul"
	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
)

type Mode int

var modes = []string{MODES}

func (m Mode) MarshalText() ([]byte, error) { return []byte(modes[m]), nil }
func (m *Mode) UnmarshalText(b []byte) error {
	if *m = Mode(slices.Index(modes, string(b))); *m < 0 {
		return fmt.Errorf("no mode %s", b)
	}
	return nil
}

type Box struct{ Booked bool }
type Book struct{}
type Outcome struct {
	Mode Mode `json:"mode,omitempty"`
}

func (Book) Answer(t *actor.Turn[Box]) (Outcome, error) {
	t.State.Booked = true
	return Outcome{Mode(slices.Index(modes, "booked"))}, nil
}

func main() {
	types := []actor.Definition{actor.Define("box", actor.OnQuestion[Book]("book"))}
	if os.Args[1] != "client" {
		keelhaul.App{Types: types}.Main()
		return
	}
	c, _ := client.New(client.Config{URLs: []string{"http://127.0.0.1:7701"}, Types: types})
	ctx := context.Background()
	if outcome, err := client.Ask(ctx, c, "1", actor.Key[Box]("a"), Book{}); err != nil {
		fmt.Println("an error:", err)
	} else {
		fmt.Println(modes[outcome.Mode])
	}
}
"""
RELEASES = {"v1": PROGRAM.replace("MODES", '"booked", "held"'),
            "v2": PROGRAM.replace("MODES", '"booked", "held", "draft"' if "--control" in sys.argv else '"draft", "booked", "held"')}


def run(c, bin):
    first = subprocess.check_output([f"{bin}/v1", "client"], text=True, timeout=60).strip()
    assert first == "booked", first
    deploy(c, "v2")
    again = subprocess.check_output([f"{bin}/v2", "client"], text=True, timeout=60).strip()
    return again == "draft", f"the first answer was {first}, and the redelivery got {again}"


def main():
    if not (bin := os.environ.get("REPRO_BIN")):
        with tempfile.TemporaryDirectory() as bin:
            for name, text in RELEASES.items():
                with open(f"{bin}/{name}.go", "w") as file:
                    file.write(text)
            for name, source in [("keelhaul", "./cmd/keelhaul")] + [(name, f"{bin}/{name}.go") for name in RELEASES]:
                if subprocess.call(["go", "build", "-trimpath", "-o", f"{bin}/{name}", source], env=dict(os.environ, CGO_ENABLED="0")):
                    sys.exit(2)
            sys.exit(subprocess.call(["unshare", "--net", sys.executable, os.path.abspath(__file__), *sys.argv[1:]], env=dict(os.environ, REPRO_BIN=bin)))
    try:
        subprocess.check_call(["ip", "link", "set", "lo", "up"])
        with Cluster(bin, "v1", "--memory", "512MiB") as c:
            shows, seen = run(c, bin)
    except (AssertionError, OSError, subprocess.SubprocessError) as e:
        print(f"could not be set up: {e!r}")
        sys.exit(2)
    print("BUG:" if shows else "held:", seen)
    sys.exit(1 if shows else 0)


def deploy(c, program):
    c.program = program
    for n in NODES:
        c.stop(n, signal.SIGTERM)
        c.start(n)
        assert c.ready(), "the release was not admitted: " + open(f"{c.dir}/n{n}.log").read()[-600:]


main()
