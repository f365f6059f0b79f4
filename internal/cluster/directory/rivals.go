package directory

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/cluster/directory/directorypb"
	"github.com/keelhaul/keelhaul/internal/cluster/membership"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
)

// Two forced recoveries that know nothing of each other, as on both sides of a cut, give their tables the same
// lineage. The tables are rivals, and stay so however often either is recovered again. Each has a quorum of its own, and
// nothing in them says which history is wanted.
//
// So neither wins. A node never takes a rival's table, and it gives up its lease for as long as it can reach a quorum
// of a rival. The other side does the same. An operator chooses by stopping one side, and nothing is changed on any disk.

var errRival = errors.New("it is of another forced recovery; stop that node if its side is to be given up")

// areRivals reports whether two tables began the earlier of their lineages with different rosters.
// It is never true of one history, since a recovery leaves the stamps of the rows that it does not change.
func areRivals(a, b *placement.Table) bool {
	recovery := min(lineage(a.Version), lineage(b.Version)) << lineageShift
	if recovery == 0 {
		return false
	}
	hadSeat := func(m *placement.Member) bool {
		return m != nil && (m.State != placement.Retired || m.Stamp > recovery)
	}
	for _, t := range []*placement.Table{a, b} {
		for _, m := range slices.Concat(t.Members, t.Retired) {
			inA, inB := a.Member(m.ID), b.Member(m.ID)
			// The row of one that was admitted since, or admitted again, does not say how it stood.
			later := inA != nil && inA.Admitted > recovery || inB != nil && inB.Admitted > recovery
			if !later && hadSeat(inA) != hadSeat(inB) {
				return true
			}
		}
	}
	return false
}

// missedRecovery reports whether the table then had seen a recovery which did not lead to the later one.
func missedRecovery(later, then *placement.Table) bool {
	return lineage(later.Version) < lineage(then.Version) || areRivals(later, then) || missedRestart(later, then)
}

// missedRestart reports whether a recovery had restarted a shard in the table then, and the later table does not descend from that.
// One that leaves the directory alone does not raise the lineage, so [areRivals] cannot show it.
//
// It is never true of one history, in which a slice's epoch only rises, and a retired row stays as it is until its node is admitted
// again. Equal epochs may be of two recoveries, and those differ in the nodes that they gave up.
func missedRestart(later, then *placement.Table) bool {
	missedRetirement := slices.ContainsFunc(then.Retired, func(m placement.Member) bool {
		now := later.Member(m.ID)
		return now != nil && now.Admitted == m.Admitted && (now.State != placement.Retired || now.Stamp != m.Stamp)
	})
	return slices.ContainsFunc(then.Shards, func(s placement.Shard) bool {
		epoch := later.Locate(s.Range.Start).Epoch
		return s.Epoch > epoch || s.Epoch == epoch && epoch > 0 && missedRetirement
	})
}

// mayHaveRivals reports whether a peer's table must be seen whole before it replaces this one. A difference in rows would
// not show a rival. That the peer has a seat proves nothing: a plan leaves theirs to silent members that had nothing of a lost shard.
func mayHaveRivals(t *placement.Table) bool { return lineage(versionOf(t)) > 0 }

// An outsider is a living node of this cluster that has no seat in this node's table, or may be on a rival's side although it has one.
type outsider struct {
	table *placement.Table // its own, if that has been recovered
	// mayServe says that its disk is trusted. One that waits, as a node does that returns with the older table, harms nobody.
	mayServe bool
}

// lookout leaves gossip a few rounds in which to reach the seeds.
const lookout = 1500 * time.Millisecond

// mustLookOut reports whether a node that starts with this table looks for rivals before it takes a lease.
// One that is a quorum by itself would otherwise serve before it had heard of anybody, at every start.
func (d *Directory) mustLookOut(t *placement.Table) bool {
	return mayHaveRivals(t) && t.Quorum(func(n ident.Node) bool { return n == d.Self.ID })
}

// lookOut ends the wait of a node that [Directory.mustLookOut], unless it finds a rival.
func (d *Directory) lookOut() {
	if pause(d.ctx, lookout, nil, nil) {
		t := d.Table()
		d.setRivals(servingRivals(t, d.askOutsiders(t, nil), d.members.View().Alive))
		d.members.WithholdLease(d.rivalry.Load() != nil)
	}
}

