package replication_test

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/test/memnet"
	"github.com/keelhaul/keelhaul/test/rig"
)

// slowCells takes a second over each entry.
type slowCells struct{ cells }

func (c slowCells) Apply(tx *replication.Tx, command []byte) (any, error) {
	time.Sleep(time.Second)
	return c.cells.Apply(tx, command)
}

// A candidate reads the entries that Raft thinks unapplied. Some of them are
// applied, if the applier is halfway through a batch, but they must still be there.
func TestCampaignHalfwayThroughABatch(t *testing.T) {
	config := rig.Config{Nodes: 3, Replicas: 3, Tune: func(c *replication.Config) { c.Actors = slowCells{} }}
	inWorld(t, config, func(t *testing.T, w *world) {
		lead := w.Prefer(w.Nodes[0], rig.Shard)
		for range 20 {
			lead.Propose(append(cellKey(1), make([]byte, 150<<10)...), func(any, error) {})
		}
		time.Sleep(12 * time.Second)
		w.Nodes[0].Crash()
		time.Sleep(3 * time.Second)
		for _, n := range w.Nodes[1:] {
			w.Must(n.Disk.Err())
		}
		w.Leader(rig.Shard, w.Nodes[1:]...)
	})
}

// Raft repeats its first append to a lagging replica at every beat, until the replica
// has synced it. Were that a megabyte, a slow replica would be sent its log many times over.
func TestSlowReplicaIsSentWhatItMissedOnlyOnce(t *testing.T) {
	inWorld(t, three, func(t *testing.T, w *world) {
		const entries, size = 2048, 500
		leader, laggard := w.Nodes[0], w.Nodes[2]
		l := w.Prefer(leader, rig.Shard)
		w.Isolate(laggard)
		time.Sleep(3 * time.Second)
		w.fill(l, entries, size)
		time.Sleep(3 * time.Second)

		before := leader.Metric("keelhaul_transport_sent_bytes_total")
		w.Net.Heal()
		w.Net.Degrade([]string{laggard.IP}, []string{leader.IP}, memnet.Conditions{Delay: 700 * time.Millisecond})
		w.converge(laggard)
		if sent := leader.Metric("keelhaul_transport_sent_bytes_total") - before; sent > 1.5*entries*size {
			t.Errorf("it missed %d bytes, and was sent %.0f", entries*size, sent)
		}
	})
}
