package client

import (
	"slices"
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

func TestHostThatHasRefusedGetsShortChainsForAWhile(t *testing.T) {
	var q requester
	q.chained.Store(true)
	s, began := newSender(), time.Now()
	for _, answer := range []struct {
		after   time.Duration
		refused bool
		want    time.Duration
	}{{0, false, chainTime}, {0, true, sharedChainTime}, {time.Second, false, sharedChainTime}, {refusalMemory, false, chainTime}} {
		s.done(new(batch), feedback{refused: answer.refused}, began.Add(answer.after))
		if got := q.limitsOfChains(s, new(node)).turns; got != answer.want {
			t.Errorf("after %+v, a chain may take %v", answer, got)
		}
	}
}
