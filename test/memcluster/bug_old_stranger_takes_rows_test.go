package memcluster_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/ops/backup"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// untouched fails a test if a node is sent anything that could change it.
type untouched struct {
	http.RoundTripper
	t    *testing.T
	node *memcluster.Node
}

func (u untouched) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Host == u.node.Config.HTTP && request.Method != http.MethodGet {
		u.t.Errorf("the stranger was sent %s", request.URL.Path)
	}
	return u.RoundTripper.RoundTrip(request)
}

// As [TestRestoreKeepsToItsCluster], but the stranger is too old to heed which cluster a request names.
// It must take no rows, and nor may it be asked for a cut when the restored cluster is backed up.
func TestBugOldStrangerTakesRows(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(1, `"shards": 1`)
		for i := range 40 {
			(&books{Cluster: c, t: t}).send(fmt.Sprintf("shipment/%d/payment", i), "paid", `{"cents": 5}`)
		}
		backUp := func(way *backup.Cluster) backup.Store {
			store, err := backup.OpenStore(t.TempDir())
			c.Must(err)
			_, err = backup.Take(t.Context(), way, store, backup.Options{})
			c.Must(err)
			return store
		}
		store := backUp(&backup.Cluster{URLs: []string{c.Nodes[0].URL}, HTTP: c.HTTP})
		c.Must(c.Nodes[0].Stop())

		members, strangers := startApart(c, 3), startApart(c, 1)
		way := func() *backup.Cluster {
			network := reassigned{untouched{nameless{c.HTTP.Transport, strangers}, t, strangers[0]}, members[0], strangers[0]}
			return &backup.Cluster{URLs: []string{members[1].URL}, HTTP: &http.Client{Transport: network}}
		}
		found := func(_ context.Context, request api.Init) error {
			c.Must(foundAt(c, members[1], request))
			request.Nodes, request.Shards = 1, 1
			c.Must(foundAt(c, strangers[0], request))
			time.AfterFunc(10*time.Second, func() { _ = members[0].Stop() }) // until then it is a host
			return nil
		}
		_, err := backup.Restore(t.Context(), store, backup.Target{Cluster: way(), Shape: api.Init{Nodes: 3, Shards: 6}, Found: found}, backup.Options{})
		c.Must(err)
		time.Sleep(30 * time.Second)
		for i := range 40 {
			var state api.State
			status, body := members[1].Get(fmt.Sprint("/v1/actors/shipment/", i))
			if status != http.StatusOK || json.Unmarshal([]byte(body), &state) != nil || state.Position == 0 {
				t.Errorf("shipment %d was not restored: %s", i, body)
			}
		}
		backUp(way())
	})
}
