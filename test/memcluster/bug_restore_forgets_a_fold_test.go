package memcluster_test

import (
	"context"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/ops/backup"
	"github.com/keelhaul/keelhaul/internal/values/gate"
	"github.com/keelhaul/keelhaul/test/memcluster"
	"github.com/keelhaul/keelhaul/test/must"
)

func linesOf[V any](earlier ...actor.Conversion) actor.Definition {
	return actor.Define("bill", actor.Holds(actor.Collection[inCents, string, V]("lines"), earlier...))
}

func TestBugRestoreForgetsAFold(t *testing.T) {
	registry := func(d actor.Definition) app.Registry { return must.Get(actor.Registry(d)) }
	fold := linesOf[inCents](actor.Convert(func(old withTax) (inCents, error) { return inCents{old.Cents + old.Tax}, nil }))
	record := gate.Record{Swept: true} // as an earlier Keelhaul has left it
	for _, release := range []actor.Definition{linesOf[inCents](), linesOf[withTax](), fold} {
		record = record.With(must.Get(gate.Parse(gate.ReleaseOf(registry(release), nil, "").Founding(11))).Schemas)
	}
	memcluster.Run(t, []actor.Definition{fold}, func(t *testing.T, c *memcluster.Cluster) {
		for range 3 {
			c.Add()
		}
		c.Found(3, `"shards": 3`)
		d, b := deployRun{c, t}, &books{Cluster: c, t: t}
		store := b.backUpAs(func(m *backup.Manifest) { m.ClusterVersion, m.Schemas = 11, record.String() })
		for _, n := range c.Nodes {
			n.Config.ClusterVersion, n.Config.Types = 12, registry(linesOf[inCents]())
		}
		b.wipe()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if _, err := backup.Restore(ctx, store, b.target(), backup.Options{}); err == nil {
			t.Fatal("it is restored under the release from before the fold")
		}
		for _, n := range c.Nodes {
			d.wantRefused(n, "the backup does not say")
		}
		for _, n := range c.Nodes {
			n.Config.Types = registry(fold)
			n.Start()
		}
		time.Sleep(5 * time.Second)
		_, err := backup.Restore(t.Context(), store, b.target(), backup.Options{})
		d.Must(err)
		d.wantReady(15*time.Second, c.Nodes...)
	})
}
