package client

import "container/heap"

// arrears are the lines that have more than one message to send, that with the oldest first.
//
// By turns alone, a line sends a message or two for each pass through all that wait, however many come meanwhile, so a busy actor
// falls behind without end. By age alone, a newcomer would wait for another actor's whole flood. So beside each turn, the
// line that is most in arrears may send as much again, of messages that are older than those whose turn it is.
//
// A line here keeps its place in turn, so an entry that has grown stale can simply be dropped.
type arrears []arrear

type arrear struct {
	line  *line
	since uint64 // the number of its next call, when that was last looked at
}

// note takes in a line that waits for its turn.
func (a *arrears) note(l *line) {
	if l.arrears == a {
		return
	} else if k := l.sendable(); k != nil && k.next != nil {
		l.arrears = a
		heap.Push(a, arrear{l, k.number})
	}
}

// before returns the line with the oldest call that s may send, if that came before the call with this number.
func (a *arrears) before(number uint64, s *sender) *line {
	for len(*a) > 0 && (*a)[0].since < number {
		first := &(*a)[0]
		l := first.line
		switch k := l.sendable(); {
		case k == nil || !s.mayOvertake(l):
			if heap.Pop(a); l.arrears == a {
				l.arrears = nil
			}
		case k.number != first.since:
			first.since = k.number
			heap.Fix(a, 0)
		default:
			return l
		}
	}
	return nil
}

func (a arrears) Len() int           { return len(a) }
func (a arrears) Less(i, j int) bool { return a[i].since < a[j].since }
func (a arrears) Swap(i, j int)      { a[i], a[j] = a[j], a[i] }
func (a *arrears) Push(x any)        { *a = append(*a, x.(arrear)) }

func (a *arrears) Pop() any {
	last := len(*a) - 1
	(*a)[last], *a = arrear{}, (*a)[:last]
	return nil
}
