// Package resize_test changes the shape of a cluster of real processes under
// load, with the operator's own commands, and checks what the clients saw.
package resize_test

import (
	"context"
	"fmt"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/checker"
	"github.com/keelhaul/keelhaul/test/cluster"
	"github.com/keelhaul/keelhaul/test/cluster/clustertest"
	"github.com/keelhaul/keelhaul/test/workload"
)

// patience is generous, because a busy machine must not fail a test.
const patience = 2 * time.Minute

type stage struct {
	*testing.T
	*cluster.Cluster
	cli      string
	provider *workload.Provider
}

func start(t *testing.T, config cluster.Config) stage {
	provider := new(workload.Provider)
	config.Payments = provider
	return stage{t, clustertest.Start(t, config), clustertest.Build(t, "cmd/keelhaul"), provider}
}

func (s stage) must(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

// keelhaul runs a command against n, and checks its exit code and what it says.
func (s stage) keelhaul(n *cluster.Node, input, args string, code int, says string) string {
	s.Helper()
	ctx, cancel := context.WithTimeout(s.Context(), patience)
	defer cancel()
	cmd := exec.CommandContext(ctx, s.cli, append(strings.Fields(args), "--url", n.URL)...)
	cmd.Stdin = strings.NewReader(input)
	output, _ := cmd.CombinedOutput()
	if cmd.ProcessState.ExitCode() != code || !strings.Contains(string(output), says) {
		s.Fatalf("keelhaul %s: want exit code %d and %q, got %v:\n%s", args, code, says, cmd.ProcessState, output)
	}
	return string(output)
}

// await waits until n's view is as wanted.
func (s stage) await(n *cluster.Node, what string, ok func(api.Cluster) bool) {
	s.Helper()
	for start := time.Now(); ; time.Sleep(50 * time.Millisecond) {
		var view api.Cluster
		err := n.Get(s.Context(), "/v1/cluster", &view)
		if err == nil && ok(view) {
			s.Logf("%s after %v", what, time.Since(start).Round(time.Millisecond))
			return
		}
		if time.Since(start) > patience {
			s.Fatalf("never %s: %v, %+v", what, err, view)
		}
	}
}

// balanced wants a whole cluster at rest, in which so many nodes host equal shares.
func balanced(nodes, shards int) func(api.Cluster) bool {
	return func(view api.Cluster) bool {
		even := 0
		for _, n := range view.Nodes {
			if n.Hosts == shards/nodes || n.Hosts == (shards+nodes-1)/nodes {
				even++
			}
		}
		return even == nodes && view.Shards == api.ShardCounts{Total: shards}
	}
}

// balancedButForStandIns is balanced for a cluster under load, in which a node that is slower or busier sheds shards.
func balancedButForStandIns(nodes, shards int) func(api.Cluster) bool {
	return func(view api.Cluster) bool {
		view.Nodes = slices.Clone(view.Nodes)
		for i, n := range view.Nodes {
			view.Nodes[i].Hosts += n.Shed - n.StandsIn
		}
		return balanced(nodes, shards)(view)
	}
}

// underLoad runs change while clients use the given nodes, and checks the history.
func (s stage) underLoad(via []*cluster.Node, change func(*checker.Recorder)) {
	s.Helper()
	config := workload.Config{Recorder: checker.NewRecorder(), Seed: 1, Provider: s.provider}
	for _, n := range via {
		config.Nodes = append(config.Nodes, workload.Node{Name: n.Name, URL: n.URL})
	}
	w := workload.New(config)
	defer w.Close()
	func() {
		ctx, cancel := context.WithCancel(s.Context())
		done := make(chan struct{})
		go func() { w.Run(ctx); close(done) }()
		defer func() { cancel(); <-done }()
		change(config.Recorder)
	}()
	s.must(w.Settle(s.Context()))

	h := config.Recorder.History()
	var longest time.Duration
	uncertain := 0
	for _, send := range h.Sends {
		if send.Served() {
			longest = max(longest, send.Return-send.Call)
		} else if send.Uncertain() {
			uncertain++
		}
	}
	s.Logf("%d sends, of which %d had to be repeated; the slowest answer took %v", len(h.Sends), uncertain, longest.Round(time.Millisecond))
	s.must(checker.Check(h).Err(checker.Minority, checker.Disks, checker.Resumption))
}

func TestGrowSplitAndShrinkUnderLoad(t *testing.T) {
	s := start(t, cluster.Config{Nodes: 3, Shards: 12})
	via := s.Nodes[1]
	s.underLoad(s.Nodes[1:3], func(*checker.Recorder) {
		s.keelhaul(via, "", "node drain n1", 1, "add a node first")
		for range 4 {
			_, err := s.Add()
			s.must(err)
		}
		s.await(via, "grown to 7", balancedButForStandIns(7, 48))

		s.keelhaul(via, "", "node remove n1", 1, "drain it first")
		s.keelhaul(via, "", "node drain n1", 0, "can be removed")
		s.keelhaul(via, "", "node remove n1", 0, "can be stopped")
		s.must(s.Nodes[0].Terminate(s.Context()))
		s.await(via, "shrunk to 6", balancedButForStandIns(6, 48))
	})
	s.await(via, "even without load", balanced(6, 48))
}

func TestDeadNodeIsRebuiltUnderLoad(t *testing.T) {
	s := start(t, cluster.Config{Nodes: 5, Shards: 64, Args: []string{"--repair-after", "3s"}})
	dead, via := s.Nodes[0], s.Nodes[4] // the first leads the directory
	s.underLoad(s.Nodes[2:], func(*checker.Recorder) {
		dead.Kill()
		s.await(via, "repairing", func(view api.Cluster) bool { return view.Shards.Moving > 0 || view.Nodes[0].Replicas == 0 })
		s.keelhaul(via, "", "node remove "+dead.Name, 0, "is removed")
		s.await(via, "repaired", balanced(4, 64))

		s.Nodes[1].Kill() // which only a finished repair can afford
		s.await(via, "repaired again", func(view api.Cluster) bool {
			return view.Nodes[0].Replicas == 0 && view.Shards.Moving == 0
		})
	})
}

func TestRecoverAsksBeforeItActs(t *testing.T) {
	s := start(t, cluster.Config{Nodes: 3, Shards: 32})
	survivor := s.Nodes[0]
	s.keelhaul(survivor, "", "recover", 0, "nothing to recover")

	// With one other node down, whatever is acknowledged is on the survivor.
	s.Nodes[1].Kill()
	const payments = 20
	for i := range payments {
		s.keelhaul(survivor, "", fmt.Sprintf(`send shipment/%d payment {"cents":75} --timeout 1m`, i), 0, "")
	}
	for _, n := range s.Nodes[1:] {
		n.Kill()
		s.must(n.EmptyDisk())
	}
	for _, n := range s.Nodes[1:] {
		s.must(n.Start())
	}
	s.await(survivor, "lost", func(view api.Cluster) bool { return view.Shards.Lost == view.Shards.Total })
	s.keelhaul(survivor, "", "status", 0, "keelhaul recover")

	plan := s.keelhaul(survivor, "yes\n", "recover", 1, "nothing was changed")
	code := regexp.MustCompile(`type (\w+):`).FindStringSubmatch(plan)[1]
	s.keelhaul(survivor, code+"\n", "recover", 0, "Recovery has begun")
	s.await(survivor, "recovered", balanced(3, 32))

	survivor.Kill()
	for i := range payments {
		s.keelhaul(s.Nodes[1], "", fmt.Sprintf("get shipment/%d --timeout 1m", i), 0, "75")
	}
}
