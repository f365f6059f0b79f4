package journal

import (
	"math"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// stepsInVain is how many timers may make no headway before they count as an endless chain.
const stepsInVain = 32

// Headway tells whether an actor's timers, which may set each other, are getting anywhere.
//
// They make headway if they come to a due time that the actor had not reached, or gain on the clock. Either way they
// pass any given time in the end. A chain that does neither could keep a later timer waiting for ever.
type Headway struct {
	reachedMs   int64          // the latest due time that has had a turn
	leastLateMs int64          // of the timers since
	at          ident.Position // the actor's, when either last moved
	inVain      int            // how many timers were set after that, and have had a turn
	awaited     bool           // a timer that is due after reachedMs has begun to wait
}

// Headway lasts as long as the actor is active.
func (a *Actor) Headway() *Headway {
	kept := a.absences()
	if kept.headway == nil {
		kept.headway = new(Headway)
	}
	return kept.headway
}

// Endless reports whether they have made none for [stepsInVain].
func (h *Headway) Endless() bool { return h.inVain >= stepsInVain }

// At is the actor's position when they last made any.
func (h *Headway) At() ident.Position { return h.at }

// Await takes a timer that comes to its turn. What went before the first to wait has delayed nothing, and is forgotten.
func (h *Headway) Await(dueMs int64, at ident.Position) {
	if dueMs > h.reachedMs && !h.awaited {
		*h = Headway{reachedMs: h.reachedMs, leastLateMs: math.MaxInt64, at: at, awaited: true}
	}
}

// Fire takes a timer that gets its turn.
func (h *Headway) Fire(f Firing, nowMs int64, at ident.Position) {
	switch lateMs := nowMs - f.DueMs; {
	case f.DueMs > h.reachedMs:
		*h = Headway{reachedMs: f.DueMs, leastLateMs: math.MaxInt64, at: at}
	case lateMs < h.leastLateMs:
		h.leastLateMs, h.at, h.inVain = lateMs, at, 0
	case f.SetAt > h.at:
		h.inVain++
	}
}
