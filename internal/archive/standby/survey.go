package standby

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// standing is what a shard's leader has seen committed. So it stays true even if that leader has been replaced.
type standing struct {
	Range ident.Range
	// Reached is the [aim.order] of the cut that the shard is exactly at, or zero.
	Reached uint64
	// CutMs is the first time of the last cut that its rows have reached, or zero if they have yet to reach one.
	CutMs int64
	Token ident.Token

	LedSinceMs int64
	Trouble    string

	// These answer a [question]. Damaged says that the archive lacks something that the shard needs for its cut.
	CanReach bool
	Damaged  bool `json:"CannotReach"` // nodes of cluster version 13 say Damaged of any cut
}

func byStart(a, b standing) int { return cmp.Compare(a.Range.Start, b.Range.Start) }

// survey is the accounts of the nodes that have answered. It does no I/O.
type survey struct {
	shards       []standing // by their first slices
	nodeTroubles []string
	unfit        []string
	coordinated  bool
}

func (s *survey) add(node string, a account) {
	s.shards = append(s.shards, a.Shards...)
	slices.SortStableFunc(s.shards, byStart)
	s.coordinated = s.coordinated || a.Coordinates
	if a.Trouble != "" {
		s.nodeTroubles = append(s.nodeTroubles, fmt.Sprintf("node %s: %s", node, a.Trouble))
	}
	if a.Unfit != "" {
		s.unfit = append(s.unfit, fmt.Sprintf("node %s: %s", node, a.Unfit))
	}
}

// firstWithout finds the first slice that is in no shard which passes a test. It is [ident.Slices] if there is none.
func (s *survey) firstWithout(passes func(standing) bool) (next ident.Slice) {
	for _, shard := range s.shards {
		if passes(shard) && shard.Range.Start <= next {
			next = max(next, shard.Range.End)
		}
	}
	return next
}

// allReached reports whether every slice is exactly at the cut of that order.
func (s *survey) allReached(order uint64) bool {
	return s.firstWithout(func(shard standing) bool { return shard.Reached == order }) == ident.Slices
}

// firstUnsure finds a shard that is not at a cut, and has not said that it can reach it.
func (s *survey) firstUnsure(cut uint64) (standing, bool) {
	i := slices.IndexFunc(s.shards, func(shard standing) bool { return shard.Reached != cut && !shard.CanReach })
	if i < 0 {
		return standing{}, false
	}
	return s.shards[i], true
}

// leaderless fails if some shard has not answered.
func (s *survey) leaderless() error {
	if slice := s.firstWithout(func(standing) bool { return true }); slice < ident.Slices {
		return fmt.Errorf("no leader has answered for the shard of slice %d", slice)
	}
	return nil
}

func (s *survey) highestToken() (highest ident.Token) {
	for _, shard := range s.shards {
		highest = max(highest, shard.Token)
	}
	return highest
}

// progress counts the shards that have yet to reach a cut. If all have, it gives the time of the oldest.
func (s *survey) progress() (loading int, oldestMs int64) {
	for _, shard := range s.shards {
		if shard.CutMs == 0 {
			loading++
		} else if oldestMs == 0 || shard.CutMs < oldestMs {
			oldestMs = shard.CutMs
		}
	}
	if loading > 0 || s.leaderless() != nil {
		return loading, 0
	}
	return 0, oldestMs
}

// mostListed bounds each kind of trouble, since a bucket that is away troubles every node and shard alike.
const mostListed = 3

func (s *survey) troubles() []string {
	var ofShards []string
	for _, shard := range s.shards {
		if shard.Trouble != "" {
			ofShards = append(ofShards, describeShard(shard.Range)+": "+shard.Trouble)
		}
	}
	var all []string
	for _, kind := range [][]string{s.unfit, s.nodeTroubles, ofShards} {
		all = append(all, kind[:min(len(kind), mostListed)]...)
	}
	return all
}
