//go:build openbugs

package misuse_test

import (
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// Z, A and B are separate requests, each after the one before, and A repeats an old id. B must be applied after Z
// although it names only A: whichever arrives first, however late Z is, and if the host dies in between.
func TestBugSuccessorOfRepeatOvertakes(t *testing.T) {
	for name, before := range map[string]func(c chained){
		"B comes first": func(chained) {},
		"Z is later than the repeat's time-out": func(c chained) {
			c.send(200, "A", "Z")
			time.Sleep(6 * time.Second)
		},
		"the repeat comes before another that it names": func(c chained) {
			c.send(200, "A", "Y")
			c.send(200, "Y", "Z")
		},
		"the host dies": func(c chained) {
			post(c.Cluster, "/v1/actors/chain/x/line", `{"Line":"A"}`, api.HeaderID, "A", api.HeaderAfter, "Z", api.HeaderTimeout, "60000")
			var placement api.Placement
			getJSON(c.t, c.Cluster, "/v1/actors/chain/x/placement", &placement)
			host := c.Nodes[slices.IndexFunc(c.Nodes, func(n *memcluster.Node) bool { return n.Config.Name == placement.Host })]
			host.Kill()
			host.Start()
			time.Sleep(15 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			inChains(t, func(c chained) {
				c.send(200, "Y")
				c.send(200, "A")
				before(c)
				staggered(func() { c.send(200, "B", "A") }, func() { c.send(200, "A", "Z") }, func() { c.send(200, "Z") })
				c.want("Y", "A", "Z", "B")
			})
		})
	}
}
