package guard

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// A Term is the time for which a node hosts a shard, and then until its calls have returned or been abandoned.
type Term struct {
	// Polled is closed once the host may call the application.
	Polled <-chan struct{}

	shard   ident.Shard
	hosting context.Context
	calls   atomic.Int32
}

// Count is told +1 before each of the shard's turns and attempts, and -1 when that has returned or been abandoned.
func (t *Term) Count(delta int32) { t.calls.Add(delta) }

func (t *Term) over() bool { return t.hosting.Err() != nil && t.calls.Load() == 0 }

// terms has those of a node's that may not be over.
type terms struct {
	mu   sync.Mutex
	open []*Term
}

func (ts *terms) add(t *Term) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	ts.open = append(slices.DeleteFunc(ts.open, (*Term).over), t)
}

// runs reports whether the node may be running a shard's code.
func (ts *terms) runs(shard ident.Shard) bool {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	return slices.ContainsFunc(ts.open, func(t *Term) bool { return t.shard == shard && !t.over() })
}

// outlasts waits until it runs none, and reports whether that has taken too long. Nearly all calls are over at once.
func (ts *terms) outlasts(shard ident.Shard, patience time.Duration) bool {
	for began := time.Now(); ts.runs(shard); time.Sleep(time.Millisecond + time.Since(began)/8) {
		if time.Since(began) >= patience {
			return true
		}
	}
	return false
}
