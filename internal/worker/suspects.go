package worker

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/keelhaul/keelhaul/internal/base/app"
)

// maxSuspects bounds [suspects.levels], since some calls never have another attempt.
const maxSuspects = 1 << 16

// suspects finds the call that ends the providers' worker, at the cost of no other call's attempts.
//
// Each interruption takes a call one level down, to a worker that has fewer at once. At the last level it is alone,
// so a worker's end there is its own failure. It stays there until some attempt leaves its worker alive.
type suspects struct {
	callers [3]*caller
	places  [3]chan struct{} // the first level has no limit

	mu     sync.Mutex
	levels map[uint64]int // by a digest of the request, which has the call's key
}

func newSuspects(stopped context.Context, cfg Config) *suspects {
	s := &suspects{places: [3]chan struct{}{nil, make(chan struct{}, 8), make(chan struct{}, 1)}, levels: map[uint64]int{}}
	for i := range s.callers {
		s.callers[i] = newCaller(stopped, cfg)
	}
	return s
}

func (s *suspects) call(ctx context.Context, request []byte) ([]byte, error) {
	id := xxhash.Sum64(request)
	s.mu.Lock()
	level := s.levels[id]
	s.mu.Unlock()
	if places := s.places[level]; places != nil {
		if !awaitPlace(ctx, places) {
			return nil, fmt.Errorf("%w: it was in a worker that ended, and waits behind others that were", app.ErrNoWorker)
		}
		defer func() { <-places }()
	}
	answer, err := s.callers[level].call(ctx, request)

	s.mu.Lock()
	defer s.mu.Unlock()
	if err == nil {
		delete(s.levels, id)
	} else if errors.Is(err, app.ErrInterrupted) {
		if len(s.levels) >= maxSuspects {
			clear(s.levels)
		}
		s.levels[id] = min(level+1, len(s.callers)-1)
	}
	return answer, err
}

// awaitPlace waits for a tenth of the attempt's time at most, since the provider has only the rest.
func awaitPlace(ctx context.Context, places chan struct{}) bool {
	if deadline, ok := ctx.Deadline(); ok {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, time.Until(deadline)/10)
		defer cancel()
	}
	select {
	case places <- struct{}{}:
		return true
	case <-ctx.Done():
		return false
	}
}

// tidy ends the workers that have grown too large, and those that no suspect needs any more.
func (s *suspects) tidy() {
	for level, c := range s.callers {
		c.checkMemory()
		if level > 0 {
			c.endIfIdle(surplusFor)
		}
	}
}

// close follows the end of stopped.
func (s *suspects) close() {
	for _, c := range s.callers {
		c.close()
	}
}
