package goworker

import "time"

// looks is how often a limit is looked at in its timeout.
const looks = 4

// limit is the time that a call has left. It is counted in looks, so a pause of the node takes little of it.
type limit struct {
	look                 *time.Timer
	timeout, left, until time.Duration // the last is the time from the previous look to the next
	earned               time.Duration
}

func startLimit(timeout time.Duration) limit {
	return limit{look: time.NewTimer(timeout / looks), timeout: timeout, left: timeout, until: timeout / looks}
}

// passed follows each look.
func (l *limit) passed() bool {
	l.left -= l.until
	l.until = min(l.left, l.timeout/looks+1)
	l.look.Reset(l.until)
	return l.left <= 0
}

// extend is for each scan. A row may cost a worker a round trip, and the node a small part of that. So waits for rows
// earn a call more time, but at most half as much again, since its actor waits too.
func (l *limit) extend(s *scan) {
	if s.Renew {
		l.left, l.earned, l.until = l.timeout, 0, l.timeout/looks
		l.look.Reset(l.until)
		return
	}
	l.left += s.InLine
	more := min(s.Waited, l.timeout/2-l.earned)
	l.left, l.earned = l.left+more, l.earned+more
}
