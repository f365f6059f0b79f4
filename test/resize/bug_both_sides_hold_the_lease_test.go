//go:build openbugs

package resize_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/api"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// For 4 s after a cut the smaller side still has its lease, and if it has most of the directory's
// replicas it still admits nodes. With two newcomers, 3 of 7 become 5 of 9. The other side is 4 of 7
// by the roster that it knows, so both sides hold the lease and commit for as long as the cut lasts.
func TestBugBothSidesHoldTheLease(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(7)
		view := func(n *memcluster.Node) (v api.Cluster) {
			_, body := n.Get("/v1/cluster")
			c.Must(json.Unmarshal([]byte(body), &v))
			return v
		}
		// The smaller side is three of the directory's five replicas.
		var small, large []*memcluster.Node
		for i, n := range view(c.Nodes[0]).Nodes {
			if n.Directory && len(small) < 3 {
				small = append(small, c.Nodes[i])
			} else {
				large = append(large, c.Nodes[i])
			}
		}
		newcomers := []*memcluster.Node{c.Add(), c.Add()}
		for _, a := range append(newcomers, small...) {
			for _, b := range large {
				c.Net.Cut([]string{a.IP}, []string{b.IP})
			}
		}
		time.Sleep(500 * time.Millisecond)
		for _, n := range newcomers {
			n.Config.Join = []string{small[0].Config.Listen}
			n.Start()
		}
		time.Sleep(time.Minute)

		commits := func(n *memcluster.Node) (acknowledged int) {
			for i := range 20 {
				request, err := http.NewRequest(http.MethodPost, fmt.Sprint(n.URL, "/v1/actors/shipment/", i, "/payment"), strings.NewReader(`{"cents": 1}`))
				c.Must(err)
				request.Header.Set("Idempotency-Key", fmt.Sprint(n.IP, "-", i))
				response, err := c.HTTP.Do(request)
				c.Must(err)
				if response.Body.Close(); response.StatusCode == http.StatusOK {
					acknowledged++
				}
			}
			return acknowledged
		}
		if a, b := commits(small[0]), commits(large[0]); a > 0 && b > 0 {
			t.Errorf("a minute into the cut both sides commit: %d of 20 sends on the side of 3+2, whose roster has %d, and %d on the side of 4, whose roster has %d",
				a, len(view(small[0]).Nodes), b, len(view(large[0]).Nodes))
		}
		c.Net.Heal()
	})
}
