package membership

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/cluster/membership/membershippb"
)

// A copy of a data folder has the original's identity, and the copies of a whole cluster can clear
// each other and go on as a cluster of their own. So an identity does not say whom we are talking to.
//
// Each node therefore keeps a home for each peer, and takes beats and connections only from there.
// A process elsewhere becomes the home once both of these hold:
//
//   - The one at the home is dead by gossip or fails a challenge (challenge.go), or the roster gives the new address.
//   - The newcomer's disk is not shown to be an old copy. It says at which sync number it left each of
//     its places (inquiry.go). If we heard a higher one from the home, the disk there went on without it.
//
// The second is the test of package witness, which a starting node makes of itself. But it can be made
// at any later time, by a peer that was never asked, and no number of later syncs gets the copy past it.

// Homes is the memory that this takes. Only Arrive may block.
type Homes interface {
	// Arrive records where this node runs, and returns its disk's latest moves, oldest first.
	Arrive(ident.Place) []ident.Move
	Home(peer ident.Node) ident.Home
	SetHome(peer ident.Node, home ident.Home)
	// Mark is the highest sync number that was heard from the peer's homes.
	Mark(peer ident.Node) uint64
}

// forgetful is the Homes of a node without a disk.
type forgetful map[ident.Node]ident.Home

func (forgetful) Arrive(ident.Place) []ident.Move            { return nil }
func (f forgetful) Home(peer ident.Node) ident.Home          { return f[peer] }
func (f forgetful) SetHome(peer ident.Node, home ident.Home) { f[peer] = home }
func (forgetful) Mark(ident.Node) uint64                     { return 0 }

// life is one process of a node.
type life struct {
	gossipName
	entry
	listed bool // or only reprieved
}

// twins chooses among the lives of each node. It is guarded by the membership's lock.
type twins struct {
	homes    Homes
	moves    []ident.Move // our own disk's; they never change
	join     []string
	contacts *contacts
	log      *logger

	choices atomic.Uint64

	// As of the last choice.
	refused  map[process]string  // and why
	shunned  map[ident.Node]bool // nodes that count at no place for now
	suspects map[process]bool    // old copies that have yet to check themselves

	challenges map[gossipName]*challenge
	inquiries  map[gossipName]*inquiry

	told   string // the last refusal of this node by another
	toldAt time.Time
}

type process struct {
	id    ident.Node
	place ident.Place
}

func (l life) process() process { return process{l.id, ident.PlaceOf(l.addr)} }

// contested reports whether the last choice could have been another under another roster.
func (t *twins) contested() bool {
	return len(t.refused)+len(t.shunned)+len(t.suspects)+len(t.challenges) > 0
}

func (t *twins) accepts(id ident.Node, place ident.Place) bool {
	home := t.homes.Home(id).Place
	return !t.shunned[id] && (home == 0 || home == place)
}

// outrun reports whether the disk at a node's home has gone on since this life's disk was copied.
func (t *twins) outrun(l life) bool {
	home, mark := t.homes.Home(l.id), t.homes.Mark(l.id)
	if home.Place == 0 || home.Place == ident.PlaceOf(l.addr) {
		return false
	}
	left, shown := departure(l.moves[:], home.Place)
	if q := t.inquiries[l.gossipName]; !shown && q != nil && q.left.From == home.Place {
		left = q.left
	}
	// It never was at the home, or left too early, or has yet to say. But
	// if the home has never raised the mark, that is no witness of anything.
	return left.Syncs < mark && home.Since < mark
}

