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
}

// briefUpload is the most extra time that a request may have, and be ended with the others.
// One that has more may be what keeps a narrow link busy, and must get through in the end.
var briefUpload = uploadTime(batchBytes, 0)

// join adds a request. It leaves when the node begins to answer it, or when it has failed.
func (s *silence) join(cancel context.CancelCauseFunc, upload time.Duration) (leave func(answered bool)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.waiting == nil {
		s.waiting = map[*context.CancelCauseFunc]struct{}{}
	}
	if upload <= briefUpload {
		s.waiting[&cancel] = struct{}{}
	}
	return func(answered bool) {
		s.mu.Lock()
		defer s.mu.Unlock()
		if delete(s.waiting, &cancel); answered {
			s.heard = time.Now()
		}
	}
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
