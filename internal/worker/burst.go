package worker

import (
	"bytes"
	"maps"
	"time"
)

// bursts knows the handlers that are ending or holding up one worker after another.
//
// Keeping an actor apart does not help against many that each fail for the first time, and a worker may take seconds
// to start. So from its second failure, a handler's steps leave one worker to all the others.
type bursts struct {
	// failed has the time of each handler's last failure, for suspectFor. Those in risky have had one before it.
	failed, risky map[string]time.Time
}

func newBursts() bursts { return bursts{failed: map[string]time.Time{}, risky: map[string]time.Time{}} }

// handlerOf is a step's first two fields, which name the code that it runs.
func handlerOf(line []byte) []byte {
	kind, rest, _ := bytes.Cut(line, []byte{'\t'})
	number, _, _ := bytes.Cut(rest, []byte{'\t'})
	return line[:min(len(kind)+1+len(number), len(line))]
}

func (b bursts) noteFailure(line []byte, now time.Time) {
	handler := string(handlerOf(line))
	if _, again := b.failed[handler]; again {
		b.risky[handler] = now
	}
	b.failed[handler] = now
}

func (b bursts) expire(now time.Time) {
	over := func(_ string, last time.Time) bool { return now.Sub(last) > suspectFor }
	maps.DeleteFunc(b.failed, over)
	maps.DeleteFunc(b.risky, over)
}

func (b bursts) underWay() bool { return len(b.risky) > 0 }

// part tells the requests that begin with a risky step from the others. Those lose any that they would run ahead.
func (b bursts) part(requests []*request) (safe, risky []*request) {
	if !b.underWay() {
		return requests, nil
	}
	for _, r := range requests {
		n := b.safeSteps(r)
		if n == 0 {
			risky = append(risky, r)
		} else {
			r.keep(n)
			safe = append(safe, r)
		}
	}
	return safe, risky
}

func (b bursts) safeSteps(r *request) (n int) {
	for line := range bytes.Lines(r.Lines) {
		if _, risky := b.risky[string(handlerOf(line[:len(line)-1]))]; risky {
			break
		}
		n++
	}
	return n
}
