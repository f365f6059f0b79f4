package memcluster_test

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/ops/backup"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// emptyPages is a proxy that answers the first few requests for rows by itself.
type emptyPages struct {
	http.RoundTripper
	left   *atomic.Int32
	strips bool // the name of the cluster from all other answers
}

func (e emptyPages) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Path == "/v1/backup/rows" && e.left.Add(-1) >= 0 {
		answer := httptest.NewRecorder()
		if !e.strips {
			answer.Header().Set("Content-Type", "application/octet-stream") // as nginx calls whatever it does not know
		}
		return answer.Result(), nil
	}
	response, err := e.RoundTripper.RoundTrip(request)
	if err == nil && e.strips {
		response.Header.Del(api.HeaderCluster)
	}
	return response, err
}

func TestBugBackupTakesAnEmpty200ForTheEnd(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`)
		(&books{Cluster: c, t: t}).send("shipment/1/payment", "paid", `{"cents": 5}`)
		for _, strips := range []bool{false, true} {
			store, err := backup.OpenStore(t.TempDir())
			c.Must(err)
			proxy := emptyPages{c.HTTP.Transport, new(atomic.Int32), strips}
			proxy.left.Store(10)
			m, err := backup.Take(t.Context(), &backup.Cluster{URLs: []string{c.Nodes[0].URL}, HTTP: &http.Client{Transport: proxy}}, store, backup.Options{})
			if c.Must(err); m.Summary().Rows == 0 {
				t.Errorf("stripping %v: the backup has no rows", strips)
			}
		}
	})
}
