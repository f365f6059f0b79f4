package replication_test

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/test/rig"
)

// All nodes are vouched for, and are copied with their memory afterwards. The vouch must not let such a copy in.
func TestBugVouchExcusesLaterCopies(t *testing.T) {
	withAndWithoutBackstops(t, three, func(t *testing.T, w *world) {
		var memories []func(*replication.Store)
		w.each(func(n *rig.Node) {
			n.Store.Vouch()
			memories = append(memories, n.Store.CopyVouch())
		})
		w.outrun()
		for i, n := range w.Nodes {
			n.Restart()
			memories[i](n.Store)
		}
		w.isSetAside(w.Nodes[2])
		time.Sleep(10 * time.Second)
		w.keepReal(w.Nodes[:2]...)
	})
}
