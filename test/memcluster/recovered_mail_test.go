package memcluster_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/ops/backup"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// feeLoss is a cluster in which one end of a shipment's mail to an account is about to lose its last turns.
type feeLoss struct {
	*memcluster.Cluster
	t                 *testing.T
	shipment, account string
	laggard           *memcluster.Node
	lost              []*memcluster.Node
	through           *memcluster.Node // is none of those
	shard             api.Placement    // the one that will be recovered
}

// withFeeLoss cuts off one replica of the actor of that type. The other actor can do without the two that are left.
func withFeeLoss(t *testing.T, losing string, test func(*feeLoss)) {
	withFeeLossOf(t, freight.Shipments, losing, test)
}

func withFeeLossOf(t *testing.T, shipments actor.Definition, losing string, test func(*feeLoss), settings ...string) {
	memcluster.Run(t, []actor.Definition{shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		test(foundForFeeLoss(t, c, losing, settings...))
	})
}

func foundForFeeLoss(t *testing.T, c *memcluster.Cluster, losing string, settings ...string) *feeLoss {
	c.Found(7, append(settings, `"shards": 7`)...)
	place := func(actor string) (p api.Placement) {
		_, body := c.Nodes[0].Get("/v1/actors/" + actor + "/placement")
		c.Must(json.Unmarshal([]byte(body), &p))
		return p
	}
	f := &feeLoss{Cluster: c, t: t, shard: place(losing + "/0")}
	for _, n := range c.Nodes {
		switch slices.Index(f.shard.Replicas, n.Config.Name) {
		case -1:
			f.through = n
		case 2:
			f.laggard = n
		default:
			f.lost = append(f.lost, n)
		}
	}
	other, key := map[string]string{"shipment": "account", "account": "shipment"}[losing], 0
	shared := func(name string) bool { return !slices.Contains(f.shard.Replicas, name) }
	for ; len(slices.DeleteFunc(place(fmt.Sprint(other, "/", key)).Replicas, shared)) > 1; key++ {
		if key > 1000 {
			t.Fatal("the story failed: no shard is far enough away")
		}
	}
	if f.shipment, f.account = "0", fmt.Sprint(key); losing == "account" {
		f.shipment, f.account = f.account, f.shipment
	}
	f.fee("before")
	time.Sleep(time.Second)
	f.laggard.PowerOff()
	return f
}

func (f *feeLoss) fee(id string) {
	f.t.Helper()
	for range 60 {
		body := fmt.Sprintf(`{"account": %q, "cents": 1}`, f.account)
		if status, _ := lastCopyAsk(f.Cluster, f.through, "POST", "/v1/actors/shipment/"+f.shipment+"/customs_fee", id, body); status == http.StatusOK {
			return
		}
		time.Sleep(200 * time.Millisecond)
	}
	f.t.Fatalf("the story failed: %s was never acknowledged", id)
}

// recover loses the two replicas that are up to date, and restarts their shard from the third.
func (f *feeLoss) recover() {
	time.Sleep(10 * time.Second)
	for _, n := range f.lost {
		n.PowerOff()
	}
	f.laggard.Config.Join = []string{f.through.Config.Listen}
	f.laggard.Start()
	time.Sleep(10 * time.Second)
	lastCopyAsk(f.Cluster, f.laggard, "POST", "/v1/cluster/vouch", "", "{}")
	time.Sleep(5 * time.Second)
	plan, err := lastCopyRecover(f.Cluster, f.through)
	f.Must(err)
	if !slices.ContainsFunc(plan.Shards, func(s api.ShardRecovery) bool { return s.Shard == f.shard.Shard && s.Start < s.End }) {
		f.t.Fatalf("the plan does not name shard %d: %+v", f.shard.Shard, plan)
	}
	time.Sleep(10 * time.Second)
}

// books gives the shipment's fees and the account's charges, once the mail has had time.
func (f *feeLoss) books() (fees, charges int64) {
	time.Sleep(20 * time.Second)
	var shipment struct{ State freight.Shipment }
	var account struct{ State freight.Account }
	_, body := f.through.Get("/v1/actors/shipment/" + f.shipment)
	f.Must(json.Unmarshal([]byte(body), &shipment))
	_, body = f.through.Get("/v1/actors/account/" + f.account)
	f.Must(json.Unmarshal([]byte(body), &account))
	return shipment.State.FeesCents, account.State.ChargedCents
}

// The shipment forgets two fees that the account has been charged, and its client sends them again.
func TestMailOfATurnThatIsTakenAgainAfterARecoveryIsAppliedOnce(t *testing.T) {
	withFeeLoss(t, "shipment", func(f *feeLoss) {
		f.fee("first")
		f.fee("second")
		f.recover()
		if fees, charges := f.books(); fees != 1 || charges != 3 {
			t.Fatalf("the story failed: %d fees and %d charges", fees, charges)
		}
		for _, id := range []string{"first", "second", "new"} {
			f.fee(id)
		}
		if fees, charges := f.books(); fees != 4 || charges != 4 {
			t.Errorf("%d fees were charged %d times", fees, charges)
		}
	})
}

// The account forgets a charge that is on no other disk. That is all that it loses.
func TestRecoveredReceiverLosesOnlyTheMailOfItsLostTurns(t *testing.T) {
	withFeeLoss(t, "account", func(f *feeLoss) {
		f.fee("lost")
		f.recover()
		f.fee("after")
		if fees, charges := f.books(); fees != 3 || charges != 2 {
			t.Errorf("%d fees were charged %d times", fees, charges)
		}
	})
}

