//go:build openbugs

package memcluster_test

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// One message leads to two equal calls, minutes apart. The first is made, its turn is lost, and it is not made again.
func TestBugLostCallPassesItsKeyOn(t *testing.T) {
	types := []actor.Definition{actor.Define("landlord", actor.On[dunTwice]("dun"), actor.On[excuse]("excuse"), actor.On[rent]("rent"), actor.OnAnswer[rentPaid]("paid"))}
	memcluster.Run(t, types, func(t *testing.T, c *memcluster.Cluster) {
		b := &books{Cluster: c, t: t}
		b.open(b.bank())
		store := b.backUp()
		b.send("landlord/a/dun", "1", "{}")
		b.startOver(store)
		b.send("landlord/a/excuse", "2", "{}")
		b.send("landlord/a/dun", "1", "{}")
		if time.Sleep(2 * time.Minute); b.total() != 20 {
			t.Errorf("2 different calls have had %d key", len(b.cents))
		}
	})
}

type dunTwice struct{}

func (dunTwice) Apply(t *actor.Turn[landlord]) error {
	if !t.State.Excused {
		t.SetTimer("deposit", time.Second, rent{Cents: 10})
	}
	t.SetTimer("rent", time.Minute, rent{Cents: 10})
	return nil
}
