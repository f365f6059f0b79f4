package memcluster_test

import (
	"errors"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/ops/backup"
)

func TestBugOldCommandsBackupDropsTheSchemas(t *testing.T) {
	deploying(t, 3, func(d deployRun) {
		d.set("a", `{"Cents":900}`)
		b, ctx := &books{Cluster: d.Cluster, t: d.t}, d.t.Context()
		_, record := d.Nodes[0].Get("/v1/schemas")
		store := b.backUpAs(func(m *backup.Manifest) { m.Schemas = "" })
		if _, err := backup.Verify(ctx, store, backup.Options{}); !errors.Is(err, backup.ErrNoSchemas) {
			d.t.Errorf("verify ended with %v", err)
		}
		b.wipe()
		target := b.target()
		for _, target.Schemas = range [][]byte{nil, {}, []byte("{"), []byte(`{"format": 1}`)} {
			if _, err := backup.Restore(ctx, store, target, backup.Options{}); err == nil {
				d.t.Fatalf("it is restored with the schemas %q", target.Schemas)
			}
		}
		target.Schemas = []byte(record)
		_, err := backup.Restore(ctx, store, target, backup.Options{})
		d.Must(err)
		d.wantReady(15*time.Second, d.Nodes...)
		deploy[asAmount](d, d.Nodes[2])
		d.wantRefused(d.Nodes[2], "Is.Cents")
	})
}
