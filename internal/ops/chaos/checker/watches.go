package checker

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// Watch is one stream of an actor's turns. It lasted from Call to Return.
type Watch struct {
	Exchange
	From ident.Position `json:"from"`
	Seen []Seen         `json:"seen,omitzero"`
}

// Seen is a turn as a watcher got it.
type Seen struct {
	Turn
	At time.Duration `json:"at"`
}

// checkWatches wants each stream to be a piece of the journal, and no turn to be kept
// from it for long. A gateway looks for itself now and then, which hides a wake-up that
// was missed. So this can tell only if the watcher asked for longer silences than the limit.
func checkWatches(x *index, v *Verdict) {
	for i := range x.Watches {
		w := &x.Watches[i]
		a := x.byName[w.Actor]
		if a == nil || a.final == nil {
			v.violate(w.Actor, "it was watched, and its journal was not collected")
			continue
		}
		sound := x.soundUntil(w)
		checkWait := func(p ident.Position, until time.Duration) {
			from, to := max(a.shownAt(p), w.Call), min(until, sound)
			if from >= to {
				return
			}
			wait := x.unexcused(from, to, a.name)
			v.WorstMs = max(v.WorstMs, wait.Milliseconds())
			if wait > ResumeWithin {
				v.violate(a.name, "position %d could be had from %v, and a watcher at %s still lacked it at %v", p, from, w.Node, to)
			}
		}
		next := w.From
		for _, seen := range w.Seen {
			v.Checked++
			if t := a.turn(next); t == nil || *t != seen.Turn {
				v.violate(a.name, "a watcher at %s got %s in place of the journal's %s", w.Node, show(seen.Turn), show(t))
				break
			}
			checkWait(next, seen.At)
			next++
		}
		checkWait(next, w.Return)
	}
}

// soundUntil returns when a fault first struck the watcher's own node. A stream does
// not move, so from then on its silence may mean only that.
func (x *index) soundUntil(w *Watch) time.Duration {
	until := never
	for _, f := range x.Faults {
		if f.End >= w.Call && (slices.Contains(f.Nodes, w.Node) || slices.Contains(f.Minority, w.Node)) {
			until = min(until, f.Start)
		}
	}
	return until
}
