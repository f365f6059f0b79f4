package client

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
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

// refusedLine has had its first calls turned away. So many others went behind those, and are still in flight.
func refusedLine(refused, inFlight, fresh int) *line {
	l := &line{shard: new(shard), overlaps: true}
	for i := range refused + inFlight + fresh {
		l.push(&call{Message: Message{ID: strconv.Itoa(i)}, hash: uint64(i)})
	}
	var earlier batch
	earlier.add(l, refused+inFlight)
	for _, k := range earlier.sealed().calls[:refused] {
		l.landed(k)
		k.note(&outcome{err: api.Errorf(api.CodeOverloaded, "busy")}, nil)
	}
	l.cursor, l.failures = l.head, 1
	return l
}

func TestRefusedChainGoesAgainWholeAndThenItsHeadAlone(t *testing.T) {
	for failures, want := range map[int]int{1: 5, 2: 1} {
		l := refusedLine(5, 0, 3)
		l.failures = failures
		var b batch
		b.add(l, 100)
		if len(b.calls) != want {
			t.Errorf("after %d refusals %d calls went, want %d", failures, len(b.calls), want)
		}
	}
}

func TestNothingNewGoesBehindAGap(t *testing.T) {
	l := refusedLine(2, 3, 4)
	var gap, behind batch
	gap.add(l, 100)
	gap.sealed()
	l.failures = 0 // as when its head has had its turn
	behind.add(l, 100)
	if len(gap.calls) != 2 || len(behind.calls) != 0 {
		t.Errorf("%d calls filled the gap, and %d went behind it", len(gap.calls), len(behind.calls))
	}
}

func TestReachFallsOnlyIfAnAttemptRunsOutOrOthersWait(t *testing.T) {
	for _, c := range []struct {
		overlaps, failed bool
		headroom         float64
		want             int
	}{
		{overlaps: true, headroom: 0.5, want: 100},
		{overlaps: true, headroom: 4, want: 160},
		{overlaps: true, failed: true, headroom: 0.5, want: 20},
		{overlaps: true, failed: true, headroom: 4, want: 100},
		{headroom: 0.5, want: 20},
	} {
		l := &line{overlaps: c.overlaps, reach: 100}
		l.noteReach(&call{link: 40}, c.headroom, c.failed)
		if got := l.mostInFlight(); got != c.want {
			t.Errorf("%+v: the reach is %d", c, got)
		}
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
