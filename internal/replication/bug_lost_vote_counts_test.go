package replication_test

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/test/memnet"
	"github.com/keelhaul/keelhaul/test/rig"
)

// Of five replicas, only one has heard a candidate, and votes for it. That voter's disk goes back, and it
// recalls from the three that know nothing of the election. It then helps the old leader to commit a write.
// The candidate, which stood still meanwhile, must not win with the vote that was lost.
func TestBugLostVoteCounts(t *testing.T) {
	var (
		benched bench
		gagged  gags
	)
	inWorld(t, gagged.on(benched.rig(5, 5, 0)), func(t *testing.T, w *world) {
		leader, candidate, voter, late, other := w.Nodes[0], w.Nodes[1], w.Nodes[2], w.Nodes[3], w.Nodes[4]
		w.set(w.Prefer(leader, rig.Shard), 1, []byte("on all"))
		w.converge(w.Nodes...)
		before := copyOfDisk(voter)

		gagged.add(candidate, leader, other)
		w.Net.Degrade(ips(candidate), ips(late), memnet.Conditions{Delay: 700 * time.Millisecond})
		leader.Store.HandOver(rig.Shard, candidate.ID)
		time.Sleep(20 * time.Millisecond)
		benched.node.Store(uint64(candidate.ID))
		gagged.add(candidate, voter)
		voter.Crash()
		voter.FS = before
		voter.Reboot()

		time.Sleep(500 * time.Millisecond)
		gagged.add(late, leader)
		elected := false
		for range 300 {
			time.Sleep(10 * time.Millisecond)
			elected = elected || candidate.Store.Replicas()[0].Leader == candidate.ID
		}
		_, l := w.Leader(rig.Shard, leader)
		w.set(l, 2, []byte("with the voter's help"))
		if elected {
			t.Fatal("the old leader committed a write after another was elected")
		}
	})
}
