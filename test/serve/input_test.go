package serve_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/cluster/membership"
	"github.com/keelhaul/keelhaul/internal/ops/chaos/cluster"
	"github.com/keelhaul/keelhaul/test/cluster/clustertest"
	"github.com/keelhaul/keelhaul/test/must"
)

func TestWrongCommandLinesGetClearErrors(t *testing.T) {
	program := clustertest.Build(t, "examples/parcelwise")
	c, fees := start(t, cluster.Config{Program: program, Nodes: 2})
	running, stopped := c.Nodes[0], c.Nodes[1]
	stopped.Kill()
	good := fmt.Sprintf("serve --name n2 --data %s --listen %s --http %s ", t.TempDir(), stopped.Listen, stopped.HTTP)

	for _, wrong := range []struct {
		args    string
		status  int
		message string
	}{
		{"sreve", 2, "Did you mean this?"},
		{"serve --insecure", 2, `"name", "data", "listen", "http" not set`},
		{good + "--insecure --jion x", 2, "unknown flag: --jion"},
		{good + "--insecure --memory lots", 2, "such as 512MiB"},
		{good, 1, "pass --insecure"},
		{good + "--insecure --join nowhere", 1, `--join "nowhere" must be HOST:PORT`},
		{good + "--insecure --listen 0.0.0.0:7400", 1, "add --advertise"},
		{good + "--insecure --http " + running.HTTP, 1, "address already in use"},
		{good + "--insecure --listen " + running.Listen, 1, "address already in use"},
		{good + "--insecure --data " + running.Data(), 1, "in use by another process"},
		{good + "--insecure --data " + running.Log, 1, "cannot be used"},
		{good + "--insecure --name n9 --data " + stopped.Data(), 1, `belongs to node "n2"`},
		{"dev --nodes 0", 1, "--nodes must be"},
		{"dev --http 0.0.0.0:7700", 1, "must be a loopback"},
		{"dev --http " + running.HTTP, 1, "address already in use"},
	} {
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		cmd := exec.CommandContext(ctx, program, strings.Fields(wrong.args)...)
		output, _ := cmd.CombinedOutput()
		cancel()
		if err := says(string(output), wrong.message); err != nil || cmd.ProcessState.ExitCode() != wrong.status {
			t.Errorf("%s: %v, want status %d; %v", wrong.args, cmd.ProcessState, wrong.status, err)
		}
	}
	must.Do(t, stopped.Start())
	fees.audit(stopped)
}

func TestGarbageOnThePortsHarmsNothing(t *testing.T) {
	c, fees := start(t, cluster.Config{})
	n := c.Nodes[0]
	source := rand.NewChaCha8([32]byte{})
	for _, port := range [][2]string{
		{"tcp", n.Listen}, {"udp", n.Listen}, {"tcp", membership.TransportAddr(n.Listen)}, {"tcp", n.HTTP},
	} {
		for first := range 256 { // the first byte usually picks the decoder
			garbage := make([]byte, 1+first*5)
			source.Read(garbage)
			garbage[0] = byte(first)
			conn, err := net.Dial(port[0], port[1])
			must.Do(t, err)
			_, _ = conn.Write(garbage) // the node may have hung up already
			if first%16 == 0 {
				defer conn.Close() // and some callers just stay on the line
			} else {
				conn.Close()
			}
		}
	}
	fees.audit(n)
	awaitWhole(t, c)
}

func TestNodeOfAnotherClusterIsKeptOut(t *testing.T) {
	ours, fees := start(t, cluster.Config{})
	// Its node is called n1 too, and is told to join us.
	theirs := clustertest.Start(t, cluster.Config{Nodes: 1})
	stranger := theirs.Nodes[0]
	stranger.Kill()
	program := clustertest.Build(t, "examples/parcelwise")
	cmd := exec.CommandContext(t.Context(), program, "serve", "--insecure", "--name", "n1", "--data", stranger.Data(),
		"--listen", stranger.Listen, "--http", stranger.HTTP, "--join", ours.Nodes[1].Listen)
	output := capture(t, cmd)
	eventually(t, func() error { return says(output(), "another cluster") })

	(&ledger{t: t}).audit(stranger) // it has none of our fees
	fees.audit(ours.Nodes[1])
	awaitWhole(t, ours)
	var view api.Cluster
	must.Do(t, stranger.Get(t.Context(), "/v1/cluster", &view))
	if len(view.Nodes) != 1 {
		t.Fatalf("the stranger sees %v", view.Nodes)
	}
}

func TestSIGTERMExitsCleanlyDownToTheLastNode(t *testing.T) {
	c, fees := start(t, cluster.Config{})
	for _, n := range c.Nodes {
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		began := time.Now()
		must.Do(t, n.Terminate(ctx))
		cancel()
		t.Logf("%s exited after %v", n.Name, time.Since(began).Round(time.Millisecond))
		if n == c.Nodes[0] {
			fees.send(c.Nodes[1])
		}
	}
	for _, n := range c.Nodes {
		must.Do(t, n.Start())
	}
	fees.audit(c.Nodes[0])
}
