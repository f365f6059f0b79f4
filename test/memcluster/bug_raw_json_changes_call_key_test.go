//go:build openbugs

package memcluster_test

import (
	"context"
	"encoding/json"
	"testing"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/journal"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

const acquirer actor.Service[rawDebit, struct{}] = "acquirer"

type rawDebit struct {
	Cents int
	Extra json.RawMessage `json:",omitempty"`
}

// rawOrder goes by mail, with no raw JSON in it, and is then made into a request.
type rawOrder struct {
	Extra  json.RawMessage
	Mailed bool
}

func (m rawOrder) Apply(t *actor.Turn[teller]) error {
	if m.Mailed {
		actor.Call(t, acquirer, rawDebit{900, m.Extra}, paidOut{})
	} else {
		actor.Send(t, actor.Key[teller]("back"), rawOrder{Mailed: true})
	}
	return nil
}

// Before stamps a nil came back from the mail as null, which the request then had. Now it stays nil, and is left out.
func TestBugRawJSONChangesCallKey(t *testing.T) {
	types := []actor.Definition{actor.Define("teller", actor.On[rawOrder]("order", actor.KeepID), actor.OnAnswer[paidOut]("paid"))}
	memcluster.Run(t, types, func(t *testing.T, c *memcluster.Cluster) {
		b := &flowBooks{books: &books{Cluster: c, t: t, cents: map[string]int{}}}
		services, err := actor.Services(acquirer.Provide(func(_ context.Context, key string, d rawDebit) (struct{}, error) {
			return b.debit(key, d.Cents)
		}, actor.Limits{}))
		c.Must(err)
		for range 3 {
			c.Add().Config.Services = services
		}
		b.speak(journal.ShapesVersion - 1)
		b.Found(3, `"shards": 2`)
		store := b.backUp()
		b.send("teller/front/order", "a", "{}")
		for _, version := range []uint32{journal.ShapesVersion - 1, 0} {
			b.speak(version)
			b.startOver(store)
			b.send("teller/front/order", "a", "{}")
			if paid := b.total(); paid != 900 {
				t.Fatalf("after a restore with --cluster-version %d, an order of 900 has cost %d", version, paid)
			}
		}
	})
}
