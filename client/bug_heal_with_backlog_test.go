package client_test

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/test/standin"
)

// resumeLimit is how long an actor may go without a turn, once its shard can work.
const resumeLimit = 15 * time.Second

// wantSteadyTurns waits for each actor's messages, which were all sent at began. It wants no actor
// to go for longer than resumeLimit without an answer, counted from the heal. It returns the longest wait.
func (w *world) wantSteadyTurns(lines [][]*sent, began, healed time.Time) (longest time.Duration) {
	w.Helper()
	late := 0
	for _, line := range lines {
		last, gap := healed, time.Duration(0)
		for _, s := range line {
			if at := began.Add(s.want(nil).took); at.After(last) {
				last, gap = at, max(gap, at.Sub(last))
			}
		}
		if longest = max(longest, gap); gap > resumeLimit {
			late++
		}
	}
	if late > 0 {
		w.Errorf("%d actors of %d took none of their messages for over %v, and one for %v", late, len(lines), resumeLimit, longest)
	}
	return longest
}

// The backlog is 30 s of work. If each actor's were sent whole, the last would wait for all of it.
func TestBugHealWithBacklog(t *testing.T) {
	behindSlowNodes(t, func(w *world, slow *slowNodes) {
		const actors = 200
		ids := numbered(30)
		w.strand(new(tally))
		w.sendToMany(0, 1)
		time.Sleep(5 * time.Second)
		var lines [][]*sent
		began := time.Now()
		for i := range actors {
			lines = append(lines, w.chain(keyOn(0, 1+i), ids...))
		}
		time.Sleep(10 * time.Second)
		slow.mu.Lock()
		slow.perSend = 5 * time.Millisecond
		slow.mu.Unlock()

		w.Play(standin.Script{})
		t.Log("the longest wait was", w.wantSteadyTurns(lines, began, time.Now()))
		for i := range actors {
			w.wantTurns(keyOn(0, 1+i), ids...)
		}
	})
}
