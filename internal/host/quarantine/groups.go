package quarantine

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	pb "github.com/keelhaul/keelhaul/internal/host/quarantine/quarantinepb"
	"github.com/keelhaul/keelhaul/internal/host/sandbox"
)

// A crash that no call repeats names its culprit only if that was alone in the sandbox. So the code that
// shared it is divided among several. If there are too few for each to have its own, the next crash narrows it down.
//
// The node has run the same calls a second later, and may soon follow its sandbox. So the search must outlive
// the process: each such crash is kept in the history as a clue, and the groups are worked out from the clues.
// A clue lists code but no calls. Older releases take it for a kill at which that code was busy.

// maxGroups is how many sandboxes there are for that. Each repeats the program's set-up, with all the memory that it takes.
const maxGroups = 8

// A groupID names a sandbox that a clue has called for. Zero stands for the shared ones.
type groupID uint64

// newClue says that a sandbox has crashed which ran that code. It is settled once no call has repeated the crash.
// An unsettled one counts only if a node has died since, and may have taken the outcome of the repeats with it.
func newClue(ran []sandbox.Code, settled bool, timeMs int64) *pb.Death {
	d := &pb.Death{TimeMs: timeMs, Calls: make([]uint64, len(ran))}
	for _, code := range ran {
		d.Codes = append(d.Codes, codeID(code))
	}
	slices.Sort(d.Codes)
	if d.Id = settledID(d.Codes...); !settled {
		d.Id = ^d.Id
	}
	return d
}

func settledID(codes ...uint64) uint64 {
	var b []byte
	for _, code := range codes {
		b = binary.LittleEndian.AppendUint64(b, code)
	}
	return xxhash.Sum64(b)
}

func isClue(d *pb.Death) bool {
	if len(d.Calls) == 0 || d.Calls[0] != 0 {
		return false
	}
	id := settledID(d.Codes...)
	return d.Id == id || d.Id == ^id
}

// counts reports whether a clue is to be followed.
func (s *suspects) counts(clue *pb.Death) bool {
	diedSince := func(code uint64) bool {
		deaths := s.unexplained(s.codes[code])
		return len(deaths) > 0 && deaths[0].TimeMs >= clue.TimeMs
	}
	return s.bears(clue) && (clue.Id == settledID(clue.Codes...) || !s.explained[clue] && slices.ContainsFunc(clue.Codes, diedSince))
}

// followClues goes through them from the oldest, and spreads the code of each over new groups. Once all are in use
// it takes over the older half, so that two culprits do not each undo the search for the other.
func (s *suspects) followClues() {
	s.groups, s.alone = map[uint64]groupID{}, map[uint64]*pb.Death{}
	var inUse []groupID // the oldest first
	for _, clue := range slices.Backward(s.history.Deaths) {
		if !isClue(clue) || !s.counts(clue) {
			continue
		}
		first := clue.Codes[0]
		if len(clue.Codes) == 1 {
			if s.alone[first] == nil {
				s.alone[first] = clue
			}
			continue
		}
		if slices.ContainsFunc(clue.Codes, func(code uint64) bool { return s.groups[code] != s.groups[first] }) {
			continue // another node's clue has divided them already
		}
		count := min(len(clue.Codes), max(maxGroups-len(inUse), maxGroups/2))
		for i, code := range clue.Codes {
			if s.groups[code] = groupID(clue.Id + uint64(i%count)); i < count {
				inUse = append(inUse, s.groups[code])
			}
		}
		inUse = inUse[max(len(inUse)-maxGroups, 0):]
		maps.DeleteFunc(s.groups, func(_ uint64, g groupID) bool { return !slices.Contains(inUse, g) })
	}
}

// groupPool is nil unless some code is in a group. The caller holds q.mu.
func (q *Quarantine) groupPool(code uint64) *sandbox.Pool {
	g := q.suspects.groups[code]
	if g != 0 && q.groups[g] == nil && q.pool != nil && q.life.Err() == nil {
		q.groups[g] = q.newPool()
	}
	return q.groups[g]
}

// closeEmptyGroups keeps the children within [maxGroups]. The caller holds q.mu.
func (q *Quarantine) closeEmptyGroups() {
	inUse := slices.Collect(maps.Values(q.suspects.groups))
	for g, pool := range q.groups {
		if !slices.Contains(inUse, g) {
			pool.Close()
			delete(q.groups, g)
		}
	}
}
