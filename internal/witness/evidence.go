package witness

import (
	"fmt"
	"slices"
	"strings"

	"github.com/keelhaul/keelhaul/internal/disk"
	"github.com/keelhaul/keelhaul/internal/ident"
	"github.com/keelhaul/keelhaul/internal/placement"
	"github.com/keelhaul/keelhaul/internal/witness/witnesspb"
)

// evidence is what a starting node has heard so far. Weighing it is pure.
type evidence struct {
	self   ident.Node
	syncs  uint64 // the disk's number, which stands still during the check
	origin disk.Origin
	peers  map[ident.Node]*peer
}

// peer is one disk that was asked.
type peer struct {
	name  string
	said  *witnesspb.Testimony // its latest answer; nil if it gave none
	asked int                  // in how many rounds
	owes  bool                 // an answer to the latest round
}

// against returns proof that the disk is out of date, if there is any. One
// witness is enough, whoever it is: a mark may be too low, but never too high.
func (e *evidence) against() (proof error) {
	for _, p := range e.peers {
		if p.said.GetMark() > e.syncs {
			proof = fmt.Errorf("%w: it ends at sync %d, but %s saw it reach %d", disk.ErrStale, e.syncs, p.name, p.said.Mark)
		}
	}
	return proof
}

// rolledBack judges a disk that is behind its page. It is an old copy, but so is every
// disk of a cluster that was restored as a whole, and those must not all be set aside.
// So it is stale only if the cluster has a majority without it. If instead a majority
// was rolled back, that is taken for a restore, and left to the marks.
func (e *evidence) rolledBack(t *placement.Table) (proof error, undecided bool) {
	if e.origin.Verdict != disk.PageAhead {
		return nil, false
	}
	trusted, restored := 0, 1
	for id, p := range e.peers {
		switch {
		case !t.Seated(id):
		case p.said.GetRolledBack():
			restored++
		case p.said.GetStanding() == witnesspb.Standing_STANDING_TRUSTED:
			trusted++
		}
	}
	if 2*trusted > len(t.Members) {
		return fmt.Errorf("%w: it ends at sync %d, but this machine saw it go further", disk.ErrStale, e.syncs), false
	}
	return nil, 2*restored <= len(t.Members)
}

// lacking says what must still be heard before the disk can be trusted. It is
// empty if nothing must. alive is what gossip says.
func (e *evidence) lacking(t *placement.Table, alive func(ident.Node) bool) string {
	if !t.Seated(e.self) { // if it was replaced, the directory condemns it
		return "its identity has no seat in the cluster"
	}
	me := t.Member(e.self)
	// A seat has a record if any disk under its name has one. So a replacement
	// that has heard from this node counts, although it is not admitted yet.
	recorded, clearedByOne := map[string]bool{}, false
	for id, p := range e.peers {
		if p.said == nil || p.said.Ruling == witnesspb.Ruling_RULING_PENDING {
			continue
		}
		if p.said.Table > t.Version {
			return "it is fetching the current roster from " + p.name
		}
		// Silence is a record too, from a peer that was there all along.
		if m := t.Member(id); p.said.Mark > 0 || m != nil && m.Admitted <= me.Admitted {
			recorded[p.name] = true
			clearedByOne = clearedByOne || e.clearedByOne(t, id)
		}
	}
	var without []string
	for _, m := range t.Members {
		if m.ID != e.self && !recorded[m.Name] {
			without = append(without, m.Name)
		}
	}
	others := len(t.Members) - 1
	if have, need := others-len(without), min(others, (len(t.Members)+1)/2); have < need && !clearedByOne {
		return fmt.Sprintf("it needs the word of %d peers that remember it and has %d, none yet from %s; %s"+
			"start those nodes, or if their disks are gone for good and this one is no old copy, run `keelhaul vouch` against this node",
			need, have, list(without), e.oneMayDo(t))
	}

	if _, undecided := e.rolledBack(t); undecided {
		return "this machine saw its disk go further, so it will be rebuilt once a majority of the cluster is up without it; " +
			"if the whole cluster was restored on purpose, run `keelhaul vouch` against this node"
	}

	// Replica peers saw its votes, so theirs are the marks that matter most.
	var awaited []string
	for id := range t.ReplicaPeers(e.self) {
		// Silence means that it is down once it has lasted, or if its replacement speaks.
		p, name := e.peers[id], t.Member(id).Name
		if p == nil || p.said == nil && (alive(id) || p.asked <= patience && !recorded[name]) {
			awaited = append(awaited, name)
		}
	}
	if len(awaited) > 0 {
		return "it shares shards with " + list(awaited) + ", which seem to be up but have not answered"
	}
	return ""
}

// needed reports whether a peer may yet need this disk as a witness. It does not
// once a majority is trusted, or once no peer is left undecided.
func (e *evidence) needed(t *placement.Table) bool {
	trusted, decided := 0, map[string]bool{}
	for id, p := range e.peers {
		standing := p.said.GetStanding()
		if standing == witnesspb.Standing_STANDING_TRUSTED && t.Seated(id) {
			trusted++
		}
		if standing != witnesspb.Standing_STANDING_ASKING {
			decided[p.name] = true
		}
	}
	return 2*trusted <= len(t.Members) &&
		slices.ContainsFunc(t.Members, func(m placement.Member) bool { return m.ID != e.self && !decided[m.Name] })
}

// list names a few nodes for a message.
func list(names []string) string {
	const shown = 5
	slices.Sort(names)
	names = slices.Compact(names)
	if len(names) > shown {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:shown], ", "), len(names)-shown)
	}
	return strings.Join(names, ", ")
}
