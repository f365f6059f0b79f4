package replication_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/limits"
	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/test/rig"
)

func withShortLogs(nodes int) rig.Config {
	return rig.Config{Nodes: nodes, Replicas: nodes, Tune: func(c *replication.Config) { c.LogBytes = 64 << 10 }}
}

// The copy has truncated its log beyond the end of the original's, so the two have no entry to compare.
func TestOriginalRefusesTheSnapshotOfACopy(t *testing.T) {
	inWorld(t, withShortLogs(3), func(t *testing.T, w *world) {
		b, c := w.forkApart(1, 100, 4<<10)
		b.Restart()
		rows := w.rows(b)
		c.Restart()
		time.Sleep(20 * time.Second)
		if b.Lead(rig.Shard) != nil || c.Lead(rig.Shard) != nil || !maps.Equal(w.rows(b), rows) {
			t.Error("an original goes on with the copy's rows")
		}
	})
}

func TestLogsThatForkedBeforeATruncationWaitForAMajority(t *testing.T) {
	forksWaitForAMajority(t, withShortLogs(3), 4<<10,
		map[string][2]int{"the copy's is truncated": {0, 100}, "the original's is truncated": {100, 0}, "both are": {50, 100}})
}

// The sender has no majority without the receiver. It has the lineage only from a snapshot, and has restarted since.
func TestSoundSnapshotNeedsNoMajorityAndLeavesNoLineageBehind(t *testing.T) {
	inWorld(t, withShortLogs(5), func(t *testing.T, w *world) {
		a, b, c, sender, receiver := w.Nodes[0], w.Nodes[1], w.Nodes[2], w.Nodes[3], w.Nodes[4]
		write := func(by *rig.Node) {
			lead := w.Prefer(by, rig.Shard)
			for i := range 100 {
				w.set(lead, 1, append(make([]byte, 4<<10), byte(i)))
			}
			time.Sleep(3 * time.Second)
		}
		write(a)
		receiver.Crash()
		write(a)
		c.Crash()
		write(b)
		c.Restart()
		time.Sleep(15 * time.Second)
		sender.Crash()
		write(a)
		sender.Restart()
		time.Sleep(15 * time.Second)
		c.Crash()
		write(a)
		for _, n := range []*rig.Node{a, b, sender} {
			n.Crash()
		}
		sender.Restart()
		if lineageRows(sender) == 0 {
			t.Fatal("no lineage is kept for the replicas that lag")
		}
		c.Restart()
		receiver.Restart()
		write(sender)
		if !maps.Equal(w.rows(receiver), w.rows(sender)) {
			t.Error("the receiver has not caught up")
		}

		a.Restart()
		b.Restart()
		time.Sleep(15 * time.Second)
		lead := w.Prefer(sender, rig.Shard)
		for range 20 {
			w.set(lead, 1, make([]byte, 4<<10))
			time.Sleep(time.Second)
		}
		for _, n := range w.Nodes {
			if rows := lineageRows(n); rows > 0 {
				t.Errorf("%d rows of lineage are kept though nobody lags", rows)
			}
		}
	})
}

var lineageStories = flag.Uint64("lineages", 1, "stories of bare majorities to draw")

// In each round another bare majority runs, so its leader can commit nothing until the laggards have taken its snapshots.
func TestBareMajoritiesTakeEachOthersSnapshots(t *testing.T) {
	for seed := range *lineageStories {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			r, replicas := rand.New(rand.NewPCG(seed, 0)), 3+2*int(seed%2)
			config := withShortLogs(replicas + 1)
			config.Replicas = replicas
			inWorld(t, config, func(t *testing.T, w *world) {
				draw := func(from []*rig.Node, n int) []*rig.Node {
					from = slices.Clone(from)
					r.Shuffle(len(from), func(i, j int) { from[i], from[j] = from[j], from[i] })
					return from[:n]
				}
				members, running := w.Nodes[:replicas], w.Nodes
				run := func(nodes []*rig.Node) {
					for _, n := range running {
						n.Crash()
					}
					for _, n := range nodes {
						n.Restart()
					}
					running = nodes
				}
				w.set(w.Prefer(members[0], rig.Shard), 0, make([]byte, limits.ChunkFull)) // so that the lineage comes in a pooled frame
				for round := range ident.Shard(12) {
					if r.IntN(4) == 0 {
						run(w.Nodes)
						members = draw(w.Nodes, replicas)
						w.reshape(members...)
						time.Sleep(time.Second)
					}
					run(draw(members, replicas/2+1))
					_, lead := w.Leader(rig.Shard, running...)
					for i := range r.IntN(60) {
						w.set(lead, 1, append(make([]byte, 4<<10), byte(i)))
					}
					if r.IntN(4) == 0 {
						w.Must(lead.Split(t.Context(), ident.Slice(100-round), rig.Shard+1+round))
					}
					w.converge(running...)
					time.Sleep(time.Duration(r.IntN(3000)) * time.Millisecond)
					w.areSound(running...)
				}
			})
		})
	}
}

func lineageRows(n *rig.Node) int {
	rows, _ := replication.LineageSize(n.Disk.DB, rig.Shard)
	return rows
}
