package replication_test

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/test/memnet"
	"github.com/keelhaul/keelhaul/test/rig"
)

// The log that gathers during a snapshot is kept for as long as the receiver gains on it, even if it is
// more than the replica's share of LogBytes. Otherwise a large shard that is busy would be sent again and again.
//
// The story is scaled down: 64 MiB of rows and a share of 2 MiB. A node with 41 replicas has 50 MiB.
func TestBugCopyNeverCatchesUp(t *testing.T) {
	for name, logBytes := range map[string]int{"control, with room for the whole log": 0, "with a share of 2 MiB": 2 << 20} {
		t.Run(name, func(t *testing.T) {
			config := rig.Config{Nodes: 3, Replicas: 2, Tune: func(c *replication.Config) { c.LogBytes = logBytes }}
			inWorld(t, config, func(t *testing.T, w *world) {
				leader, newcomer := w.Nodes[0], w.Nodes[2]
				l := w.Prefer(leader, rig.Shard)
				w.fill(l, 512, 128<<10)
				// A copy goes at about 1 MB a second, and 0.2 MB are written in that time.
				w.Net.Degrade([]string{leader.IP}, []string{newcomer.IP}, memnet.Conditions{Delay: 260 * time.Millisecond})

				began := time.Now()
				for i := 0; !l.Reshape(rig.IDs(w.Nodes...)); i++ {
					if time.Since(began) > 10*time.Minute {
						t.Fatalf("after 10 minutes the newcomer has installed %.0f snapshots, and still does not vote", snapshots(newcomer))
					}
					w.set(l, ident.Slice(1+i%16), make([]byte, 20<<10))
					time.Sleep(100 * time.Millisecond)
				}
				if n := snapshots(newcomer); n != 1 {
					t.Errorf("the shard was copied %.0f times", n)
				}
				t.Logf("it votes after %v and %.0f snapshots", time.Since(began).Round(time.Second), snapshots(newcomer))
			})
		})
	}
}

// The same load comes in bursts, and the receiver needs over 10 s to make up for each. On the whole it gains.
func TestCopyCatchesUpThroughBursts(t *testing.T) {
	config := rig.Config{Nodes: 3, Replicas: 2, Tune: func(c *replication.Config) { c.LogBytes = 2 << 20 }}
	inWorld(t, config, func(t *testing.T, w *world) {
		leader, newcomer := w.Nodes[0], w.Nodes[2]
		l := w.Prefer(leader, rig.Shard)
		w.fill(l, 512, 128<<10)
		w.Net.Degrade([]string{leader.IP}, []string{newcomer.IP}, memnet.Conditions{Delay: 260 * time.Millisecond})

		began := time.Now()
		for i := 0; !l.Reshape(rig.IDs(w.Nodes...)); i++ {
			if n := snapshots(newcomer); n > 1 || time.Since(began) > 10*time.Minute {
				t.Fatalf("after %v the newcomer has installed %.0f snapshots, and still does not vote", time.Since(began), n)
			}
			for k := 0; i%250 == 0 && k < 130; k++ {
				w.set(l, ident.Slice(1+k%16), make([]byte, 100<<10))
			}
			time.Sleep(100 * time.Millisecond)
		}
	})
}
