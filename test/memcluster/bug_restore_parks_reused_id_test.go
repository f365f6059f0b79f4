package memcluster_test

import (
	"context"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// Each use of an id goes by mail, a timer and a question to two equal calls. No recovery casts doubt on any, and a restore is none.
func TestBugRestoreParksMailOfAnIDUsedAgain(t *testing.T) {
	types := []actor.Definition{actor.Define("teller", actor.On[payOut]("pay", actor.ForgetID),
		actor.OnQuestion[approve]("approve"), actor.OnAnswer[approved]("approved"), actor.OnAnswer[paidOut]("paid"))}
	memcluster.Run(t, types, func(t *testing.T, c *memcluster.Cluster) {
		b := &books{Cluster: c, t: t}
		b.open(bank.Provide(func(_ context.Context, key string, cents int) (struct{}, error) { return b.debit(key, cents) }, actor.Limits{}), shortRetention)
		restart := func() {
			for _, n := range c.Nodes {
				n.PowerOff()
				n.Start()
			}
		}
		for i, between := range []func(){func() {}, restart, func() { b.startOver(b.backUp()) }, nil} {
			if b.send("teller/a/pay", "1", `{"Cents": 1}`); b.total() != 2*(i+1) {
				t.Fatalf("%d uses of two calls each have %d keys", i+1, b.total())
			}
			if between != nil {
				between()
				time.Sleep(pastRetention)
			}
		}
	})
}
