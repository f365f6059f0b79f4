package memcluster_test

import (
	"context"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/ops/backup"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// A cluster that was restored from a backup has worked since. A second restore of that
// backup does not take it back there, so it must fail, say why, and change nothing.
func TestBugRestoreRestoresNothing(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 2`)
		b := &books{Cluster: c, t: t}
		store := b.backUp()
		b.startOver(store)
		b.send("shipment/1/payment", "since", `{"cents": 5}`)
		_, before := c.Nodes[0].Get("/v1/actors/shipment/1")

		founded := func(context.Context, api.Init) error { return api.Errorf(api.CodeAlreadyInitialized, "long ago") }
		_, err := backup.Restore(t.Context(), store, backup.Target{Cluster: b.reach(), Shape: api.Init{Nodes: 3}, Found: founded}, backup.Options{})
		if !api.HasCode(err, api.CodeConflict) || !strings.Contains(err.Error(), "nothing was restored") {
			t.Errorf("the second restore ended with %v", err)
		}
		if _, after := c.Nodes[0].Get("/v1/actors/shipment/1"); after != before {
			t.Errorf("the actor was %s, and is %s", before, after)
		}
	})
}
