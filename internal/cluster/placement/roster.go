package placement

import (
	"fmt"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// Admit returns the rows that give a new disk a seat; none if it has one. If its
// name is taken, it replaces the disk that had it, unless that one is alive at
// another address.
//
// Nor is a disk replaced while some group needs it for a majority. An empty folder
// may only be a volume that did not mount, and to retire the old identity would
// turn that mistake into a loss. Replicas that are down do not count, since theirs
// may be the disks that are really gone.
func (t *Table) Admit(m Member, alive func(ident.Node) bool) (Rows, error) {
	if known := t.Member(m.ID); known != nil {
		return Rows{}, nil
	}
	m.State, m.Admitted = Active, t.Version+1

	old := t.Named(m.Name)
	if old == nil {
		if m.Seat = t.freeSeat(); m.Seat >= MaxSeats {
			return Rows{}, fmt.Errorf("the cluster already has %d nodes, which is the limit", MaxSeats)
		}
		return Rows{Members: []Member{m}}, nil
	}
	if old.Addr != m.Addr && alive(old.ID) {
		return Rows{}, fmt.Errorf("a node named %q is running at %s: stop it first, or choose another --name", m.Name, old.Addr)
	}
	for s := range t.Groups {
		if slices.Contains(s.Replicas, old.ID) && !s.Quorate(func(n ident.Node) bool { return n != old.ID && t.Seated(n) && alive(n) }) {
			return Rows{}, fmt.Errorf("%v has no majority without the disk that %s had before: put that back, or start its other nodes; if their disks are gone for good too, run `keelhaul recover`", s, m.Name)
		}
	}
	m.Seat, m.State = old.Seat, old.State
	return Rows{Members: []Member{old.in(Retired), m}}, nil
}

// Owed reports whether some group lacks a replica that is to be rebuilt on this member, or yet may be.
// The planner aims at a member only some time after it has turned up.
func (t *Table) Owed(id ident.Node) bool {
	former := func(n ident.Node) bool { return !t.Seated(n) && t.Member(n).Name == t.Member(id).Name }
	active := count(t.Members, func(m Member) bool { return m.State == Active })
	for s := range t.Groups {
		aimed := count(s.Replicas, t.Seated) < len(s.Target) && slices.Contains(s.Target, id)
		undecided := count(s.Goal(), t.Seated) < t.copies(s.ID, active) && t.Member(id).State == Active
		if slices.ContainsFunc(s.Replicas, former) || (aimed || undecided) && !slices.Contains(s.Replicas, id) {
			return true
		}
	}
	return false
}

func (t *Table) freeSeat() (seat int) {
	for seat < len(t.Members) && t.Members[seat].Seat == seat {
		seat++
	}
	return seat
}

func (m Member) in(state State) Member {
	m.State = state
	return m
}

// SetState returns the rows that drain a member, make it active again or retire
// it. It refuses a step that would cost the roster or any group its majority.
func (t *Table) SetState(id ident.Node, state State, willing func(ident.Node) bool) (Rows, error) {
	if !t.Seated(id) {
		return Rows{}, fmt.Errorf("node %v is not a member", id)
	}
	m := t.Member(id)
	if m.State == state {
		return Rows{}, nil
	}
	other := func(n ident.Node) bool { return n != id && t.Seated(n) && willing(n) }

	var err error
	switch state {
	case Draining:
		err = t.checkDrain(m, other)
	case Retired:
		err = t.checkRetire(m, willing(id), other)
	}
	if err != nil {
		return Rows{}, err
	}
	return Rows{Members: []Member{m.in(state)}}, nil
}

func (t *Table) checkDrain(m *Member, other func(ident.Node) bool) error {
	if left := count(t.Members, func(o Member) bool { return o.State == Active && other(o.ID) }); left < t.Replicas {
		return fmt.Errorf("without %s only %d working nodes could keep replicas, and each shard needs %d: add a node first", m.Name, left, t.Replicas)
	}
	return nil
}

func (t *Table) checkRetire(m *Member, working bool, other func(ident.Node) bool) error {
	for s := range t.Groups {
		switch {
		case working && s.Involves(m.ID):
			return fmt.Errorf("%s is running and still keeps replicas: drain it first", m.Name)
		case slices.Contains(s.Replicas, m.ID) && !s.Quorate(other):
			return fmt.Errorf("%s has no majority without %s: bring its nodes back, or if their disks are gone for good, run `keelhaul recover`", s, m.Name)
		}
	}
	if left := count(t.Members, func(o Member) bool { return other(o.ID) }); 2*left <= len(t.Members)-1 {
		return fmt.Errorf("without %s only %d of %d nodes would be working, which is no majority: bring back or remove the others first", m.Name, left, len(t.Members)-1)
	}
	return nil
}

// String names the group for people.
func (s *Shard) String() string {
	if s.ID == ident.Directory {
		return "the directory"
	}
	return fmt.Sprintf("shard %d", s.ID)
}

// CheckVersion says why a node that speaks up to that version cannot take part, or is nil.
func (t *Table) CheckVersion(spoken uint32) error {
	if spoken >= t.ClusterVersion {
		return nil
	}
	return fmt.Errorf("the cluster is at version %d, which cannot be undone, and this node speaks only up to %d; run a newer program, with no lower --cluster-version",
		t.ClusterVersion, spoken)
}
