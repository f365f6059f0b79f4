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

	// Listen first, so that either a turn is on the disk or we are told of it.
	reply, position, known := sh.watchers.listen(a, want)
	defer sh.watchers.forget(a, reply)
	if !known {
		var err error
		if position, err = sh.session.Reached(a); err != nil {
			return 0, readError(err)
		}
		sh.watchers.noteRead(a, position)
	}
	if position >= want {
		return position, nil
	}
	select {
	case position = <-reply:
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
		switch _, retention := h.RetentionNow(); {
		case outlived && time.Since(then) > retention:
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

// watchers are the callers that wait for a shard's actors to take a turn.
type watchers struct {
	any     atomic.Bool // spares a turn the lock while there are none
	mu      sync.Mutex
	waiting map[ident.Actor]*watched
}

// watched is an actor for as long as somebody waits for it. Watchers come back every few seconds,
// and the position on the disk shares its row with the state. So only the first reads that.
type watched struct {
	wants   map[chan ident.Position]ident.Position // for this position
	reached ident.Position                         // the latest that was read or notified
	read    bool
}

// listen also returns the actor's position, if that is known.
func (ws *watchers) listen(a ident.Actor, want ident.Position) (reply chan ident.Position, reached ident.Position, known bool) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	if ws.waiting == nil {
		ws.waiting = map[ident.Actor]*watched{}
	}
	w := ws.waiting[a]
	if w == nil {
		w = &watched{wants: map[chan ident.Position]ident.Position{}}
		ws.waiting[a] = w
	}
	reply = make(chan ident.Position, 1)
	w.wants[reply] = want
	ws.any.Store(true)
	return reply, w.reached, w.read
}

// noteRead is for one who has listened since before the read.
func (ws *watchers) noteRead(a ident.Actor, position ident.Position) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	w := ws.waiting[a]
	w.reached, w.read = max(w.reached, position), true
}

func (ws *watchers) forget(a ident.Actor, reply chan ident.Position) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	if delete(ws.waiting[a].wants, reply); len(ws.waiting[a].wants) == 0 {
		delete(ws.waiting, a)
	}
	ws.any.Store(len(ws.waiting) > 0)
}

// notify tells the watchers of a committed turn. Each is told once.
func (ws *watchers) notify(a ident.Actor, position ident.Position) {
	if !ws.any.Load() {
		return
	}
	ws.mu.Lock()
	defer ws.mu.Unlock()
	w := ws.waiting[a]
	if w == nil {
		return
	}
	w.reached = max(w.reached, position)
	for reply, want := range w.wants {
		if position >= want {
			reply <- position
			w.wants[reply] = math.MaxUint64 // it stays, since its owner may still be reading
		}
	}
}
