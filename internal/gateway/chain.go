package gateway

import (
	"cmp"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// chains is how a batch's sends come after each other.
//
// A send must wait for all that is ahead of it in its chain, since the one that it names may be a
// repeat, whose id the host has had all along. To name all those in every send would cost the square
// of the chain's length. So a send first names only its own predecessors, each with the number of
// its request. If that very request took the predecessor's turn, then all ahead of it have had
// theirs. If not, the host says so, and the send is handed on again with more names.
//
// The same holds across batches, if the client says where it has sent the predecessor: see [api.Sent].
//
// A nil *chains is a request in which no send comes after another.
type chains struct {
	entries []chainEntry // beside the sends
	bytes   int

	numbered bool // see [exchange.numbered]
}

type chainEntry struct {
	id      string
	after   []string
	before  []int  // beside after: which entry has that id, or -1
	next    []int  // the entries that have this one in before
	request uint64 // unless no send needs it
	tries   int    // how often it has been handed on again
}

// maxNamed is the most that one send may have to wait for: a whole batch, and what one send can name outside it.
const maxNamed = api.MaxBatchSends + api.MaxChainedAfter

// chainsOf must be given the sends that will be rejected too, for their ids may be known all the same.
func (g *Gateway) chainsOf(sends []*api.Send, numbered bool) *chains {
	if !slices.ContainsFunc(sends, func(s *api.Send) bool { return s != nil && s.After != "" }) {
		return nil
	}
	c := &chains{entries: make([]chainEntry, len(sends)), numbered: numbered}
	// Most entries have one predecessor or none, and as many successors. These have room for that.
	ids, places := make([]string, len(sends)), make([]int, 2*len(sends))
	for i, s := range sends {
		if s == nil || !api.ValidID(s.ID) || checkAfter(s) != nil {
			continue
		}
		e := &c.entries[i]
		if e.id, e.before, e.next = s.ID, places[2*i:2*i:2*i+1], places[2*i+1:2*i+1:2*i+2]; s.After != "" {
			e.after = append(append(ids[i:i:i+1], s.After), s.MoreAfter...)
		}
	}
	find, drawn := c.finder(sends), g.Env.Rand.Uint64()
	for i := range sends {
		e := &c.entries[i]
		for _, id := range e.after {
			k := find(i, id)
			if k >= 0 {
				p := &c.entries[k]
				p.next = append(p.next, i)
				if len(p.after) > 0 && numbered {
					p.request = api.RequestAt(uint64(k))
				} else if len(p.after) > 0 {
					p.request = (drawn + 2*uint64(k)) | 1
				}
			}
			e.before, c.bytes = append(e.before, k), c.bytes+nameCost(id)
		}
	}
	return c
}

// finder returns what says which entry the ith means by an id, or -1. An id that occurs twice means the last copy before
// the send, or failing that the first after it. That is mostly the entry just before, so only the other ids are indexed.
func (c *chains) finder(sends []*api.Send) func(i int, id string) int {
	follows := func(i int, id string) bool {
		return i > 0 && c.entries[i-1].id == id && sends[i-1].Actor() == sends[i].Actor()
	}
	sought := map[string]bool{}
	for i := range sends {
		for _, id := range c.entries[i].after {
			if !follows(i, id) {
				sought[id] = true
			}
		}
	}
	type name struct{ typ, key, id string }
	copies := map[name][]int{}
	for i, s := range sends {
		if id := c.entries[i].id; sought[id] {
			copies[name{s.Type, s.Key, id}] = append(copies[name{s.Type, s.Key, id}], i)
		}
	}
	return func(i int, id string) int {
		if follows(i, id) {
			return i - 1
		}
		at := copies[name{sends[i].Type, sends[i].Key, id}]
		if len(at) == 0 {
			return -1
		}
		earlier, _ := slices.BinarySearch(at, i)
		return at[max(earlier-1, 0)]
	}
}

// nameCost is the memory that a predecessor's id takes, here and on its way to the host.
func nameCost(id string) int { return 2*len(id) + 64 }

func (c *chains) size() int {
	if c == nil {
		return 0
	}
	return c.bytes
}

// mark prepares the ith send for its first try.
func (c *chains) mark(i int, s *api.Send) {
	if c == nil {
		return
	}
	s.Request = cmp.Or(s.Request, s.Attempt.Stamp(c.entries[i].request))
	inBatch := func(k int) bool { return k >= 0 }
	if sent := s.AfterSent; c.numbered && sent.Attempt != 0 && !slices.ContainsFunc(c.entries[i].before, inBatch) {
		earlier := api.Attempt{Sender: s.Attempt.Sender, Number: sent.Attempt}
		s.MoreAfter, s.AfterRequests = nil, []uint64{earlier.Stamp(api.RequestAt(sent.Place))}
		return
	}
	for n, k := range c.entries[i].before {
		if k >= 0 && c.entries[k].request != 0 {
			if s.AfterRequests == nil {
				s.AfterRequests = make([]uint64, len(c.entries[i].before))
			}
			s.AfterRequests[n] = s.Attempt.Stamp(c.entries[k].request)
		}
	}
}

// widen returns a copy of the ith send that names what is ahead of its predecessors, and the memory that this takes.
func (c *chains) widen(i int, s api.Send) (_ *api.Send, bytes int, _ *api.Error) {
	c.entries[i].tries++
	ahead := c.ahead(i)
	if len(ahead) > maxNamed {
		return nil, 0, api.Errorf(api.CodeTooLarge, "by way of the batch's other sends, this one comes after more than %d messages: split the batch", maxNamed)
	}
	s.After, s.MoreAfter, s.AfterRequests = ahead[0].ID, nil, nil
	for n, p := range ahead {
		if n > 0 {
			s.MoreAfter = append(s.MoreAfter, p.ID)
		}
		s.AfterRequests, bytes = append(s.AfterRequests, s.Attempt.Stamp(p.Request)), bytes+nameCost(p.ID)
	}
	return &s, bytes, nil
}

// ahead lists what the ith send comes after, nearest first. The first time, it stops at a send that
// was itself handed on again, since the host found that one new. After that it names everything.
func (c *chains) ahead(i int) (ahead []api.Predecessor) {
	// In the chain A, B, C, A of which the batch has the last three, B comes after the first copy of A.
	// Only the order of the entries says where such a circle begins, so it is cut where it leads to a later one.
	self, behind, passed := &c.entries[i], c.behind(i), make([]bool, len(c.entries))
	passed[i] = true
	named := map[api.Predecessor]bool{}
	for queue := []int{i}; len(queue) > 0 && len(ahead) <= maxNamed; queue = queue[1:] {
		at := &c.entries[queue[0]]
		for n, k := range at.before {
			p := api.Predecessor{ID: at.after[n]}
			switch {
			case k < 0 || passed[k] || behind[k] && k > queue[0]:
			case self.tries == 1 && c.entries[k].tries > 0 && p.ID != self.id: // its own id is not named, so cannot stand for the rest
				p.Request = c.entries[k].request
			default:
				passed[k], queue = true, append(queue, k)
			}
			if p.ID != self.id && !named[p] {
				named[p], ahead = true, append(ahead, p)
			}
		}
	}
	return ahead
}

// behind marks the ith entry, and all that come after it.
func (c *chains) behind(i int) []bool {
	marked := make([]bool, len(c.entries))
	marked[i] = true
	for queue := []int{i}; len(queue) > 0; queue = queue[1:] {
		for _, k := range c.entries[queue[0]].next {
			if !marked[k] {
				marked[k], queue = true, append(queue, k)
			}
		}
	}
	return marked
}
