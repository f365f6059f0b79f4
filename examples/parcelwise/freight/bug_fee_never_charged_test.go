package freight_test

// Every fee that is acknowledged is charged, also after a client has sent one of 2^63-1 cents.

import (
	"math"
	"testing"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/actortest"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
)

func TestBugFeeNeverCharged(t *testing.T) {
	const account actor.Key[freight.Account] = "acme"
	w := actortest.New(t, freight.Shipments, freight.Accounts)
	var acknowledged int64
	for box, cents := range []int64{math.MaxInt64, 900, 900, 900} {
		key := actor.Key[freight.Shipment](rune('a' + box))
		if _, err := actortest.Ask(w, key, freight.CustomsFee{Account: account, Cents: cents}); err == nil {
			acknowledged++
		}
	}
	if charges := actortest.Read(w, account).Charges; charges != acknowledged {
		t.Errorf("%d fees were acknowledged, and the account has %d charges", acknowledged, charges)
	}
}
