package sim

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/ops/chaos/checker"
)

// A replica whose machine has rebooted cannot tell its disk from an old copy without the other
// replicas. If one of their disks is gone for good, it must wait until an operator vouches for it.
// That is the one thing that an operator does here, and only then: for a machine that rebooted in
// this round and kept its disk, and whose /readyz names a disk that this round took away.

// vouchAfter is how long a wait must have lasted. One that was about to end has ended by then.
const vouchAfter = 3 * time.Second

// vouchWhereDue does so until whole is closed, and records the wait as an outage of the shards that it stopped.
func (s *simulation) vouchWhereDue(r Round, whole <-chan struct{}) {
	var lost, rebooted []int
	for _, f := range r.Faults {
		if f.Kind.losesDisk {
			lost = append(lost, f.Victims...)
		} else if f.Kind.reboots {
			rebooted = append(rebooted, f.Victims...)
		}
	}
	slices.Sort(rebooted)
	rebooted = slices.DeleteFunc(slices.Compact(rebooted), func(i int) bool { return slices.Contains(lost, i) })
	healed, began, since := s.recorder.Now(), time.Now(), map[int]time.Time{}
	asked := map[int]bool{} // a poll that fails in between does not make a node late
	vouched := map[int]bool{}
	for len(lost) > 0 && len(rebooted) > 0 {
		for _, i := range rebooted {
			m := s.machines[i]
			err := s.request(http.MethodGet, m.url()+"/readyz?caught_up=true", time.Second, nil, nil)
			names := func(gone int) bool { return strings.Contains(err.Error(), "the former disk of "+nodeName(gone)) }
			switch {
			case err == nil || !strings.Contains(err.Error(), "keelhaul vouch") || !slices.ContainsFunc(lost, names):
				delete(since, i)
			case since[i].IsZero():
				if since[i] = time.Now(); !asked[i] && since[i].Sub(began) > checker.ResumeWithin {
					s.fail(fmt.Errorf("%s took %v to say that it needs an operator", m.name, since[i].Sub(began)))
				}
				asked[i] = true
			case time.Since(since[i]) >= vouchAfter:
				waiting := slices.DeleteFunc(slices.Clone(rebooted), func(j int) bool { return !asked[j] || vouched[j] })
				var vitals api.Vitals
				s.fail(s.request(http.MethodGet, m.url()+"/v1/cluster/vitals", 5*time.Second, nil, &vitals))
				spared := sparedBy(vitals.Shards, m.name, each(waiting, nodeName), each(lost, nodeName))
				s.log.Warn("VOUCH", "node", m.name, "shards", len(vitals.Shards), "spared", len(spared))
				s.fail(s.request(http.MethodPost, m.url()+"/v1/cluster/vouch", 5*time.Second, struct{}{}, nil))
				// It has no Nodes, for that would excuse every watcher at this one.
				s.recorder.Fault(checker.Fault{Kind: "no witness", Detail: m.name, Start: healed, End: s.recorder.Now(), Outage: true, Spared: spared})
				vouched[i] = true
				delete(since, i)
			}
		}
		select {
		case <-whole:
			return
		case <-time.After(250 * time.Millisecond):
		}
	}
}

// sparedBy returns the shards that need not wait until a node is vouched for. One must wait only if it has
// a replica on that node and one on a lost disk, and no majority on the nodes that neither wait nor lost theirs.
// The table does not say who votes in a shard that is moving, so no such majority is counted on there.
func sparedBy(shards []api.ShardVitals, node string, waiting, lost []string) (spared []ident.Range) {
	isLost := func(name string) bool { return slices.Contains(lost, name) }
	for _, s := range shards {
		all := slices.Concat(s.Replicas, s.Target)
		able := slices.DeleteFunc(slices.Clone(s.Replicas), func(name string) bool { return isLost(name) || slices.Contains(waiting, name) })
		if !slices.Contains(all, node) || !slices.ContainsFunc(all, isLost) || len(s.Target) == 0 && 2*len(able) > len(s.Replicas) {
			spared = append(spared, ident.Range{Start: s.Start, End: s.End})
		}
	}
	return spared
}
