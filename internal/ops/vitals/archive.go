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
	var relayed []string
	for _, name := range slices.Sorted(maps.Keys(reports)) {
		if reports[name] == nil || reports[name].Archive == nil {
			continue
		}
		r := *reports[name].Archive
		if r.LinkTrouble != "" {
			relayed = append(relayed, name)
		}
		if all == nil {
			all = &r
		} else if r.HasCut && (!all.HasCut || r.CutAgeMs < all.CutAgeMs) {
			all.HasCut, all.CutAgeMs = true, r.CutAgeMs
		}
		if r.Lease != nil && (all.Lease == nil || r.Lease.LeftMs > all.Lease.LeftMs) {
			all.Lease = r.Lease
		}
		all.OldCopy, all.AwaitsComparison = all.OldCopy || r.OldCopy, all.AwaitsComparison && r.AwaitsComparison
		all.Trouble, all.OldestAgeMs = cmp.Or(all.Trouble, r.Trouble), max(all.OldestAgeMs, r.OldestAgeMs)
	}
	if all == nil {
		return nil
	}
	add := func(check string, severity api.Severity, problem, advice string) {
		found = append(found, api.Finding{Check: check, Severity: severity, Problem: problem, Advice: advice})
	}
	if all.Successor != "" {
		return nil
	} else if all.OldCopy {
		add("archive_ahead", api.Critical,
			"The cluster has stopped: its disks are an old copy, and lack turns that "+all.Place+" has.",
			"To keep those turns, run `keelhaul restore "+all.Place+" --at latest` on empty nodes. To give them up, run "+
				"`keelhaul recover --old-folders --drop-archived-turns`. If this is a copy for a test, unplug the "+
				"services, and run `keelhaul archive stop --revive`.")
		return found
	}
	if all.AwaitsComparison {
		add("archive_unread", api.Critical,
			"All machines have rebooted, so the cluster hosts nothing until it has read "+all.Place+", which shows "+
				"whether its disks are an old copy.",
			"Mend the way to the archive. To go on without it, see that no data folder was put back from a copy, and "+
				"run `keelhaul archive stop`.")
	}
	if all.Lease != nil && all.Lease.RunsDown {
		found = append(found, leaseFinding(*all))
	}
	if len(relayed) > 0 {
		add("archive_link", api.Warning,
			fmt.Sprintf("Other nodes carry the requests of %s to %s.", count(len(relayed), "node"), all.Place),
			fmt.Sprintf("Mend the link, key or mount. Node %s says: %s.", relayed[0], reports[relayed[0]].Archive.LinkTrouble))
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

func leaseFinding(r api.ArchiveReport) api.Finding {
	f := api.Finding{Check: "archive_lease", Severity: api.Critical}
	has := "The cluster has a standby"
	if !r.Followed {
		has = "The cluster may have a standby that the survivors of its recovery never heard of"
	}
	f.Problem = has + ", and so hosts nothing until it has written to " + r.Place + "."
	if left := time.Duration(r.Lease.LeftMs) * time.Millisecond; left > 0 {
		f.Severity = api.Warning
		f.Problem = fmt.Sprintf("%s, and so stops in %v unless it can write to %s.", has, left.Round(time.Second), r.Place)
	}
	if why := cmp.Or(r.Lease.Trouble, r.Trouble); why != "" {
		f.Advice = "The reason: " + why + ". "
	}
	f.Advice += "To go on without the standby, see that it has not been promoted, stop its nodes for good, and run " +
		"`keelhaul archive stop --no-standby` here."
	return f
}

// standbyLate is the lag at which a standby is no longer sure to be promoted within seconds.
const standbyLate = time.Minute

// closedFindings is for a standby, and for a cluster that its archive has stopped. Neither has hosts or takes sends,
// so it puts what is so in place of those findings.
func closedFindings(v *api.Vitals, found []api.Finding) []api.Finding {
	c := v.Cluster
	if c.Successor != "" {
		return []api.Finding{{
			Check: "succeeded", Severity: api.Critical,
			Problem: fmt.Sprintf("Cluster %s has been promoted in place of this one, which has stopped.", c.Successor),
			Advice:  "Send the clients there. To use these machines again, empty their data folders.",
		}}
	}
	closed := func(f api.Finding) bool {
		return f.Check == "archive_ahead" || f.Check == "archive_lease" && f.Severity == api.Critical
	}
	if c.StandbyOf != "" || slices.ContainsFunc(found, closed) {
		found = slices.DeleteFunc(found, func(f api.Finding) bool {
			return f.Check == "hostless" || f.Check == "not_ready"
		})
	}
	if c.StandbyOf == "" {
		return found
	}
	var all api.StandbyReport
	for _, name := range slices.Sorted(maps.Keys(v.Reports)) {
		if r := v.Reports[name]; r != nil && r.Standby != nil {
			all.LagMs, all.Loading = max(all.LagMs, r.Standby.LagMs), all.Loading+r.Standby.Loading
			all.Troubles = append(all.Troubles, r.Standby.Troubles...)
		}
	}
	f := api.Finding{
		Check: "standby_behind", Severity: api.Warning, Problem: "The cluster is a standby of " + c.StandbyOf + ".",
		Advice: "`keelhaul standby status` says whether the archive is as late.",
	}
	switch lag := time.Duration(all.LagMs) * time.Millisecond; {
	case len(all.Troubles) > 0:
		f.Problem, f.Advice = f.Problem+" It is held up.", "The first reason: "+all.Troubles[0]+"."
	case all.Loading > 0:
		f.Problem += fmt.Sprintf(" It is loading %s from a base.", count(all.Loading, "shard"))
		f.Advice = "That needs no help. A promotion would wait for it."
	case lag > standbyLate:
		f.Problem += fmt.Sprintf(" Its oldest cut is %v late.", lag.Round(time.Second))
	default:
		f.Check, f.Severity, f.Advice = "standby", api.Note, "It serves nothing until `keelhaul promote`."
	}
	return append(found, f)
}
