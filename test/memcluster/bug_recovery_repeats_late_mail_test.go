package memcluster_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// A retention, and a time after which nothing that expires is left.
const shortRetention, pastRetention = `"retention_ms": 14000`, 30 * time.Second

// The lost fees are sent again only after the retention, and are more than the account has digests for.
func TestBugRecoveryRepeatsLateMail(t *testing.T) {
	withFeeLossOf(t, freight.Shipments, "shipment", func(f *feeLoss) {
		fees := func() {
			for i := range 10 {
				f.fee(fmt.Sprint(i))
			}
		}
		fees()
		f.recover()
		time.Sleep(pastRetention)
		fees()
		if fees, charges := f.books(); fees != 11 || charges != 11 {
			t.Errorf("%d fees were charged %d times", fees, charges)
		}
	}, shortRetention)
}

// As [TestBugRecoveryLosesKeptMail], but the recovery comes after the retention. The lost charge can then not be traced, so the kept one waits for a release.
func TestBugLateRecoveryLosesKeptMail(t *testing.T) {
	withFeeLossOf(t, freight.Shipments, "shipment", func(f *feeLoss) {
		f.cutOffHostWith("kept")
		f.fee("lost")
		time.Sleep(pastRetention)
		f.recover()
		f.fee("kept")
		if _, charges := f.books(); charges != 2 {
			t.Errorf("before the release, %d fees were charged", charges)
		}
		if released := f.releaseMail(); len(released) != 1 || released[0].Kind != api.Untraced || released[0].Count != 1 {
			t.Errorf("the release was of %+v", released)
		}
		if fees, charges := f.books(); fees != 2 {
			t.Fatalf("the story failed: %d fees", fees)
		} else if charges != 3 {
			t.Errorf("3 fees were acknowledged, and %d charged", charges)
		}
	}, shortRetention)
}

var forgetfulShipments = actor.Define("shipment", actor.OnQuestion[freight.CustomsFee]("customs_fee", actor.ForgetID))

// Only the fee that was lost waits for an operator, and the new ones on either side of it are charged.
func TestBugRecoveryRepeatsMailOfAWaivedID(t *testing.T) {
	withFeeLossOf(t, forgetfulShipments, "shipment", func(f *feeLoss) {
		f.fee("lost")
		f.recover()
		for _, id := range []string{"new", "lost", "newer"} {
			f.fee(id)
		}
		skipped := f.skipParked()
		if fees, charges := f.books(); skipped != 1 || fees != 4 || charges != 4 {
			t.Errorf("after %d skips, %d fees were charged %d times", skipped, fees, charges)
		}
	})
}

// An id that has expired is a new fee, though its charge says what the old one's did.
func TestMailOfAnIDThatIsUsedAgainIsApplied(t *testing.T) {
	withFeeLossOf(t, forgetfulShipments, "shipment", func(f *feeLoss) {
		f.recover()
		f.fee("twice")
		time.Sleep(pastRetention)
		f.fee("twice")
		if fees, charges := f.books(); fees != 3 || charges != 3 {
			t.Errorf("%d fees were charged %d times", fees, charges)
		}
	}, shortRetention)
}

// A message with ForgetID pays once for each time that it is applied, and not again when a restore has lost it.
func TestBugRestoreRepeatsCallOfAWaivedID(t *testing.T) {
	types := []actor.Definition{actor.Define("landlord", actor.On[rent]("rent", actor.ForgetID), actor.OnAnswer[rentPaid]("paid"))}
	memcluster.Run(t, types, func(t *testing.T, c *memcluster.Cluster) {
		b := &books{Cluster: c, t: t}
		b.open(bank.Provide(func(_ context.Context, key string, cents int) (struct{}, error) { return b.debit(key, cents) }, actor.Limits{}), shortRetention)
		pay := func(when string, want int) {
			t.Helper()
			if b.send("landlord/a/rent", "1", `{"Cents": 1}`); b.total() != want {
				t.Fatalf("%s, the bank has taken %d, and not %d", when, b.total(), want)
			}
		}
		pay("at first", 1)
		time.Sleep(pastRetention)
		store := b.backUp()
		pay("once the id has expired", 2)
		b.startOver(store)
		pay("after a restore", 2)
		time.Sleep(pastRetention)
		pay("once it has expired again", 3)
	})
}
