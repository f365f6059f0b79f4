package placement

import (
	"errors"
	"fmt"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// MaxSeats bounds the roster.
const MaxSeats = 4096

// Check reports the first way in which the table is malformed. The rest of this
// package assumes that there is none, so check what comes from a disk or a peer.
func (t *Table) Check() error {
	if t.Cluster == 0 || t.Replicas < 1 || t.Pieces < 1 {
		return errors.New("the table has no settings")
	}
	for i, m := range t.Members {
		if m.ID == 0 || m.Seat < 0 || m.Seat >= MaxSeats || i > 0 && m.Seat == t.Members[i-1].Seat {
			return fmt.Errorf("member %q (%v) cannot have seat %d", m.Name, m.ID, m.Seat)
		}
	}
	var end ident.Slice
	for _, s := range t.Shards {
		if s.Range.Start != end || s.Range.End <= end {
			return fmt.Errorf("shard %d has slices %d to %d, but the one before ends at %d", s.ID, s.Range.Start, s.Range.End, end)
		}
		end = s.Range.End
	}
	if end != ident.Slices {
		return fmt.Errorf("the shards end at slice %d, not %d", end, ident.Slices)
	}
	for s := range t.Groups {
		if !t.distinctMembers(s.Replicas) || s.Target != nil && !t.distinctMembers(s.Target) {
			return fmt.Errorf("shard %d: replicas %v and target %v must each be distinct members", s.ID, s.Replicas, s.Target)
		}
	}
	return nil
}

func (t *Table) distinctMembers(nodes []ident.Node) bool {
	for i, n := range nodes {
		if t.Member(n) == nil || slices.Contains(nodes[:i], n) {
			return false
		}
	}
	return len(nodes) > 0
}
