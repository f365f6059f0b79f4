package client

import (
	"context"
	"sync"
	"time"
)

// silence ends all the requests to a node, once one has found it silent.
//
// Left to their own timeouts, the last would hang for as long again as the first has. Its actors' next
// messages would wait for it at the new host, and hold up the batches that they are in.
type silence struct {
	mu      sync.Mutex
	heard   time.Time
	waiting map[*context.CancelCauseFunc]struct{}
	overdue *time.Timer // runs while manyWaiting have had no answer
}

// A node answers by a request's deadline, if only with 503. One that was answering a moment ago, and lets
// that pass for manyWaiting requests, gets no more time. Every moment adds to the backlog of a failover.
const manyWaiting = 8

// briefUpload is the most extra time that a request may have, and be ended with the others.
// One that has more may be what keeps a narrow link busy, and must get through in the end.
var briefUpload = uploadTime(batchBytes, 0)

// join adds a request, whose answer is due within that time. It leaves when the node begins to answer it, or when it has failed.
func (s *silence) join(cancel context.CancelCauseFunc, upload, due time.Duration) (leave func(answered bool)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.waiting == nil {
		s.waiting = map[*context.CancelCauseFunc]struct{}{}
	}
	if upload <= briefUpload {
		s.waiting[&cancel] = struct{}{}
	}
	if s.overdue == nil && len(s.waiting) >= manyWaiting && time.Since(s.heard) < due/2 {
		s.overdue = time.AfterFunc(due+upload, func() { s.timedOut(due) })
	}
	return func(answered bool) {
		s.mu.Lock()
		defer s.mu.Unlock()
		if delete(s.waiting, &cancel); answered {
			s.heard = time.Now()
		}
		if s.overdue != nil && (answered || len(s.waiting) < manyWaiting) {
			s.overdue.Stop()
			s.overdue = nil
		}
	}
}

// answerDue is when even a 503 should have come from a node, given its distance and the waits that nodes report.
func (q *requester) answerDue(n *node) time.Duration {
	return max(q.patience(n), q.patienceFor(&q.queued))*11/14 + 2*(n.latency.get()+q.queued.get())
}

// timedOut takes in that a request has had no answer for so long. If others have, only its connection is to blame.
func (s *silence) timedOut(after time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.heard) > after/2 {
		for cancel := range s.waiting {
			(*cancel)(errSilent)
		}
	}
}
