package memcluster_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/ops/backup"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// reassigned is a network on which one node's address leads to another.
type reassigned struct {
	http.RoundTripper
	from, to *memcluster.Node
}

func (r reassigned) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Host == r.from.Config.HTTP {
		request = request.Clone(request.Context())
		request.URL.Host = r.to.Config.HTTP
	}
	return r.RoundTripper.RoundTrip(request)
}

// A member's address has passed to a node of another cluster, which has no actors.
// A backup may fail for that while the member hosts a shard, but must take nothing from the stranger.
func TestBugBackupCopiesAStranger(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`)
		members := c.Nodes
		(&books{Cluster: c, t: t}).send("shipment/1/payment", "paid", `{"cents": 5}`)

		stranger := c.Add()
		stranger.Config.Join = nil
		stranger.Start()
		time.Sleep(time.Second)
		response, err := c.HTTP.Post(stranger.URL+"/v1/cluster/init", "application/json", strings.NewReader(`{"nodes": 1, "shards": 1}`))
		c.Must(err)
		if response.Body.Close(); response.StatusCode != http.StatusOK {
			t.Fatalf("the stranger's init got %s", response.Status)
		}
		time.Sleep(5 * time.Second)
		response, err = c.HTTP.Get(members[0].URL + "/v1/cluster")
		c.Must(err)
		response.Body.Close()
		ours := response.Header.Get(api.HeaderCluster)

		backUp := func(lost int) error {
			store, err := backup.OpenStore(t.TempDir())
			c.Must(err)
			way := &backup.Cluster{
				URLs: []string{members[(lost+1)%3].URL},
				HTTP: &http.Client{Transport: reassigned{c.HTTP.Transport, members[lost], stranger}},
			}
			m, err := backup.Take(t.Context(), way, store, backup.Options{})
			if err == nil && (m.Cluster != ours || m.Summary().Rows == 0) {
				t.Errorf("with a stranger at n%d's address, the backup of cluster %s is of %s, and has %d rows", lost+1, ours, m.Cluster, m.Summary().Rows)
			}
			return err
		}
		for lost := range members {
			_ = backUp(lost)
		}
		c.Must(members[0].Stop())
		time.Sleep(20 * time.Second)
		c.Must(backUp(0))
	})
}
