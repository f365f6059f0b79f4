// Package recovery has the rules of a forced recovery. It is pure: package directory
// asks the nodes, writes the disk, and carries the plans out.
//
// Every recovery founds a new [History], which gives up a fixed list of older ones.
// Nodes of different histories exchange only ids and lists, and [Meetings] says whether
// a node may serve. A [Plan] says what a recovery would lose, and [TokenFloor] where its tokens begin.
package recovery

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
)

// History is one line of a cluster's turns, and the others that it has given up.
//
// The lists are fixed when the id is drawn, so they name only older ids.
// Hence no two histories have given each other up.
type History struct {
	ID ident.History
	// Ancestors are those that it goes on from: its parent's, and then its parent.
	Ancestors []ident.History
	// Rivals are the others, of which it has no turn.
	Rivals []ident.History
	// TokenFloor is where its tokens began. Those of a history that gives it up begin above them.
	TokenFloor ident.Token
}

// HistoryOf is the history that a table belongs to.
func HistoryOf(t *placement.Table) History {
	return History{t.History, t.Descent.Ancestors, t.Descent.Rivals, t.Descent.TokenFloor}
}

// Continues reports whether id is this history or an ancestor. Zero, which is from before there were ids, is an ancestor of all.
func (h History) Continues(id ident.History) bool {
	return id == h.ID || id == 0 || slices.Contains(h.Ancestors, id)
}

// Knows reports whether id is this history, or one that it has given up.
func (h History) Knows(id ident.History) bool {
	return h.Continues(id) || slices.Contains(h.Rivals, id)
}

// Meetings is a node's history, and those that it has met and not given up. It is immutable.
//
// A node serves only while there are none. Of two histories at most one has given up
// the other, so once they have met at most one serves, and only a recovery changes that.
type Meetings struct {
	Own History
	Met []History
}

// Serves reports whether the node may take turns, answer reads and make calls.
func (m Meetings) Serves() bool { return len(m.Met) == 0 }

// Meet takes in what a peer has said of itself. A history's nodes share their meetings, so that all of them stop.
func (m Meetings) Meet(peer Meetings) Meetings {
	if peer.Own.ID == m.Own.ID {
		return m.with(peer.Met...)
	}
	return m.with(peer.Own)
}

// Enter is for a node that founds a history, or goes over to one. It keeps the meetings that this does not settle.
func (m Meetings) Enter(h History) Meetings { return Meetings{Own: h}.with(m.Met...) }

func (m Meetings) with(others ...History) Meetings {
	for _, h := range others {
		if !m.Own.Knows(h.ID) && !m.HasMet(h.ID) {
			m.Met = append(slices.Clip(m.Met), h)
		}
	}
	return m
}

// HasMet reports whether id is among the meetings.
func (m Meetings) HasMet(id ident.History) bool {
	return slices.ContainsFunc(m.Met, func(h History) bool { return h.ID == id })
}

// Successor is the history that a recovery here founds. It gives up all that were met, and
// all that those had given up, whose nodes could otherwise stop it in their turn.
func (m Meetings) Successor(id ident.History) History {
	next := History{ID: id, Ancestors: slices.Clone(m.Own.Ancestors), Rivals: slices.Clone(m.Own.Rivals)}
	if m.Own.ID != 0 {
		next.Ancestors = append(next.Ancestors, m.Own.ID)
	}
	for _, h := range m.Met {
		for _, other := range slices.Concat(h.Ancestors, h.Rivals, []ident.History{h.ID}) {
			if !next.Knows(other) {
				next.Rivals = append(next.Rivals, other)
			}
		}
	}
	return next
}

// GoesOver reports whether a node leaves its table for one of another history. It does only if that
// goes on from its own, and the plan that founded it left the node a seat. Every other disk stays as it is.
func GoesOver(node ident.Node, from, to *placement.Table) bool {
	row := to.Member(node)
	if row == nil || to.History == from.History || to.History == 0 || !HistoryOf(to).Continues(from.History) {
		return false
	}
	if from.History == 0 && RivalsWithoutIDs(from, to) {
		return false
	}
	return to.Seated(node) || row.Stamp > to.Descent.FoundedAt
}

// Later reports whether a table is a later one of the other's history, or of one that goes on from it.
func Later(t, other *placement.Table) bool {
	if t.History == other.History {
		return t.Version > other.Version
	}
	return t.History != 0 && HistoryOf(t).Continues(other.History)
}
