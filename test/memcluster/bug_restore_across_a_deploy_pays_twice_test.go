//go:build openbugs

package memcluster_test

import (
	"context"
	"testing"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

type (
	debitAtBackup struct{ Cents int }
	debitDeployed struct {
		Cents int
		Memo  string // never set
	}
)

// orderAcrossDeploy stands for both releases, of which one runs at a time.
type orderAcrossDeploy struct{}

var debitIsDeployed bool

func (orderAcrossDeploy) Apply(t *actor.Turn[teller]) error {
	if debitIsDeployed {
		actor.Call(t, actor.Service[debitDeployed, struct{}]("debits"), debitDeployed{Cents: 900}, paidOut{})
	} else {
		actor.Call(t, actor.Service[debitAtBackup, struct{}]("debits"), debitAtBackup{Cents: 900}, paidOut{})
	}
	return nil
}

// A key is made from the bytes of the request, which have "Memo":"" in one release and not in the other.
func TestBugRestoreAcrossADeployPaysTwice(t *testing.T) {
	types := []actor.Definition{actor.Define("teller", actor.On[orderAcrossDeploy]("order"), actor.OnAnswer[paidOut]("paid"))}
	memcluster.Run(t, types, func(t *testing.T, c *memcluster.Cluster) {
		b := &books{Cluster: c, t: t, cents: map[string]int{}}
		services, err := actor.Services(actor.Service[debitDeployed, struct{}]("debits").Provide(func(_ context.Context, key string, d debitDeployed) (struct{}, error) {
			return b.debit(key, d.Cents)
		}, actor.Limits{}))
		c.Must(err)
		for range 3 {
			c.Add().Config.Services = services
		}
		b.Found(3, `"shards": 2`)
		store := b.backUp()
		debitIsDeployed = true
		b.send("teller/front/order", "a", "{}")
		for _, debitIsDeployed = range []bool{true, false} {
			b.startOver(store)
			b.send("teller/front/order", "a", "{}")
			if paid := b.total(); paid != 900 {
				t.Fatalf("sent again to the release that took it: %v; an order of 900 has cost %d", debitIsDeployed, paid)
			}
		}
	})
}
