package upgrade_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/journal"
	"github.com/keelhaul/keelhaul/test/cluster/clustertest"
	"github.com/keelhaul/keelhaul/test/released"
)

// The last release below the baseline shares its gossip and its folder's format with the one that rolls.
func TestANewNodeSaysWhyItKeepsOutOfAClusterBelowTheBaseline(t *testing.T) {
	t.Parallel()
	justBelow := func(r released.Release) bool { return r.ClusterVersion == journal.Baseline-1 }
	release := released.All[slices.IndexFunc(released.All, justBelow)]
	s := &site{
		program:    clustertest.Build(t, depotDir+"/serve"),
		oldProgram: release.Build(t, depotDir+"/serve", depotDir),
	}
	s.found(t)
	n := s.killed(s.Nodes[2])

	s.wantRefusal(s.program, n, "cannot keep the way back open", fmt.Sprint(holdAt, journal.Baseline))

	must(t, n.EmptyDisk())
	s.start(s.program, n)
	s.await("the empty node to say why it does not join", func() bool {
		return strings.Contains(fmt.Sprint(n.Get(t.Context(), "/readyz", nil)), "joins none below")
	})

	for _, each := range s.Nodes {
		must(t, s.killed(each).EmptyDisk())
	}
	s.start(s.oldProgram, s.Nodes[:2]...)
	s.start(s.program, n)
	s.await("the init to be refused", func() bool {
		err := n.Post(t.Context(), "/v1/cluster/init", api.Init{Nodes: 3}, nil)
		if err == nil {
			t.Fatal("it has founded a cluster with the old nodes")
		}
		return strings.Contains(err.Error(), "founds no cluster below")
	})
}
