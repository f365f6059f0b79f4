package admission

import (
	"context"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// Nobody waits for background work: flushes, merges, copies, a follower's applying. So it runs when a processor is
// idle, and stands back while requests queue, as they do for the length of a collection. But all of it must be done
// in the end. So each task has a time at which it is due, and from then on it starts whatever else waits.

const (
	// A slice is how long background work runs between two turns in the queue. Left alone, Go would give
	// it 10 ms, which each step of a commit would wait for. Work that is overdue gets few turns, and so longer ones.
	slice, overdueSlice = 250 * time.Microsecond, time.Millisecond
	// Patience is for how long work that has kept up may be put off.
	Patience = 50 * time.Millisecond
	// A loop that is put off for longer is owed one of so many parts of a processor.
	owedParts = 3
)

// takeBackground appends the background tasks that start in this round, the earliest due first. Half of the
// processors get one, and rounds are quick while any is idle. A task of no cost takes no such place once it is due.
func (s *scheduler) takeBackground(tasks []*Task, now time.Time) []*Task {
	places := max(s.cores/2, 1)
	mayStart := func(t *Task) bool {
		if now.Before(t.Due) {
			return places > 0 && !s.foregroundWaits()
		}
		return places > 0 || t.Cost == 0
	}
	for {
		t := s.background.takeEarliest(mayStart)
		if t == nil {
			return tasks
		}
		s.waiting[Background]--
		if t.Cost > 0 || now.Before(t.Due) {
			places--
		}
		tasks = append(tasks, t)
	}
}

// due is no earlier than the task's arrival, so that all which are overdue take turns.
func (t *Task) due() time.Time {
	if t.Due.After(t.queued) {
		return t.Due
	}
	return t.queued
}

// takeEarliest removes the task that is due first of those that match, if there is any.
func (f *fifo) takeEarliest(match func(*Task) bool) (earliest *Task) {
	for t := f.head; t != nil; t = t.next {
		if match(t) && (earliest == nil || t.due().Before(earliest.due())) {
			earliest = t
		}
	}
	for n := f.length; n > 0 && earliest != nil; n-- {
		if t := f.pop(); t != earliest {
			f.push(t)
		}
	}
	return earliest
}

// Yield waits for background work's next turn. Such work calls it about once a
// millisecond, and holds no lock that other work needs. See [Slicer].
func (q *Queue) Yield() { q.yieldUntil(time.Time{}) }

func (q *Queue) yieldUntil(due time.Time) {
	_, _ = q.Wait(context.Background(), Task{Flow: Flow{Class: Background}, Cost: 1, Due: due})
}

// Later calls start when a processor is idle, or after [Patience]. It is for brief work that must keep up with
// the requests, however many they are. Like [Task.Start], start must not block.
func (q *Queue) Later(start func()) {
	q.Submit(&Task{
		Flow: Flow{Class: Background}, Due: time.Now().Add(Patience),
		Start: func(time.Duration, *api.Error) { start() },
	})
}

// Slicer paces a loop of background work. It is for one goroutine.
type Slicer struct {
	Queue *Queue
	// Late, if set, says that the work can be put off no longer, and so takes no slices. While requests
	// queue, those may come to a tenth of a processor: too little for work that grows with the requests.
	Late func() bool

	began, due time.Time
}

// Step yields if the loop has had its slice. Call it often, and not under a lock.
func (s *Slicer) Step() {
	now := time.Now()
	if s.began.IsZero() {
		s.began, s.due = now, now.Add(Patience)
	}
	allowed, ran := slice, now.Sub(s.began)
	if !s.began.Before(s.due) {
		allowed = overdueSlice
	}
	if ran < allowed || s.Late != nil && s.Late() {
		return
	}
	// Time in which it has rested counts as if it had run, so a loop that keeps to a pace of its own is never overdue.
	s.due = s.due.Add(owedParts * ran)
	if s.due.Before(now) {
		s.due = now
	} else if s.due.Sub(now) > Patience {
		s.due = now.Add(Patience)
	}
	s.Queue.yieldUntil(s.due)
	s.began = time.Now()
}
