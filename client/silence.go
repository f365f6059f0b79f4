package client

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"
)

// silence knows for how long a node has owed an answer, and can end all the requests that wait for one.
//
// Left to their own timeouts, the last would hang for as long again as the first has. Its actors' next
// messages would wait for it at the new host, and hold up the batches that they are in.
type silence struct {
	mu       sync.Mutex
	heard    time.Time
	since    time.Time                                  // from when it has owed an answer and given none; or zero
	waiting  map[*context.CancelCauseFunc]time.Duration // each with its extra time
	recalled int                                        // how often
}

// errMoved ends a request to a silent node, one of whose shards has another host by now.
var errMoved = errors.New("it is silent, and another node has taken over from it")

// briefUpload is the most extra time that a request may have, and be ended with the others.
// One that has more may be what keeps a narrow link busy, and must get through in the end.
var briefUpload = uploadTime(batchBytes, 0)

type recalledKey struct{}

// chosen marks the context of a request whose node has just been chosen, so that a recall cannot miss it as it starts.
func (s *silence) chosen(ctx context.Context) context.Context {
	s.mu.Lock()
	defer s.mu.Unlock()
	return context.WithValue(ctx, recalledKey{}, s.recalled)
}

// join adds a request. It leaves when the node begins to answer it, or when it has failed.
func (s *silence) join(ctx context.Context, cancel context.CancelCauseFunc, upload time.Duration) (leave func(answered bool)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.waiting == nil {
		s.waiting = map[*context.CancelCauseFunc]time.Duration{}
	}
	if recalled, routed := ctx.Value(recalledKey{}).(int); routed && upload <= briefUpload {
		s.waiting[&cancel] = upload
		s.since = earlier(s.since, time.Now())
		if recalled != s.recalled {
			cancel(errMoved)
		}
	}
	return func(answered bool) {
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.waiting, &cancel)
		if answered {
			s.heard, s.since = time.Now(), time.Time{}
			if len(s.waiting) > 0 {
				s.since = s.heard
			}
		}
	}
}

// lasted returns how long the silence has, and whether any request still waits.
func (s *silence) lasted(now time.Time) (_ time.Duration, awaited bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.since.IsZero() {
		return 0, false
	}
	return now.Sub(s.since), len(s.waiting) > 0
}

// recall ends the requests with [errMoved].
func (s *silence) recall() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.recalled++
	s.end(errMoved)
}

// timedOut takes in that a request has had no answer for so long. If others have, only its connection is to blame.
func (s *silence) timedOut(after time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.heard) > after/2 {
		s.end(errSilent)
	}
}

// manyWaiting requests whose deadline has passed are not all late by chance.
const manyWaiting = 8

// endIfOverdue is for a node that only this Client has lost, and that nobody replaces. A node answers by a request's
// deadline, if only with 503. One that was answering a moment ago, and lets that pass for many, gets no more time.
func (s *silence) endIfOverdue(due time.Duration, now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.waiting) < manyWaiting || s.since.Sub(s.heard) >= due/2 {
		return
	}
	if now.Sub(s.since) >= due+slices.Max(slices.Collect(maps.Values(s.waiting))) {
		s.end(errSilent)
	}
}

func (s *silence) end(cause error) {
	for cancel := range s.waiting {
		(*cancel)(cause)
	}
}
