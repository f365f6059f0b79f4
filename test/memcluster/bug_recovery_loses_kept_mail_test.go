package memcluster_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// A host is cut off with a fee that it cannot commit. Its successor takes another fee, whose charge has the same number
// in the mail, and is lost. A recovery keeps the first fee, and acknowledges it to a retry. So its charge must arrive.
func TestBugRecoveryLosesKeptMail(t *testing.T) {
	withFeeLoss(t, "shipment", func(f *feeLoss) {
		f.cutOffHostWith("kept")
		f.fee("lost")
		f.recover()
		f.fee("kept")
		if fees, charges := f.books(); fees != 2 {
			t.Fatalf("the story failed: %d fees", fees)
		} else if charges != 3 {
			t.Errorf("3 fees were acknowledged, and %d charged", charges)
		}
	})
}

// The client has meanwhile had the kept fee taken by the successor too, whose charge had a later number.
func TestKeptMailThatCameUnderAnotherNumberIsNotAppliedAgain(t *testing.T) {
	withFeeLoss(t, "shipment", func(f *feeLoss) {
		f.cutOffHostWith("kept")
		f.fee("lost")
		f.fee("kept")
		f.recover()
		f.fee("after")
		if skipped := f.skipParked(); skipped != 1 { // it bears another fee's number
			t.Errorf("%d charges were parked", skipped)
		}
		if fees, charges := f.books(); fees != 3 || charges != 4 {
			t.Errorf("of 4 fees, %d are left and %d were charged", fees, charges)
		}
	})
}

// cutOffHostWith makes the shipment's host the replica that survives, with a turn in its log that no other has.
func (f *feeLoss) cutOffHostWith(id string) {
	f.laggard.Config.Join = []string{f.through.Config.Listen}
	f.laggard.Start()
	time.Sleep(20 * time.Second)
	replicas := append(f.lost, f.laggard)
	f.laggard = replicas[slices.IndexFunc(replicas, func(n *memcluster.Node) bool { return n.Config.Name == f.shard.Host })]
	f.lost = slices.DeleteFunc(replicas, func(n *memcluster.Node) bool { return n == f.laggard })
	f.Net.Cut([]string{f.laggard.IP}, []string{f.lost[0].IP, f.lost[1].IP})
	lastCopyAsk(f.Cluster, f.laggard, "POST", "/v1/actors/shipment/"+f.shipment+"/customs_fee", id, fmt.Sprintf(`{"account": %q, "cents": 1}`, f.account))
	f.laggard.PowerOff()
	f.Net.Heal()
}

// skipParked does as an operator would who has found that the parked charges are repeats.
func (f *feeLoss) skipParked() (skipped int) {
	for ; ; skipped++ {
		time.Sleep(time.Minute)
		var page struct{ Messages []api.Stuck }
		_, body := f.through.Get("/v1/parked")
		if f.Must(json.Unmarshal([]byte(body), &page)); len(page.Messages) == 0 || skipped > 10 {
			return skipped
		}
		lastCopyAsk(f.Cluster, f.through, "POST", "/v1/parked/skip", "", fmt.Sprintf(`{"actor": %q, "id": %q}`, page.Messages[0].Actor, page.Messages[0].ID))
	}
}
