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

// Peek returns an actor's position, and for how long it has had that at least. A client whose question has
// been under way for longer cannot tell whether that turn came before its watch, and has the host look back.
func (h *Host) Peek(ctx context.Context, a ident.Actor) (api.Peek, error) {
	sh := h.shardOf(a.Slice())
	if sh == nil {
		return api.Peek{}, ErrNotHost
	}
	reached, err := sh.session.ReadPosition(ctx, a)
	if err != nil {
		return api.Peek{}, readError(err)
	}
	turn, err := sh.timeTurn(ctx, a, reached)
	if err != nil { // only a late client needs the age, and it asks again
		turn.saved = time.Now()
	}
	return api.Peek{Position: reached, Age: new(time.Since(turn.saved))}, nil
}

// PeekAt is [Host.Peek] for the actor's last turn that was saved no later than some recent time.
//
// The history has each turn's time by its host's clock, and no two hosts' clocks are compared for this. So this host
// can tell only if it had the shard by then, since all other hosts' turns are then earlier.
func (h *Host) PeekAt(ctx context.Context, a ident.Actor, then time.Time) (api.Peek, error) {
	sh := h.shardOf(a.Slice())
	if sh == nil {
		return api.Peek{}, ErrNotHost
	}
	reached, err := sh.session.ReadPosition(ctx, a)
	if err != nil {
		return api.Peek{}, readError(err)
	}
	if reached > 0 && then.Before(sh.began) {
		return api.Peek{}, errStartUnknown(a, "it has changed hosts since")
	}

	// The answer is within low and high. As a rule it is the last turn, which is therefore tried first.
	low, high, saved := ident.Position(0), reached, time.Time{}
	for at := high; low < high; at = high - (high-low)/2 {
		switch turn, err := sh.timeTurn(ctx, a, at); {
		case err != nil:
			return api.Peek{}, err
		case turn.outlived && turn.saved.After(then):
			return api.Peek{}, errStartUnknown(a, "its turns since may have outlived the retention")
		case !turn.saved.After(then):
			low, saved = at, turn.saved
		default:
			high = at - 1
		}
	}
	return api.Peek{Position: low, Age: new(time.Since(saved))}, nil
}

// timedTurn says by when a turn was saved.
type timedTurn struct {
	saved    time.Time // zero for position 0
	outlived bool      // the retention
}

// timeTurn is for a committed turn.
func (sh *shard) timeTurn(ctx context.Context, a ident.Actor, position ident.Position) (timedTurn, error) {
	if position == 0 {
		return timedTurn{}, nil
	} else if sh.isBeingSaved(a, position) {
		return timedTurn{saved: time.Now()}, nil
	}
	page, err := sh.History(ctx, a, position, 1)
	if err != nil {
		return timedTurn{}, err
	} else if len(page.Turns) == 0 || page.Turns[0].Position != position {
		_, retention := sh.RetentionNow()
		return timedTurn{time.Now().Add(-retention), true}, nil
	}
	wall, _ := sh.Time()
	began := time.Since(sh.began) - wall.Sub(time.UnixMilli(page.Turns[0].TimeMs))
	if page.Turns[0].Token != sh.session.Token() { // it was saved before the fence, whatever that host's clock said
		return timedTurn{saved: sh.began.Add(min(began, 0))}, nil
	}
	return timedTurn{saved: sh.began.Add(sh.slowSaves.savedAt(a, position, began))}, nil
}

// isBeingSaved reports whether a turn that reads can see has yet to be noted among the [slowSaves].
func (sh *shard) isBeingSaved(of ident.Actor, position ident.Position) bool {
	sh.mu.Lock()
	a := sh.actors.find(of)
	sh.mu.Unlock()
	if a == nil {
		return false
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.unsaved.has(position)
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
