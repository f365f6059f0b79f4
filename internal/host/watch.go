package host

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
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
		position, err := sh.session.ReadPosition(ctx, a)
		if err != nil {
			return 0, readError(err)
		}
		return position, nil
	}

	// Listen first, so that a turn is either on the disk or rings the bell.
	bell, position, known := sh.bells.listen(a, want)
	defer sh.bells.forget(a, bell)
	if !known {
		var err error
		if position, err = sh.session.Reached(a); err != nil {
			return 0, readError(err)
		}
		sh.bells.noteRead(a, position)
	}
	if position >= want {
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

// PositionAt returns the position of an actor's last turn that began no later than some recent time.
//
// The history has each turn's time by its host's clock, and no two hosts' clocks are compared. So this host
// can tell only if it had the shard by then, since all other hosts' turns are then earlier.
func (h *Host) PositionAt(ctx context.Context, a ident.Actor, then time.Time) (ident.Position, error) {
	sh := h.shardOf(a.Slice())
	if sh == nil {
		return 0, ErrNotHost
	}
	reached, err := sh.session.ReadPosition(ctx, a)
	if err != nil {
		return 0, readError(err)
	}
	if reached > 0 && then.Before(sh.began) {
		return 0, errStartUnknown(a, "it has changed hosts since")
	}
	wall, _ := h.Time()
	thenMs := wall.Add(-time.Since(then)).UnixMilli()

	// The answer is within low and high. As a rule it is the last turn, which is therefore tried first.
	low, high := ident.Position(0), reached
	for at := high; low < high; at = high - (high-low)/2 {
		page, err := h.History(ctx, a, at, 1)
		if err != nil {
			return 0, err
		}
		outlived := len(page.Turns) == 0 || page.Turns[0].Position != at
		switch {
		case outlived && time.Since(then) > h.Retention():
			return 0, errStartUnknown(a, "its turns since may have outlived the retention")
		case outlived || page.Turns[0].Token != sh.session.Token() || page.Turns[0].TimeMs <= thenMs:
			low = at
		default:
			high = at - 1
		}
	}
	return low, nil
}

func errStartUnknown(a ident.Actor, why string) error {
	return api.Errorf(api.CodeExpired, "nothing says where %s was as the watch began, for %s; "+
		"read the actor, and watch after that read", a, why)
}

// bells are those who wait for a shard's actors to take a turn.
type bells struct {
	any     atomic.Bool // spares a turn the lock while there are none
	mu      sync.Mutex
	waiting map[ident.Actor]*watched
}

// watched is an actor for as long as somebody waits for it. Watchers come back every few seconds,
// and the position on the disk shares its row with the state. So only the first reads that.
type watched struct {
	bells   map[chan ident.Position]ident.Position // for this position
	reached ident.Position                         // the latest that was read or rung
	read    bool
}

// listen also returns the actor's position, if that is known.
func (b *bells) listen(a ident.Actor, want ident.Position) (bell chan ident.Position, reached ident.Position, known bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.waiting == nil {
		b.waiting = map[ident.Actor]*watched{}
	}
	w := b.waiting[a]
	if w == nil {
		w = &watched{bells: map[chan ident.Position]ident.Position{}}
		b.waiting[a] = w
	}
	bell = make(chan ident.Position, 1)
	w.bells[bell] = want
	b.any.Store(true)
	return bell, w.reached, w.read
}

// noteRead is for one who has listened since before the read.
func (b *bells) noteRead(a ident.Actor, position ident.Position) {
	b.mu.Lock()
	defer b.mu.Unlock()
	w := b.waiting[a]
	w.reached, w.read = max(w.reached, position), true
}

func (b *bells) forget(a ident.Actor, bell chan ident.Position) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if delete(b.waiting[a].bells, bell); len(b.waiting[a].bells) == 0 {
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
	w := b.waiting[a]
	if w == nil {
		return
	}
	w.reached = max(w.reached, position)
	for bell, want := range w.bells {
		if position >= want {
			bell <- position
			w.bells[bell] = math.MaxUint64 // it stays, since its owner may still be reading
		}
	}
}
