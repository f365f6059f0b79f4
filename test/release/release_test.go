// Package release_test deploys releases of a program as its operator would: on real processes, by the two command lines.
package release_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/ops/chaos/cluster"
	"github.com/keelhaul/keelhaul/test/cluster/clustertest"
	"github.com/keelhaul/keelhaul/test/must"
)

// programs is a folder with the releases, each under its name.
type programs struct {
	t   *testing.T
	dir string
}

func build(t *testing.T) programs {
	program := clustertest.Build(t, "test/release/canary")
	p := programs{t, filepath.Dir(program)}
	for _, release := range []string{"first", "noted", "careless", "careful"} {
		must.Do(t, os.Symlink(program, p.path(release)))
	}
	return p
}

func (p programs) path(name string) string { return filepath.Join(p.dir, name) }

func (p programs) run(line string) (code int, output string) {
	words := strings.Fields(line)
	cmd := exec.CommandContext(p.t.Context(), p.path(words[0]), words[1:]...)
	cmd.Dir = p.dir
	printed, _ := cmd.CombinedOutput()
	return cmd.ProcessState.ExitCode(), string(printed)
}

// want runs a command line, and returns the last group that the pattern has matched.
func (p programs) want(code int, pattern, line string) string {
	p.t.Helper()
	got, output := p.run(line)
	match := regexp.MustCompile("(?s)" + pattern).FindStringSubmatch(output)
	if got != code || match == nil {
		p.t.Fatalf("%s exits %d, want %d and %q:\n%s", line, got, code, pattern, output)
	}
	p.t.Logf("$ %s\n%s", line, output)
	return match[len(match)-1]
}

func (p programs) eventually(what string, holds func() bool) {
	p.t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); !holds(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			p.t.Fatal("waited in vain for", what)
		}
	}
}

func TestCheckAgainstAFile(t *testing.T) {
	t.Parallel()
	p := build(t)
	p.want(2, "file url", "first schema check")
	p.want(1, "make it with --update", "first schema check --file s.json")
	p.want(0, "admitted", "first schema check --file s.json --update")
	p.want(0, "admitted", "first schema check --file s.json")
	p.want(1, "lacks its new schemas", "noted schema check --file s.json")
	p.want(0, "New: shipment/state/1@", "noted schema check --file s.json --update")

	before := must.Get(os.ReadFile(p.path("s.json")))
	p.want(1, `"Cents" is gone, and "Amount" is new`, "careless schema check --file s.json --update")
	if after := must.Get(os.ReadFile(p.path("s.json"))); string(after) != string(before) {
		t.Error("a refused release has changed the file")
	}
	for range 2 { // the message's, and the state's
		forget := p.want(1, "actor.Dropped.*`(schema forget [^`]*)`", "first schema check --file s.json")
		p.want(0, "", "first "+forget)
	}
	p.want(0, "admitted", "first schema check --file s.json")

	must.Do(t, os.WriteFile(p.path("s.json"), []byte("<<<<<<< HEAD"), 0o600))
	p.want(1, "s.json: the record of schemas is not sound JSON", "first schema check --file s.json --update")
}

func TestRevertedCanaryIsSeen(t *testing.T) {
	t.Parallel()
	p := build(t)
	must.Do(t, os.Symlink(clustertest.Build(t, "cmd/keelhaul"), p.path("keelhaul")))
	c := clustertest.Start(t, cluster.Config{Program: p.path("first"), Shards: 6})
	canary, url := c.Nodes[2], " --url "+c.Nodes[0].URL
	cl := must.Get(client.New(client.Config{URLs: []string{c.Nodes[0].URL}}))
	defer cl.Close()
	touchAll := func() {
		for i := range 200 {
			must.Get(cl.Send(t.Context(), client.Message{Type: "shipment", Key: fmt.Sprint(i), Name: "touch", Body: []byte("{}")}))
		}
	}
	restart := func(n *cluster.Node, release string) {
		if n.Running() {
			must.Do(t, n.Terminate(t.Context()))
		}
		n.Program = p.path(release)
		must.Do(t, n.Start())
	}
	healthy := func() bool {
		code, _ := p.run("keelhaul status --check" + url)
		return code == 0
	}
	touchAll()

	p.want(1, `refused.*"Cents" is gone`, "careless schema check"+url)
	restart(canary, "careless")
	p.eventually("the careless release to exit", func() bool { return !canary.Running() })
	if log := string(must.Get(os.ReadFile(canary.Log))); canary.ExitCode() != 1 || !strings.Contains(log, `"Cents" is gone, and "Amount" is new`) {
		t.Fatalf("it exits %d:\n%s", canary.ExitCode(), log)
	}

	p.want(0, "It is safe", "careful schema check"+url)
	restart(canary, "careful")
	p.eventually("the canary to write a state", func() bool {
		touchAll()
		code, _ := p.run("first schema check" + url)
		return code == 1
	})
	migrated := p.want(1, `Would wait: (\d+) values of shipment/state/2.*not safe`, "first schema check"+url)

	restart(canary, "first")
	for whole := false; !whole; {
		whole = c.AwaitWhole(t.Context()) == nil
		if healthy() {
			t.Fatal("status --check passes while actors wait")
		}
	}
	p.eventually("status to count what waits", func() bool {
		code, output := p.run("keelhaul status --check" + url)
		return code == 1 && strings.Contains(output, "Waiting: "+migrated+" values of shipment/state/2")
	})
	p.want(1, `BUILD\nn1 .*/[0-9a-f]{8}\n`, "keelhaul status --check"+url)
	p.want(1, "CRITICAL +Actors wait", "keelhaul doctor"+url)
	name := p.want(0, `(shipment/state/2@\w+)`, "keelhaul schema list"+url)
	p.want(1, "stored values still have", "keelhaul schema forget "+name+url)

	for _, n := range c.Nodes {
		restart(n, "careful")
		must.Do(t, c.AwaitWhole(t.Context()))
	}
	p.eventually("status --check to pass", healthy)
	touchAll()
}
