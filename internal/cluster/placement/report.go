package placement

import (
	"cmp"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// A Report is a Raft group's committed membership, as one of its replicas tells it.
type Report struct {
	Shard      ident.Shard
	Range      ident.Range
	Generation uint64
	Epoch      uint32
	Voters     []ident.Node
	Learners   bool // whether it has any, or is half way through a swap
	// Unreached has the learners that its leader cannot reach, and for which it found no better leader.
	Unreached []ident.Node
}

// Compare orders the report against the row: positive if the report is the newer.
func (r Report) Compare(s *Shard) int {
	return cmp.Or(cmp.Compare(r.Epoch, s.Epoch), cmp.Compare(r.Generation, s.Generation))
}

// Absorb returns the rows that change when the table learns of a report; none if
// it is old news. Reports may come late, twice or out of order.
//
// It keeps the invariant that lets a node delete a replica: a row without a
// Target lists everyone who belonged to the group at the row's Generation.
func (t *Table) Absorb(r Report) []Shard {
	if !t.distinctMembers(r.Voters) || r.Range.Start >= ident.Slices {
		return nil
	}
	old := t.Shard(r.Shard)
	if old == nil {
		old = t.Locate(r.Range.Start) // perhaps the report is of its upper half
	}
	if r.Compare(old) < 0 {
		return nil
	}
	if r.Shard != old.ID || r.Range != old.Range {
		return old.absorbSplit(r)
	}

	s := *old
	s.Generation, s.Epoch, s.Recovering, s.FromSetAside, s.LogFrom, s.Promised = r.Generation, r.Epoch, false, false, 0, Promise{}
	s.Replicas = s.rank(r.Voters)
	switch {
	case r.Learners && s.Target == nil:
		s.Target = s.Replicas // a leader with an old table added it
	case !r.Learners && len(s.Target) == len(r.Voters) && containsAll(r.Voters, s.Target):
		s.Target = nil
	}
	if s.equal(old) {
		return nil
	}
	return []Shard{s}
}

// AbsorbUnordered is for the report of an upper half that the table has no row for and did not order.
// A forced recovery of the directory can lose the order while the split is in the log of a silent voter,
// which may yet commit it. It returns both halves, or nothing if the report is not of exactly that.
// If the table has since ordered that split under another number, the group will refuse that as stale.
// If the row has missed changes of voters too, each half's next report brings those.
func (t *Table) AbsorbUnordered(r Report) []Shard {
	ordered := func(s Shard) bool { return s.SplitTo == r.Shard }
	if t.Directory.Epoch == 0 || r.Range.Start >= ident.Slices || t.Shard(r.Shard) != nil || slices.ContainsFunc(t.Shards, ordered) {
		return nil
	}
	s := *t.Locate(r.Range.Start)
	if s.Recovering || r.Epoch != s.Epoch || r.Generation <= s.Generation || r.Range.Start == s.Range.Start {
		return nil
	}
	s.SplitTo = r.Shard
	return s.absorbSplit(r)
}

// AbsorbReported is what the directory's leader makes of a report. After a forced recovery it takes a split only
// from the upper half, since the lower does not tell whether it split by this table's order or by a lost one's.
func (t *Table) AbsorbReported(r Report) []Shard {
	if s := t.Shard(r.Shard); t.Directory.Epoch > 0 && s != nil && s.Range != r.Range {
		return nil
	}
	return append(t.Absorb(r), t.AbsorbUnordered(r)...)
}

// absorbSplit makes both rows from the report of either half. The group splits
// only while its generation is the row's, so the halves are known exactly.
func (s *Shard) absorbSplit(r Report) []Shard {
	lower, upper := *s, *s
	lower.Range.End, upper.Range.Start, upper.ID = s.Middle(), s.Middle(), s.SplitTo
	halves := []Shard{lower, upper}
	if s.SplitTo == 0 || !slices.ContainsFunc(halves, func(h Shard) bool { return h.ID == r.Shard && h.Range == r.Range }) {
		return nil
	}
	for i := range halves {
		halves[i].Generation++
		halves[i].SplitTo = 0
	}
	return halves
}

// rank puts voters in order of preference. The host stays the host until all of
// the Target can vote; then the Target's order takes over, with leavers last. So
// a move hands the shard's actors over once at most.
func (s *Shard) rank(voters []ident.Node) []ident.Node {
	order := slices.Concat(s.Replicas, s.Target, voters)
	if containsAll(voters, s.Target) {
		order = slices.Concat(s.Target, order)
	}
	return slices.SortedFunc(slices.Values(voters), func(a, b ident.Node) int {
		return cmp.Compare(slices.Index(order, a), slices.Index(order, b))
	})
}

// NextVoters is what the leader of a moving group should steer it towards, given
// the voters that it has now.
//
// No voter leaves before all of the Target can vote, unless its disk is gone or it is
// [Table.Displaced]. One that is merely silent may be needed yet: without it, a group of
// three would be down to two, and a single lost disk would be the end of it. The leader
// itself stays until the table shows the others in place, so that senders know of the
// next host before they need it.
//
// Of several leavers, those go first whose machine or zone has the most voters.
// Otherwise that place could be left with half of the votes.
func (t *Table) NextVoters(s *Shard, voters []ident.Node, leader ident.Node) []ident.Node {
	next, most := slices.Clone(s.Target), 0
	for _, n := range voters {
		most = max(most, t.crowding(s, voters, n))
	}
	for _, n := range voters {
		early := !containsAll(voters, s.Target) || t.crowding(s, voters, n) < most
		stays := t.Seated(n) && early || n == leader && !containsAll(s.Replicas, s.Target)
		if stays && !slices.Contains(next, n) {
			next = append(next, n)
		}
	}
	return next
}

// crowding is how many other voters would be lost with a leaver's machine or zone; zero for one that stays.
// A place that is to have the majority, such as the larger of two zones, does not count.
func (t *Table) crowding(s *Shard, voters []ident.Node, n ident.Node) (others int) {
	for _, domain := range domains {
		if !slices.Contains(s.Target, n) && len(t.beside(n, s.Target, domain)) <= len(s.Target)/2 {
			others = max(others, len(t.beside(n, voters, domain))-1)
		}
	}
	return others
}

// Displaced is the voter that must give up its vote as a newcomer gains one, or zero if none need.
// With both voting, their machine or zone would have half of the votes, and its loss would stop the group.
func (t *Table) Displaced(s *Shard, voters []ident.Node, newcomer ident.Node) ident.Node {
	if slices.Contains(voters, newcomer) {
		return 0
	}
	for _, domain := range domains {
		near := t.beside(newcomer, voters, domain)
		leavers := slices.DeleteFunc(slices.Clone(near), func(n ident.Node) bool { return slices.Contains(s.Target, n) })
		if len(leavers) > 0 && len(near) == len(voters)/2 {
			return append(t.beside(newcomer, leavers, (*Member).machine), leavers...)[0] // one on its own machine first
		}
	}
	return 0
}

// domains are what nodes can fail together with.
var domains = []func(*Member) string{
	func(m *Member) string { return m.Machine },
	func(m *Member) string { return m.Zone },
}

// beside lists those of the others that share a domain with a node.
func (t *Table) beside(n ident.Node, others []ident.Node, domain func(*Member) string) []ident.Node {
	own := t.Member(n)
	return slices.DeleteFunc(slices.Clone(others), func(other ident.Node) bool {
		m := t.Member(other)
		return own == nil || m == nil || domain(m) == "" || domain(m) != domain(own)
	})
}

func containsAll(set, some []ident.Node) bool {
	return !slices.ContainsFunc(some, func(n ident.Node) bool { return !slices.Contains(set, n) })
}
