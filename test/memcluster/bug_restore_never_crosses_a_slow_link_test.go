package memcluster_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/base/wake"
	"github.com/keelhaul/keelhaul/internal/ops/backup"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// slowPages is a link over which a page of rows takes half a minute.
type slowPages struct{ http.RoundTripper }

func (s slowPages) RoundTrip(request *http.Request) (*http.Response, error) {
	if strings.HasSuffix(request.URL.Path, "/rows") && !wake.After(request.Context(), 30*time.Second) {
		return nil, request.Context().Err()
	}
	return s.RoundTripper.RoundTrip(request)
}

func TestBugRestoreNeverCrossesASlowLink(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`)
		(&books{Cluster: c, t: t}).send("shipment/1/payment", "paid", `{"cents": 5}`)
		store, err := backup.OpenStore(t.TempDir())
		c.Must(err)
		direct := c.HTTP.Transport
		c.HTTP.Transport = slowPages{direct}
		defer func() { c.HTTP.Transport = direct }()
		c.ReplaceByBackup(store)
		if _, state := c.Nodes[0].Get("/v1/actors/shipment/1"); !strings.Contains(state, `"paid_cents":5`) {
			t.Errorf("the restored actor is %s", state)
		}
	})
}
