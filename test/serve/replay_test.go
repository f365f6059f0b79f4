package serve_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/ops/chaos/cluster"
	"github.com/keelhaul/keelhaul/test/must"
)

// One node is behind, one is lost, and one has a bad block in a table.
func TestLogOfADamagedDiskIsReplayed(t *testing.T) {
	c, fees := start(t, cluster.Config{})
	op, behind, damaged := newOperator(t), c.Nodes[0], c.Nodes[1]
	for range 8 {
		fees.send(behind)
	}
	flush(t, c, fees)
	behind.Kill()
	fees.send(damaged)
	fees.audit(damaged)
	killAll(c)
	condemn(t, damaged)
	damageTurns(t, damaged, 0.94)
	must.Do(t, behind.Start())
	must.Do(t, damaged.Start())

	eventually(t, func() error { return behind.Post(t.Context(), "/v1/cluster/vouch", struct{}{}, nil) })
	eventually(t, func() error { // a plan takes a node for lost that gossip has yet to tell of
		var view api.Cluster
		if err := behind.Get(t.Context(), "/v1/cluster", &view); err != nil || slices.Contains(view.SetAside, damaged.Name) {
			return err
		}
		return errors.New("it has not heard of the damaged node")
	})
	var plan api.Recovery
	eventually(t, func() error { return behind.Post(t.Context(), "/v1/cluster/recover", api.Recover{}, nil) })
	op.confirm(behind, &plan, "recover")
	if !slices.ContainsFunc(plan.Shards, func(s api.ShardRecovery) bool { return s.LogFrom == damaged.Name }) {
		t.Error("the plan replays nothing")
	}
	fees.audit(behind)
}
