package witness

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
	"github.com/keelhaul/keelhaul/internal/cluster/witness/witnesspb"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// Advice ends the reason for a wait on peers that are silent.
const Advice = "start those nodes, or if they cannot start and no data folder was put back from a copy, run `keelhaul vouch --all`"

const oldFoldersAdvice = "put the newer folder back, or if most nodes' folders were put back on purpose, run `keelhaul recover --old-folders`"

// evidence is what a starting node has heard so far. Weighing it is pure.
type evidence struct {
	self   ident.Node
	syncs  uint64 // the disk's number, which stands still during the check
	runs   disk.Runs
	origin disk.Origin
	peers  map[ident.Node]*peer

	rounds int // of questions so far
	listen int // for how many a cluster of one listens for peers that its roster lacks
}

// peer is one disk that was asked.
type peer struct {
	name  string
	said  *witnesspb.Testimony // its latest answer; nil if it gave none
	heard time.Time            // when that came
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

// forked returns proof that the cluster has gone on with another disk of this identity, while this one went its own way.
// It takes a majority: one peer may have heard a last sync that was lost, and have been away ever since.
func (e *evidence) forked(t *placement.Table) (proof error) {
	if names := e.knowAnother(t); 2*len(names) > len(t.Members) {
		return fmt.Errorf("%w, since %s saw syncs that it never made", disk.ErrForked, List(names))
	}
	return nil
}

// knowAnother names the members whose marks are not of this disk.
func (e *evidence) knowAnother(t *placement.Table) (names []string) {
	for id, p := range e.peers {
		if t.Seated(id) && e.ofAnother(p) {
			names = append(names, p.name)
		}
	}
	return names
}

func (e *evidence) ofAnother(p *peer) bool {
	return p.said.GetMark() > 0 && e.runs.Skipped(p.said.Mark)
}

// rolledBack judges a disk that is behind its page. It is an old copy, but so is every
// disk of a cluster that was restored as a whole, and those must not all be set aside.
// So it is stale only if the cluster has a majority without it. Until then it waits: only
// an operator can say that what the disks have lost is to be given up.
func (e *evidence) rolledBack(t *placement.Table) (proof error) {
	if e.origin.Verdict != disk.PageAhead {
		return nil
	}
	trusted := 0
	for id, p := range e.peers {
		if t.Seated(id) && p.sound() {
			trusted++
		}
	}
	if 2*trusted > len(t.Members) {
		return fmt.Errorf("%w: it ends at sync %d, but this machine saw it go further", disk.ErrStale, e.syncs)
	}
	return nil
}

// sound reports whether a peer has said that it is trusted, and was not rolled back.
func (p *peer) sound() bool {
	return p != nil && p.said.GetStanding() == witnesspb.Standing_STANDING_TRUSTED && !p.said.RolledBack
}

// proven reports whether the evidence shows that the disk has all its writes. Marks alone never
// do, since they are saved late and sent late. Without proof, each replica must ask its own peers.
func (e *evidence) proven() bool {
	refused := false
	for _, p := range e.peers {
		refused = refused || p.said.GetRuling() == witnesspb.Ruling_RULING_REFUSED
	}
	return !e.disputed() && e.origin.Verdict == disk.PageAgrees && !refused
}

// stated reports whether the operator's standing word lets a rebooted node do without the peers that are down.
// It does not for a machine that is known to have been reverted, whose page is still there.
func (e *evidence) stated(t *placement.Table) bool { return neverRestored(t) && e.origin.Rebooted }

func neverRestored(t *placement.Table) bool {
	return t != nil && !t.Unconfirmed && t.DisksNeverRestored
}

// disputed reports whether any peer has seen another disk of this identity.
func (e *evidence) disputed() bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(e.peers)), e.ofAnother)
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
	juniors := map[string]bool{} // admitted after this node and with no record, so they can never get one
	for id, p := range e.peers {
		if p.said == nil || p.said.Ruling == witnesspb.Ruling_RULING_PENDING {
			continue
		}
		if p.said.Table > t.Version {
			return "it is fetching the current roster from " + p.name
		}
		if e.ofAnother(p) {
			continue
		}
		// Silence is a record too, from a peer that was there all along.
		if m := t.Member(id); p.said.Mark > 0 || m != nil && m.Admitted <= me.Admitted {
			recorded[p.name] = true
			clearedByOne = clearedByOne || e.clearedByOne(t, id)
		} else if seat := t.Named(p.name); seat != nil && seat.Admitted > me.Admitted {
			juniors[p.name] = true // perhaps under a new identity, if it crashed before it had saved the first
		}
	}
	var without []string
	have := 0
	for _, m := range t.Members {
		switch {
		case m.ID == e.self:
		case recorded[m.Name]:
			have++
		case !juniors[m.Name]:
			without = append(without, m.Name)
		}
	}
	others := have + len(without)
	need := min(others, (others+2)/2)
	if e.origin.Verdict == disk.PageAgrees && !isThree(t) || e.stated(t) {
		// Beside its page it needs only a majority, itself included, as it does to work at all.
		need = min(need, others-(len(t.Members)-1)/2)
	}
	if have < need && !clearedByOne {
		if names := e.knowAnother(t); len(names) > 0 {
			return fmt.Sprintf("%s saw syncs that it never made, so it may be a copy that has run elsewhere; "+
				"start the other nodes, or if this is the disk that the cluster should go on with, run `keelhaul vouch` against this node", List(names))
		}
		advice := Advice
		if e.origin.Verdict == disk.PageAhead {
			advice = "this machine saw its disk go further, so start those nodes to have it rebuilt, or " + oldFoldersAdvice
		}
		return fmt.Sprintf("it needs the word of %d peers that remember it and has %d, none yet from %s; %s%s", need, have, List(without), e.oneMayDo(t), advice)
	}

	if e.origin.Verdict == disk.PageAhead {
		return "this machine saw its disk go further, so it will be rebuilt once a majority of the cluster is up without it" + e.unsound(t) +
			"; " + oldFoldersAdvice
	}
	if why := e.outgrown(t, alive); why != "" {
		return why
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
		return "it shares shards with " + List(awaited) + ", which seem to be up but have not answered"
	}
	return ""
}

