//go:build openbugs

package memcluster_test

import (
	"context"
	"testing"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// After a restore, a message that is sent again may find another state than it did the first time, and so
// ask for something else. That is a new call with a new key, and the provider has already honoured the old one.
func TestBugRestoreChangesRequest(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		b := &books{Cluster: c, t: t}
		b.open(freight.Payments.Provide(func(_ context.Context, key string, d freight.Debit) (freight.DebitReceipt, error) {
			_, err := b.debit(key, int(d.Cents))
			return freight.DebitReceipt{}, err
		}, actor.Limits{}))
		b.send("shipment/1/customs_fee", "first", `{"account": "acme", "cents": 500}`)
		store := b.backUp()
		b.send("account/acme/settle", "settle", "{}")
		b.send("shipment/2/customs_fee", "second", `{"account": "acme", "cents": 300}`)

		b.startOver(store)
		b.send("shipment/2/customs_fee", "second", `{"account": "acme", "cents": 300}`)
		b.send("account/acme/settle", "settle", "{}")
		if got := b.total(); got > 800 {
			t.Errorf("fees of 800 cents, and the provider has debited %d", got)
		}
	})
}
