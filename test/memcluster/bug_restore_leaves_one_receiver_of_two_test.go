package memcluster_test

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// A turn had sent to two actors, and now sends to only one of them.
func TestBugRestoreLeavesOneReceiverOfTwo(t *testing.T) {
	types := []actor.Definition{actor.Define("landlord", actor.On[dunBoth]("dun"), actor.On[excuse]("excuse"), actor.On[rent]("rent"), actor.OnAnswer[rentPaid]("paid"))}
	memcluster.Run(t, types, func(t *testing.T, c *memcluster.Cluster) {
		b := &books{Cluster: c, t: t}
		b.open(b.bank())
		store := b.backUp()
		b.send("landlord/a/dun", "1", "{}")
		b.startOver(store)
		b.send("landlord/a/excuse", "2", "{}")
		b.send("landlord/a/dun", "1", "{}")
		if time.Sleep(time.Second); b.total() != 30 {
			t.Errorf("after a restore, 2 calls have had %d keys", len(b.cents))
		}
	})
}

type dunBoth struct{}

func (dunBoth) Apply(t *actor.Turn[landlord]) error {
	if !t.State.Excused {
		actor.Send(t, actor.Key[landlord]("first agent"), rent{Cents: 10})
	}
	actor.Send(t, actor.Key[landlord]("second agent"), rent{Cents: 20})
	return nil
}