// watchRivals withholds the lease while a rival could serve. It calls nobody in a cluster that was never recovered.
func (d *Directory) watchRivals() {
	for changed := d.Changed(); !mayHaveRivals(d.Table()); changed = d.Changed() {
		select {
		case <-changed:
		case <-d.ctx.Done():
			return
		}
	}
	for known := map[ident.Node]outsider{}; d.ctx.Err() == nil; {
		t, changed := d.Table(), d.members.Changed()
		known = d.askOutsiders(t, known)
		d.setRivals(servingRivals(t, known, d.members.View().Alive))
		pause(d.ctx, askInterval/10, nil, nil) // gossip may change all the time
		pause(d.ctx, d.Env.Pulse.Until(askInterval), changed, nil)
	}
}

func (d *Directory) askOutsiders(t *placement.Table, known map[ident.Node]outsider) map[ident.Node]outsider {
	suspected := make(map[ident.Node]bool) // a rival's quorum may need those that have a seat on both sides
	for _, o := range known {
		if o.table != nil && areRivals(t, o.table) {
			for _, m := range o.table.Members {
				suspected[m.ID] = true
			}
		}
	}
	members := slices.DeleteFunc(d.members.View().Members(), func(m membership.Member) bool {
		isOutsider := !t.Seated(m.ID) || suspected[m.ID] || d.rumour.isRival(m.ID, t.Version)
		return !m.Enrolled() || !isOutsider || !t.Seated(d.Self.ID) || m.ID == d.Self.ID
	})
	answers := make([]outsider, len(members))
	var all sync.WaitGroup
	for i, m := range members {
		all.Go(func() { answers[i] = d.askOutsider(t, m, known[m.ID]) })
	}
	all.Wait()
	found := make(map[ident.Node]outsider)
	for i, m := range members {
		found[m.ID] = answers[i]
	}
	return found
}

// askOutsider keeps what was known of a node that does not answer, for as long as gossip shows it alive.
func (d *Directory) askOutsider(t *placement.Table, m membership.Member, known outsider) outsider {
	a, err := d.ask(d.ctx, m.ID, &pb.Request{Kind: &pb.Request_Pull{Pull: math.MaxUint64}})
	if err != nil {
		return known
	} else if lineage(a.Version) == 0 {
		return outsider{}
	}
	if a.Version != versionOf(known.table) {
		a, err = inPages(new(pb.Cursor), func(from *pb.Cursor) (*pb.Answer, error) {
			return d.ask(d.ctx, m.ID, &pb.Request{Kind: &pb.Request_Pull{}, Page: from})
		})
		if err != nil || a.Update == nil {
			return known
		}
		known.table, _ = patch(nil, a.Update) // nil if it is unsound
	}
	if known.table == nil || !areRivals(t, known.table) {
		return outsider{table: known.table}
	}
	// Gossip does not tell, once that node withholds its lease too. But only a trusted disk answers a survey.
	_, err = d.ask(d.ctx, m.ID, &pb.Request{Kind: &pb.Request_Survey{Survey: true}, OnlyRunning: true})
	if err == nil || !transient(err) {
		known.mayServe = err == nil
	}
	known.mayServe = known.mayServe || m.Willing
	return known
}

// servingRivals names the outsiders that have a rival's table, and could get a lease under it.
func servingRivals(t *placement.Table, outsiders map[ident.Node]outsider, alive func(ident.Node) bool) (rivals []string) {
	for id, o := range outsiders {
		// This side's own nodes answer the beats of one that has a seat here too.
		helps := func(n ident.Node) bool { return outsiders[n].mayServe || t.Seated(id) && t.Seated(n) && alive(n) }
		if o.mayServe && areRivals(t, o.table) && o.table.Seated(id) && o.table.Quorum(helps) {
			rivals = append(rivals, o.table.Member(id).Name+" at "+o.table.Member(id).Addr)
		}
	}
	slices.Sort(rivals)
	return rivals
}

func (d *Directory) setRivals(rivals []string) {
	var reason *string
	if len(rivals) > 0 {
		reason = new(fmt.Sprintf("the cluster has two histories, since it was recovered by force both here and on the side of %s; neither side serves while they meet. "+
			"Stop every node of the side that is to be given up, and keep its data folders, which may have turns that the other lacks", strings.Join(rivals[:min(len(rivals), maxListed)], ", ")))
	}
	before := d.rivalry.Swap(reason)
	if (before == nil) == (reason == nil) {
		return
	}
	d.members.WithholdLease(reason != nil)
	if reason != nil {
		d.Env.Log.Error(*reason)
	} else {
		d.Env.Log.Warn("the other history is out of reach, so this side serves again; see that its nodes stay stopped")
	}
}
