package main

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

func TestAClusterThatNeedsOneMachineIsNotHealthy(t *testing.T) {
	cluster := api.Cluster{Standing: api.Standing{InMajority: true}, Initialized: true}
	if got := health(cluster); got != healthy {
		t.Fatalf("the cluster is %s", got)
	}
	if cluster.IndispensableMachine = "m3"; !strings.Contains(health(cluster), "without machine m3") {
		t.Errorf("the cluster is %s", health(cluster))
	}
}

func TestBugTwoNodesPassTheCheck(t *testing.T) {
	cluster := api.Cluster{Standing: api.Standing{InMajority: true}, Initialized: true}
	for _, want := range []bool{true, false, true} {
		cluster.Nodes = append(cluster.Nodes, api.Node{State: api.NodeAlive})
		if got := health(cluster); (got == healthy) != want {
			t.Errorf("with %d nodes the cluster is %s", len(cluster.Nodes), got)
		}
	}
}

func TestARiskOfTheLayoutHidesNoSilentNode(t *testing.T) {
	nodes := []api.Node{{Name: "n1", State: api.NodeAlive}, {Name: "n2", State: api.NodeAlive}, {Name: "n3", State: api.NodeAlive}}
	for layout, cluster := range map[string]api.Cluster{
		"a heavy machine": {Nodes: nodes, IndispensableMachine: "a"},
		"one replica":     {Nodes: nodes, OneReplica: true},
		"two nodes":       {Nodes: nodes[:2]},
	} {
		cluster.Node, cluster.InMajority, cluster.Initialized = "n1", true, true
		for want, reports := range map[string]any{
			"n2 did not report":  api.Vitals{Cluster: cluster, Reports: map[string]*api.Report{"n1": {}, "n3": {}}},
			"could not be asked": api.CodeUnavailable,
		} {
			conn := scriptedNodes(func(r *http.Request) (any, time.Duration) {
				if r.URL.Path == "/v1/cluster" {
					return cluster, 0
				}
				return reports, 0
			}).connect("http://127.0.0.1:1")
			cmd := statusCommand(conn, &terminal{out: io.Discard, log: io.Discard})
			cmd.SilenceErrors, cmd.SilenceUsage = true, true
			cmd.SetArgs([]string{"--check"})
			if err := cmd.ExecuteContext(t.Context()); err == nil || !strings.Contains(err.Error(), want) {
				t.Errorf("%s: the check ends with %v, and not with %q", layout, err, want)
			}
		}
	}
}
