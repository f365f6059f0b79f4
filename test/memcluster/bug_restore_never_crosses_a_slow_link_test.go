package memcluster_test

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/api"
	"github.com/keelhaul/keelhaul/internal/backup"
	"github.com/keelhaul/keelhaul/internal/wake"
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
		way := func(n *memcluster.Node) *backup.Cluster {
			return &backup.Cluster{URLs: []string{n.URL}, HTTP: &http.Client{Transport: slowPages{c.HTTP.Transport}}}
		}
		c.Found(1, `"shards": 1`)
		(&books{Cluster: c, t: t}).send("shipment/1/payment", "paid", `{"cents": 5}`)
		store, err := backup.OpenStore(t.TempDir())
		c.Must(err)
		_, err = backup.Take(t.Context(), way(c.Nodes[0]), store, backup.Options{})
		c.Must(err)

		fresh := c.Add()
		fresh.Config.Join = nil
		fresh.Start()
		time.Sleep(time.Second)
		found := func(_ context.Context, init api.Init) error {
			body, _ := json.Marshal(init)
			response, err := c.HTTP.Post(fresh.URL+"/v1/cluster/init", "application/json", bytes.NewReader(body))
			if err == nil {
				response.Body.Close()
			}
			return err
		}
		_, err = backup.Restore(t.Context(), store, backup.Target{Cluster: way(fresh), Shape: api.Init{Nodes: 1, Shards: 1}, Found: found}, backup.Options{})
		c.Must(err)
		if _, state := fresh.Get("/v1/actors/shipment/1"); !strings.Contains(state, `"paid_cents":5`) {
			t.Errorf("the restored actor is %s", state)
		}
	})
}
