package vitals

import (
	"fmt"
	"slices"
	"strings"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// RepairWaits says what the rebuilding of absent nodes' replicas waits for.
func RepairWaits(v *api.Vitals) (found []api.Finding) {
	for _, n := range v.Cluster.Nodes {
		r := v.Reports[n.Name]
		if r == nil || r.RepairWait == nil {
			continue
		}
		wait, wants := r.RepairWait, []string(nil)
		if len(wait.Room) > 0 {
			wants = append(wants, "disk space on "+list(wait.Room))
		}
		if len(wait.Processors) > 0 {
			wants = append(wants, "less load on "+list(wait.Processors))
		}
		found = append(found, api.Finding{
			Check: "repair_waits", Severity: api.Warning, Nodes: slices.Concat(wait.Room, wait.Processors),
			Problem: fmt.Sprintf("The repair of %s waits for %s.", count(wait.Shards, "shard"), strings.Join(wants, ", and for ")),
			Advice:  "Bring the absent nodes back, or add some. To have a node's replicas rebuilt all the same, remove it.",
		})
	}
	return found
}