// unsound names the members that a disk which was rolled back is waiting for.
func (e *evidence) unsound(t *placement.Table) string {
	var names []string
	for _, m := range t.Members {
		if m.ID != e.self && !e.peers[m.ID].sound() {
			names = append(names, m.Name)
		}
	}
	if len(names) == 0 {
		return ""
	}
	return ", and it waits for " + List(names)
}

// outgrown says why a roster of one may not be believed yet. The disk could be a copy from
// before the cluster grew, and then only nodes that it has never heard of can say so.
func (e *evidence) outgrown(t *placement.Table, alive func(ident.Node) bool) string {
	if len(t.Members) > 1 || e.origin.Verdict == disk.PageAgrees {
		return ""
	}
	if e.rounds <= e.listen {
		return "it listens for a moment for nodes that may have joined since; this wait ends by itself"
	}
	for id, p := range e.peers {
		if p.said == nil && alive(id) {
			return "its cluster may have grown, and " + p.name + " seems to be up but has not answered; stop that node if it cannot"
		}
	}
	return ""
}

// needed reports whether a peer may yet need this disk as a witness. It does not
// once a majority is trusted, or once no peer is left undecided. One that stays away is
// not awaited for ever: until the disk is set aside, no recovery can use it.
func (e *evidence) needed(t *placement.Table, alive func(ident.Node) bool) bool {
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
		slices.ContainsFunc(t.Members, func(m placement.Member) bool {
			return m.ID != e.self && !decided[m.Name] && (e.rounds <= witnessRounds || alive(m.ID))
		})
}

// List names a few nodes for a message.
func List(names []string) string {
	const shown = 5
	slices.Sort(names)
	names = slices.Compact(names)
	if len(names) > shown {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:shown], ", "), len(names)-shown)
	}
	return strings.Join(names, ", ")
}
