//go:build openbugs

// The README says that "given three machines or more, any one can be lost, and so can one of three zones".
// Placement sees to that for each shard, but the majority lease counts nodes. If one machine or zone has half of them,
// as when three nodes in three zones become four, its loss stops the whole cluster. The guarantees
// say only "if the nodes allow that", and the doctor, which has a check for machines, finds nothing.
// Either surviving or a warning would do.
package memcluster_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/api"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

func TestBugOneMachineStopsCluster(t *testing.T) {
	memcluster.Run(t, nil, func(t *testing.T, c *memcluster.Cluster) {
		for _, place := range []int{1, 2, 3, 3} {
			n := c.Add()
			n.Config.Machine, n.Config.Zone = fmt.Sprint("m", place), fmt.Sprint("z", place)
		}
		c.Found(4)
		time.Sleep(10 * time.Second)
		var vitals struct{ Findings []api.Finding }
		_, body := c.Nodes[0].Get("/v1/cluster/vitals")
		c.Must(json.Unmarshal([]byte(body), &vitals))
		if said := strings.ToLower(fmt.Sprint(vitals.Findings)); strings.Contains(said, "machine") || strings.Contains(said, "zone") {
			return
		}

		c.Nodes[2].PowerOff()
		c.Nodes[3].PowerOff()
		time.Sleep(time.Minute)
		if status, body := c.Nodes[0].Get("/readyz"); status != http.StatusOK {
			t.Errorf("the doctor found %v. A minute after one machine of three was lost, the others say: %s", vitals.Findings, body)
		}
	})
}
