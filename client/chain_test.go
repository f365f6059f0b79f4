package client

import (
	"slices"
	"strconv"
	"testing"
	"time"
)

// The first copy has failed and goes again, while the calls between the two are still in flight.
func TestRepeatNeverNamesItself(t *testing.T) {
	l := &line{shard: new(shard), overlaps: true}
	for i, id := range []string{"a", "b", "c", "a"} {
		l.push(&call{Message: Message{ID: id}, hash: uint64(id[0]), repeat: i == 3})
	}
	var first, second batch
	first.add(l, 3)
	first.sealed()
	l.landed(l.head)
	l.cursor = l.head
	second.add(l, 10)
	for _, k := range second.calls {
		if slices.Contains(k.moreAfter, k.ID) {
			t.Errorf("%s comes after %s and %v", k.ID, k.after, k.moreAfter)
		}
	}
	if len(second.calls) == 0 {
		t.Error("the first copy did not go again")
	}
}

// The host is so far that the pace alone would let only a few calls into each batch.
func TestPaceDoesNotCutAChainShort(t *testing.T) {
	for name, c := range map[string]struct {
		overlaps              bool
		inFlight, waiting     int
		leastWanted, mostSent int
	}{
		"the rest would wait a round trip": {waiting: 400, leastWanted: 400, mostSent: 400},
		"it must be worth its names":       {overlaps: true, inFlight: 400, waiting: 400, leastWanted: 200, mostSent: 201},
	} {
		s, now := newSender(), time.Now()
		s.trip = time.Second
		l := &line{shard: &shard{sender: s}, overlaps: c.overlaps, reach: lineWindow, queued: true}
		for i := range c.inFlight + c.waiting {
			l.push(&call{Message: Message{ID: strconv.Itoa(i)}, hash: uint64(i), number: uint64(i)})
		}
		var earlier batch
		earlier.add(l, c.inFlight)
		earlier.sealed()
		s.push(l.shard, l)
		b, _ := s.next(now)
		if got := len(b.calls); got < c.leastWanted || got > c.mostSent {
			t.Errorf("%s: the chain has %d calls, want %d to %d", name, got, c.leastWanted, c.mostSent)
		}
	}
}
