package host

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// Await returns an actor's position once it has reached want, or else when
// patience runs out. For want 0 it is a read: no committed turn is later.
//
// That is all that a host knows of watching. It keeps no queue and no place for a
// watcher, who fetches the turns from the history, so there is nothing for a slow
// one to fill and nothing for a failover to lose.
func (h *Host) Await(ctx context.Context, a ident.Actor, want ident.Position, patience time.Duration) (ident.Position, error) {
	sh := h.shardOf(a.Slice())
	if sh == nil {
		return 0, ErrNotHost
	}
	if want == 0 {
		position, _, err := sh.session.Read(ctx, a)
		if err != nil {
			return 0, readError(err)
		}
		return position, nil
	}

	// Listen first, so that a turn is either on the disk or rings the bell.
	bell := sh.bells.listen(a, want)
	defer sh.bells.forget(a, bell)
	position, err := sh.session.Reached(a)
	if err != nil {
		return 0, readError(err)
	} else if position >= want {
		return position, nil
	}
	select {
	case position = <-bell:
	case <-time.After(patience):
	case <-ctx.Done():
	case <-sh.session.Context().Done():
		return 0, ErrNotHost
	}
	return position, nil
}

// bells are those who wait for a shard's actors to take a turn.
type bells struct {
	any     atomic.Bool // spares a turn the lock while there are none
	mu      sync.Mutex
	waiting map[ident.Actor]map[chan ident.Position]ident.Position // for this position
}

func (b *bells) listen(a ident.Actor, want ident.Position) chan ident.Position {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.waiting == nil {
		b.waiting = map[ident.Actor]map[chan ident.Position]ident.Position{}
	}
	if b.waiting[a] == nil {
		b.waiting[a] = map[chan ident.Position]ident.Position{}
	}
	bell := make(chan ident.Position, 1)
	b.waiting[a][bell] = want
	b.any.Store(true)
	return bell
}

func (b *bells) forget(a ident.Actor, bell chan ident.Position) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if delete(b.waiting[a], bell); len(b.waiting[a]) == 0 {
		delete(b.waiting, a)
	}
	b.any.Store(len(b.waiting) > 0)
}

// ring tells of a committed turn. Each bell rings once.
func (b *bells) ring(a ident.Actor, position ident.Position) {
	if !b.any.Load() {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	for bell, want := range b.waiting[a] {
		if position >= want {
			bell <- position
			delete(b.waiting[a], bell)
		}
	}
}
