//go:build openbugs

package archive_test

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/test/memcluster"
	"github.com/keelhaul/keelhaul/test/must"
)

func TestBugRecoveryKeepsAServicesHoldThatItsSurvivorMissed(t *testing.T) {
	var debits atomic.Int32
	provide := func(n *memcluster.Node) {
		pay := func(_ context.Context, _ string, d freight.Debit) (freight.DebitReceipt, error) {
			debits.Add(1)
			return freight.DebitReceipt{Cents: d.Cents}, nil
		}
		n.Config.Services = must.Get(actor.Services(freight.Payments.Provide(pay, actor.Limits{})))
	}
	tell(t, provide, func(s *story) {
		s.charge(time.Second)
		s.recoverWithout(func() {
			s.want(http.StatusOK, "", http.MethodPost, "/v1/calls/hold", "", `{"service": "payments"}`)
		})
		s.Nodes[0].ReleaseCalls()
		s.send("account/a", "settle", "{}")
		time.Sleep(time.Minute)
		if n := debits.Load(); n > 0 {
			s.t.Errorf("the service that was held has had %d calls", n)
		}
	})
}
