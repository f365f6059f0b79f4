package vitals

import (
	"fmt"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// MailHolds has a finding for each reason for which recovered shards' mail waits.
func MailHolds(v *api.Vitals) (found []api.Finding) {
	holds, nodes := map[string][]api.MailHold{}, map[string][]string{}
	for _, n := range v.Cluster.Nodes {
		if r := v.Reports[n.Name]; r != nil {
			for _, h := range r.MailHolds {
				holds[h.Reason], nodes[h.Reason] = append(holds[h.Reason], h), slices.Compact(append(nodes[h.Reason], n.Name))
			}
		}
	}
	if scans := holds[api.HeldForScan]; len(scans) > 0 {
		slowest := slices.MinFunc(scans, func(a, b api.MailHold) int { return int(a.Slice) - int(b.Slice) })
		advice := "It is kept, and leaves by itself when every shard has answered. The list is complete when they have all been asked once more."
		if slowest.Error != "" {
			advice += " One has not: " + slowest.Error + "."
		}
		found = append(found, api.Finding{
			Check: "mail_scan", Severity: api.Warning, Nodes: nodes[api.HeldForScan], Advice: advice,
			Problem: fmt.Sprintf("The mail of %s waits for a scan for mail that a recovery has forgotten, which is at slice %d of %d.", count(len(scans), "shard"), slowest.Slice, ident.Slices),
		})
	}
	if n := len(holds[api.HeldForRelease]); n > 0 {
		found = append(found, api.Finding{
			Check: "mail_held", Severity: api.Critical, Nodes: nodes[api.HeldForRelease],
			Problem: fmt.Sprintf("All mail from recovered shards is parked, since a recovery has made %s forget mail.", count(n, "shard")),
			Advice:  "See `keelhaul mail`, skip the parked messages that are repeats, and run `keelhaul mail release`.",
		})
	}
	return found
}
