package directory

import (
	"maps"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/cluster/membership"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
)

// absences times how long each member has been dead or unwilling. Every node does,
// so that the grace period does not start over with each leader of the directory.
type absences struct {
	grace time.Duration

	mu    sync.Mutex
	since map[ident.Node]time.Time
	led   map[ident.Node]time.Duration // how much of each absence fell in this node's past spells of leading
}

// observe notes who is absent now, and returns for how long each has been.
//
// A long cut is sat out on a stretched grace, which ends when few members are still
// away. But it heals over some moments, and the last to be seen again would then be
// overdue. So one that returns after the grace leaves the others half of it.
func (a *absences) observe(t *placement.Table, view *membership.View) map[ident.Node]time.Duration {
	a.mu.Lock()
	defer a.mu.Unlock()
	now := time.Now()
	var earliest time.Time
	for id, start := range a.since {
		if view.Willing(id) && now.Sub(start) >= a.grace {
			earliest = now.Add(-a.grace / 2)
		}
	}
	since, absent := make(map[ident.Node]time.Time), make(map[ident.Node]time.Duration)
	for _, m := range t.Members {
		if view.Willing(m.ID) {
			continue
		}
		start, known := a.since[m.ID]
		if !known {
			start = now
		} else if start.Before(earliest) {
			start = earliest
		}
		since[m.ID], absent[m.ID] = start, now.Sub(start)
	}
	a.since = since
	maps.DeleteFunc(a.led, func(id ident.Node, _ time.Duration) bool { return since[id].IsZero() })
	return absent
}

// doubt shortens the absences for a leader that has only just begun. A heal may be what let
// it be elected, and gossip then shows as long gone the very nodes that voted for it.
//
// Its past spells count too, unless gossip shows too few of the directory's voters to have elected it.
func (a *absences) doubt(absent map[ident.Node]time.Duration, led time.Duration, quorate bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for id, absence := range absent {
		total := led
		if quorate {
			total += a.led[id]
		}
		if total < min(a.grace/2, gossipLag) {
			absent[id] = min(absence, total)
		}
	}
}

// credit notes the end of a spell of leading. Short spells must add up, or a
// directory whose leader keeps changing would doubt for ever and repair nothing.
func (a *absences) credit(began time.Time) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.led == nil {
		a.led = make(map[ident.Node]time.Duration)
	}
	for id, start := range a.since {
		a.led[id] += min(time.Since(start), time.Since(began))
	}
}

func (a *absences) forget() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.since, a.led = nil, nil
}

// watchAbsences counts only time spent in the majority. To a node that is cut
// off everyone else is absent, and after the heal that must not count against them.
func (d *Directory) watchAbsences() {
	for {
		view, table := d.members.Changed(), d.Changed()
		if t := d.Table(); t != nil && d.members.InMajority() {
			d.absences.observe(t, d.members.View())
		} else {
			d.absences.forget()
		}
		select {
		case <-view:
		case <-table:
		case <-d.ctx.Done():
			return
		}
	}
}