func (f *feeLoss) releaseMail() (released []api.Forgotten) {
	var page api.ForgottenList
	_, list := f.through.Get("/v1/mail")
	f.Must(json.Unmarshal([]byte(list), &page))
	for page.Next = ""; ; {
		status, body := lastCopyAsk(f.Cluster, f.through, "POST", "/v1/mail/release", "", fmt.Sprintf(`{"history": %q, "after": %q}`, page.History, page.Next))
		if page = (api.ForgottenList{}); status != http.StatusOK || json.Unmarshal([]byte(body), &page) != nil {
			f.t.Fatalf("the release failed: %s", body)
		} else if released = append(released, page.Mail...); page.Next == "" {
			return released
		}
	}
}

// The list goes into the backup, and so into other shards. The restore itself casts no doubt on the new fee.
func TestForgottenMailIsKnownAfterARestore(t *testing.T) {
	withFeeLoss(t, "shipment", func(f *feeLoss) {
		f.fee("first")
		f.fee("second")
		f.recover()
		f.fee("first")
		time.Sleep(time.Second)
		store, err := backup.OpenStore(t.TempDir())
		f.Must(err)
		f.Nodes = slices.DeleteFunc(f.Nodes, func(n *memcluster.Node) bool { return slices.Contains(f.lost, n) })
		f.ReplaceByBackup(store)
		for _, id := range []string{"second", "new"} {
			f.fee(id)
		}
		if fees, charges := f.books(); fees != 4 || charges != 4 {
			t.Errorf("%d fees were charged %d times", fees, charges)
		}
	})
}

// A recovery makes a shipment forget two fees that its account has been charged. They are sent again
// in the other order, so each charge bears another number than before. Each must still be applied once.
func TestMailThatComesAgainWithAnotherBodyIsParked(t *testing.T) {
	withFeeLoss(t, "shipment", func(f *feeLoss) {
		f.fee("first")
		f.fee("second")
		f.recover()
		f.fee("second")
		f.fee("first")
		if fees, charges := f.books(); fees != charges {
			t.Errorf("%d fees were charged %d times", fees, charges)
		}
		f.releaseMail() // until then, news is in doubt too
		f.fee("new")
		skipped := f.skipParked()
		if fees, charges := f.books(); skipped != 2 || fees != 4 || charges != 4 {
			t.Errorf("after %d skips, %d fees were charged %d times", skipped, fees, charges)
		}
	})
}

// A retention, and a time after which nothing that expires is left.
const shortRetention, pastRetention = `"retention_ms": 14000`, 30 * time.Second

// The lost fees are sent again only after the retention, and are more than the account has digests for.
func TestMailThatComesAgainAfterTheRetentionIsNotApplied(t *testing.T) {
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

// As [TestMailOfAKeptTurnArrives], but the recovery comes after the retention. The lost charge can then not be traced, so the kept one waits for a release.
func TestMailOfAKeptTurnArrivesAfterALateRecovery(t *testing.T) {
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

// After the release, the fee that was lost still waits for an operator, and the new ones on either side of it are charged.
func TestMailOfALostIDThatExpiresIsParked(t *testing.T) {
	withFeeLossOf(t, forgetfulShipments, "shipment", func(f *feeLoss) {
		f.fee("lost")
		f.recover()
		f.releaseMail() // until then, a charge that equals a listed one is in doubt under any id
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

// The account loses only the skips of two repeats. An operator who made up for those would charge the fees twice.
func TestBugListOfLossesHidesSkips(t *testing.T) {
	withFeeLoss(t, "shipment", func(f *feeLoss) {
		f.fee("first")
		f.fee("second")
		f.recover()
		time.Sleep(30 * time.Second)
		_, body := f.through.Get("/v1/actors/account/" + f.account + "/placement")
		f.Must(json.Unmarshal([]byte(body), &f.shard))
		gone := f.lost
		f.lost = nil
		for _, n := range f.Nodes {
			switch i := slices.Index(f.shard.Replicas, n.Config.Name); {
			case slices.Contains(gone, n):
			case i < 0:
				f.through = n
			case i == 2:
				f.laggard = n
			default:
				f.lost = append(f.lost, n)
			}
		}
		f.laggard.PowerOff()
		f.fee("second")
		f.fee("first")
		for range 2 { // before the laggard's replica is rebuilt elsewhere
			time.Sleep(5 * time.Second)
			var parked api.StuckList
			if _, body = f.through.Get("/v1/parked"); json.Unmarshal([]byte(body), &parked) != nil || len(parked.Messages) != 1 {
				t.Fatalf("the story failed: %s is parked", body)
			}
			lastCopyAsk(f.Cluster, f.through, "POST", "/v1/parked/skip", "", fmt.Sprintf(`{"actor": %q, "id": %q}`, parked.Messages[0].Actor, parked.Messages[0].ID))
		}
		f.recover()
		list := slices.DeleteFunc(f.releaseMail(), func(m api.Forgotten) bool { return m.Kind != api.Lost })
		if len(list) != 1 || list[0].Count != 2 || list[0].Judged != 2 {
			t.Errorf("the losses are %+v", list)
		}
	})
}
