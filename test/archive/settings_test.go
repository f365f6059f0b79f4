package archive_test

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/test/memcluster"
	"github.com/keelhaul/keelhaul/test/must"
)

func providePayments(n *memcluster.Node) {
	pay := func(context.Context, string, freight.Debit) (none freight.DebitReceipt, _ error) { return none, nil }
	n.Config.Services = must.Get(actor.Services(freight.Payments.Provide(pay, actor.Limits{})))
}

// The one base is from before the changes, so only the log can tell which history has expired since.
func TestACutKeepsAServicesHoldAndAChangedRetention(t *testing.T) {
	tellWith(t, providePayments, `"retention_ms": 70000`, func(s *story) {
		s.start()
		s.cut()
		s.charge(20 * time.Second)
		s.want(http.StatusOK, "", http.MethodPost, "/v1/calls/hold", "", `{"service": "payments"}`)
		s.send("account/a", "settle", "{}")
		s.want(http.StatusOK, "", http.MethodPost, "/v1/cluster/settings", "", `{"retention_ms": 35000}`)
		s.charge(time.Minute)
		s.want(http.StatusOK, "", http.MethodPost, "/v1/cluster/settings", "", `{"retention_ms": 350000}`)
		s.charge(time.Minute)
		origin := must.Get(s.archive.Origin(s.t.Context(), s.wantWhole()))
		if origin.ServiceHolds.Since("payments") == 0 || origin.RetentionMs != 350_000 ||
			origin.LeastRetentionMs != 35_000 {
			s.t.Errorf("the cut has %+v", origin)
		}
	})
}
