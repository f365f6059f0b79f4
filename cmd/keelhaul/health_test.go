package main

import (
	"strings"
	"testing"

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
