package memcluster_test

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"testing"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/ops/backup"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// staleRoutes has one node say that every shard is with a node that has gone, as one that is cut off may.
type staleRoutes struct {
	http.RoundTripper
	at *memcluster.Node
}

func (s staleRoutes) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := s.RoundTripper.RoundTrip(request)
	if err != nil || request.URL.String() != s.at.URL+"/v1/cluster/routes" {
		return response, err
	}
	defer response.Body.Close()
	var routes api.Routes
	if err := json.NewDecoder(response.Body).Decode(&routes); err != nil {
		return nil, err
	}
	routes.URLs["gone"] = "http://10.0.0.1:81"
	for i := range routes.Shards {
		routes.Shards[i].Host, routes.Shards[i].Replicas = "gone", nil
	}
	body, err := json.Marshal(routes)
	response.Body = io.NopCloser(bytes.NewReader(body))
	return response, err
}

func TestBugBackupTrustsACutOffNodesRoutes(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`)
		(&books{Cluster: c, t: t}).send("shipment/1/payment", "paid", `{"cents": 5}`)
		store, err := backup.OpenStore(t.TempDir())
		c.Must(err)
		way := &backup.Cluster{URLs: []string{c.Nodes[0].URL}, HTTP: &http.Client{Transport: staleRoutes{c.HTTP.Transport, c.Nodes[0]}}}
		m, err := backup.Take(t.Context(), way, store, backup.Options{})
		if err != nil || m.Summary().Rows == 0 {
			t.Errorf("the backup is %v, %v", m, err)
		}
	})
}
