package replication_test

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/test/rig"
)

func TestBugSlowLearnerIsNeverPromoted(t *testing.T) {
	for _, sync := range []time.Duration{1400 * time.Millisecond, 1900 * time.Millisecond} {
		t.Run(sync.String(), func(t *testing.T) {
			inWorld(t, rig.Config{Nodes: 3, Replicas: 2}, func(t *testing.T, w *world) {
				l := w.Prefer(w.Nodes[0], rig.Shard)
				w.Nodes[2].DelaySyncs(sync)
				defer w.Nodes[2].DelaySyncs(0)
				w.Await("the learner's promotion", func() bool {
					time.Sleep(100 * time.Millisecond)
					w.set(l, 1, []byte("turn"))
					return l.Reshape(rig.IDs(w.Nodes...))
				})
			})
		})
	}
}