// choose returns the life that counts for each node, if any does, and moves the homes to those.
func (t *twins) choose(lives map[ident.Node][]life) map[ident.Node]life {
	t.choices.Add(1)
	before, challenged := t.refused, t.challenges
	t.challenges = map[gossipName]*challenge{}
	t.inquire(lives)
	t.refused, t.shunned, t.suspects = map[process]string{}, map[ident.Node]bool{}, map[process]bool{}
	chosen := make(map[ident.Node]life, len(lives))
	copyServes := false
	for id, all := range lives {
		if len(all) == 0 {
			continue
		}
		slices.SortFunc(all, func(a, b life) int { return cmp.Or(t.rank(b)-t.rank(a), cmp.Compare(b.born, a.born)) })
		undecided := false
		for len(all) > 1 && t.rank(all[1]) != oldCopy {
			c := t.challenge(challenged, all[0], all[1])
			if undecided = !c.answered && !c.silent; !c.silent {
				break
			}
			all = all[1:]
		}
		best := all[0]
		switch rank := t.rank(best); {
		case rank == oldCopy && best.starting:
			// It stays in the view, and its notes pass, so that it finds out and is rebuilt.
			chosen[id], t.suspects[best.process()] = best, true
		case rank == oldCopy:
			copyServes = true
			t.refused[best.process()] = fmt.Sprintf("%s at %v runs on a copy of a disk that has since gone on at another address", best.Name, best.addr)
		case len(all) > 1 && t.rank(all[1]) == rank && t.homes.Home(id).Place == 0:
			t.shunned[id] = true // nothing tells them apart
		default:
			chosen[id] = best
		}
		for _, l := range all[1:] {
			if undecided && !t.outrun(l) {
				continue // it has no refusal yet, and no hearing either
			}
			copyServes = copyServes || l.Willing && (best.Willing || t.outrun(l))
			t.refused[l.process()] = fmt.Sprintf("two processes run as %s, at %v and at %v, and the second does not count", l.Name, best.addr, l.addr)
		}
	}
	for id, l := range chosen {
		_, seated := t.contacts.index[id]
		switch at := l.process(); {
		case copyServes && l.Enrolled() && !seated && t.contacts.seated():
			// The copy of the cluster may have admitted it. If ours has, a seated node will tell us.
			t.shunned[id] = true
			delete(chosen, id)
		case l.Enrolled() && !t.suspects[at] && t.homes.Home(id).Place != at.place:
			t.homes.SetHome(id, ident.Home{Place: at.place, Since: t.homes.Mark(id)})
		}
	}
	for at, why := range t.refused {
		if before[at] == "" {
			t.log.warnRarely("refused a second process for one disk; "+twinAdvice, "why", why)
		}
	}
	return chosen
}

const twinAdvice = "this passes in seconds if a node has only moved, and otherwise stop the copy: a second cluster is made with `keelhaul restore`"

// A life's rank is a sum of these, or oldCopy. The roster counts for more than the home,
// so that all nodes end up with one choice.
const (
	oldCopy = 0
	unknown = 1 << iota
	namedToJoin
	atHome
	atSeat
)

func (t *twins) rank(l life) int {
	var seat Seat
	if i, seated := t.contacts.index[l.id]; seated {
		seat = t.contacts.seats[i]
	}
	if t.outrun(l) {
		// Peers that knew less may have cleared it, and then the cluster has gone on with it.
		// A host name alone would not show that: the copies' own resolver may give them the same.
		if !l.starting && seat.gives(l) {
			return unknown
		}
		return oldCopy
	}
	rank := unknown
	if slices.Contains(t.join, l.Addr) {
		rank += namedToJoin
	}
	if t.homes.Home(l.id).Place == ident.PlaceOf(l.addr) {
		rank += atHome
	}
	if seat.gives(l) {
		rank += atSeat
	}
	return rank
}

// gives reports whether the roster has this life's address.
func (s Seat) gives(l life) bool { return s.Addr == l.Addr && s.Resolved == l.Resolved }

// Place is where this node runs.
func (m *Membership) Place() ident.Place { return ident.PlaceOf(m.addr) }

// Accepts reports whether the process at that place counts as that node.
func (m *Membership) Accepts(id ident.Node, place ident.Place) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.twins.accepts(id, place)
}

// Choices is above zero, and rises whenever [Membership.Accepts] may have changed. It takes no lock.
func (m *Membership) Choices() uint64 { return m.twins.choices.Load() + 1 }

// Refusal says why peers take this process for a copy, if one has lately said so.
func (m *Membership) Refusal() string {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.twins.told == "" || time.Since(m.twins.toldAt) > leaseTerm {
		return ""
	}
	return "its peers refuse it: " + m.twins.told + "; " + twinAdvice
}

// receiveFromTwin handles a beat from a process that does not count, or for which this one does not.
func (m *Membership) receiveFromTwin(b *membershippb.Beat, addr netip.AddrPort) {
	at := process{ident.Node(b.From), ident.PlaceOf(addr)}
	m.mu.Lock()
	why, suspect, shunned := m.twins.refused[at], m.twins.suspects[at], m.twins.shunned[at.id]
	if b.Refusal != "" {
		m.twins.told, m.twins.toldAt = b.Refusal, time.Now()
	}
	answer := m.newBeat()
	m.mu.Unlock()

	switch {
	case b.Refusal != "":
		m.log.warnRarely("another node refuses this one; "+twinAdvice, "addr", addr, "why", b.Refusal)
	case why != "":
		answer.Refusal = why
		m.send(answer, addr)
	case suspect && b.Syncs == 0 && len(b.Note) > 0:
		m.noted(b, addr)
	case !shunned: // we need its profile to judge it, or it needs our list
		select {
		case m.reconcile <- addr:
		default:
		}
	}
}
