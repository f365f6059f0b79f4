package client

import "container/heap"

// oldestFirst is a heap of the lines that have had more than one message, ordered by their oldest to send.
// That may be much older than their place in turn.
//
// By turns alone, a line sends a message or two for each pass through all that wait, however many come meanwhile, so a busy actor
// falls behind without end. By age alone, a newcomer would wait for another actor's whole flood. So beside each turn, the
// line with the oldest message may send as much again, of messages that are older than those whose turn it is.
//
// A line here keeps its place in turn, so an entry that has grown stale can simply be dropped.
type oldestFirst []agedLine

type agedLine struct {
	line  *line
	since uint64 // the number of its next call, when that was last looked at
}

// note takes in a line that waits for its turn.
func (q *oldestFirst) note(l *line) {
	if l.oldestFirst == q {
		return
	}
	k := l.sendable()
	if k != nil && (k.next != nil || &k.founded != l) {
		l.oldestFirst = q
		heap.Push(q, agedLine{l, k.number})
	}
}

// before returns the line with the oldest call that s may send, if that came before the call with this number.
func (q *oldestFirst) before(number uint64, s *sender) *line {
	for len(*q) > 0 && (*q)[0].since < number {
		first := &(*q)[0]
		l := first.line
		switch k := l.sendable(); {
		case k == nil || !s.mayOvertake(l):
			if heap.Pop(q); l.oldestFirst == q {
				l.oldestFirst = nil
			}
		case k.number != first.since:
			first.since = k.number
			heap.Fix(q, 0)
		default:
			return l
		}
	}
	return nil
}

func (q oldestFirst) Len() int           { return len(q) }
func (q oldestFirst) Less(i, j int) bool { return q[i].since < q[j].since }
func (q oldestFirst) Swap(i, j int)      { q[i], q[j] = q[j], q[i] }
func (q *oldestFirst) Push(x any)        { *q = append(*q, x.(agedLine)) }

func (q *oldestFirst) Pop() any {
	last := len(*q) - 1
	(*q)[last], *q = agedLine{}, (*q)[:last]
	return nil
}
