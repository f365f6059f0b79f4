package memcluster_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/test/memcluster"
)

// Every replica must get its entries. But of three nodes n3 alone joins the other two, and to
// stop it would stop all. The status does not guess when that is so: its count of under-replicated shards must not reach zero.
func TestBugCutLinkStarvesAReplica(t *testing.T) {
	for nodes, spare := range map[int]bool{3: false, 4: true} {
		t.Run(fmt.Sprint(nodes), func(t *testing.T) {
			memcluster.Run(t, freightTypes, func(t *testing.T, c *memcluster.Cluster) {
				c.Found(nodes)
				cutLink(c, c.Nodes[0], c.Nodes[1])
				defer c.Net.Heal()
				time.Sleep(5 * time.Second)
				chargeFees(t, c, c.Nodes[2], 20)
				time.Sleep(time.Minute)
				view := clusterAsSeenBy(c, c.Nodes[2])
				if view.Shards.UnderReplicated != 1 {
					t.Errorf("a minute after one link was cut, %d of %d shards lack a replica", view.Shards.UnderReplicated, view.Shards.Total)
				}
				for _, n := range view.Nodes {
					if n.Behind {
						t.Errorf("%s is behind", n.Name)
					}
				}
				if _, body := c.Nodes[2].Get("/v1/cluster/vitals"); !strings.Contains(body, "n1 cannot dial n2") {
					t.Errorf("the doctor does not name the link: %s", body)
				}

				// A rolling update goes by this probe, and must not come to n3.
				c.Nodes[0].Kill()
				c.Nodes[0].Start()
				time.Sleep(15 * time.Second)
				if status, why := c.Nodes[0].Get("/readyz?caught_up=true"); (status == http.StatusOK) != spare {
					t.Errorf("after a restart, n1 says %d %s", status, why)
				}

				c.Net.Heal()
				time.Sleep(15 * time.Second)
				if short := clusterAsSeenBy(c, c.Nodes[2]).Shards.UnderReplicated; short != 0 {
					t.Errorf("after the heal, %d shards count as under-replicated", short)
				}
			})
		})
	}
}
