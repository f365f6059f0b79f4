package vitals

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// archiveFindings goes by the node with the latest news, and by the directory's leader for the rest.
func archiveFindings(reports map[string]*api.Report) (found []api.Finding) {
	var all *api.ArchiveReport
	for _, name := range slices.Sorted(maps.Keys(reports)) {
		if reports[name] == nil || reports[name].Archive == nil {
			continue
		}
		r := *reports[name].Archive
		if all == nil {
			all = &r
		} else if r.HasCut && (!all.HasCut || r.CutAgeMs < all.CutAgeMs) {
			all.HasCut, all.CutAgeMs = true, r.CutAgeMs
		}
		all.Trouble, all.OldestAgeMs = cmp.Or(all.Trouble, r.Trouble), max(all.OldestAgeMs, r.OldestAgeMs)
	}
	if all == nil {
		return nil
	}
	add := func(check string, severity api.Severity, problem, advice string) {
		found = append(found, api.Finding{Check: check, Severity: severity, Problem: problem, Advice: advice})
	}
	why := "The directory's leader makes the cuts, and has given no reason."
	if all.Trouble != "" {
		why = "The directory's leader says: " + all.Trouble + "."
	}
	age := (time.Duration(all.CutAgeMs) * time.Millisecond).Round(100 * time.Millisecond)
	newest := fmt.Sprintf("The newest cut of the archive in %s is %v old.", all.Place, age)
	switch {
	case !all.HasCut:
		add("archive_behind", api.Warning,
			fmt.Sprintf("The archive in %s was started %v ago, and no node knows of a cut in it.", all.Place, age), why)
	case age > all.StaleAfter():
		add("archive_behind", api.Warning, newest+" A restore would lose all that has happened since.", why)
	case all.Trouble != "":
		add("archive", api.Note, newest, why)
	default:
		add("archive", api.Note, newest, "Run `keelhaul archive prune` daily.")
	}
	if oldest := time.Duration(all.OldestAgeMs) * time.Millisecond; oldest > all.ErasedWithin() {
		add("archive_unpruned", api.Warning,
			fmt.Sprintf("The archive has data from %.1f days ago, which may have been erased since.",
				oldest.Hours()/24),
			"Run `keelhaul archive prune "+all.Place+"` daily.")
	}
	return found
}
