package memcluster_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// This is the split drills' limit, where nothing is overloaded: the cut may move a shard, the heal may
// give it a host, and then its preferred one. Three of seven nodes are cut off, so some shards are stranded.
func TestBugSplitChangesHostFourTimes(t *testing.T) {
	for phase := range 8 {
		t.Run(fmt.Sprint(phase), func(t *testing.T) {
			memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
				c.Found(7, `"shards": 32`)
				tokens := func() (all []ident.Token) {
					for i := range 100 {
						ack, err := c.Client.Send(t.Context(), client.Message{Type: "shipment", Key: fmt.Sprint(i), Name: "payment", Body: []byte(`{"cents": 1}`)})
						c.Must(err)
						all = append(all, ident.Token(ack.Token))
					}
					return all
				}
				var ips []string
				for _, n := range c.Nodes {
					ips = append(ips, n.IP)
				}
				time.Sleep(10*time.Second + time.Duration(phase)*70*time.Millisecond)
				before := tokens()
				c.Net.Cut(ips[:4], ips[4:])
				time.Sleep(20 * time.Second)
				c.Net.Heal()
				time.Sleep(30 * time.Second)
				var most ident.Token
				for i, after := range tokens() {
					most = max(most, after-before[i])
				}
				if most == 0 {
					t.Error("the split moved no shard")
				} else if most > 3 {
					t.Errorf("a shard changed its host %d times, and 3 are enough", most)
				}
			})
		})
	}
}
