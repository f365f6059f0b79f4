package directory

import (
	"context"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/wake"
	"github.com/keelhaul/keelhaul/internal/cluster/membership"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
)

// A peer with a later roster counts for no lease, and a sync may take longer than a lease lasts. So the lease gets each roster
// before the disk has it. A node that then restarts is like one that had missed the change, and no lease outlives its process.

// rosterInterval is a small part of a lease's term.
const rosterInterval = 500 * time.Millisecond

func seatsOf(t *placement.Table) (seats []membership.Seat) {
	provisional := t.Provisional()
	for _, m := range t.Members {
		seats = append(seats, make([]membership.Seat, m.Seat-len(seats))...)
		seats = append(seats, membership.Seat{
			ID: m.ID, Name: m.Name, Addr: m.Addr, Resolved: m.Resolved, URL: m.URL, Machine: m.Machine, Zone: m.Zone,
			Provisional: m.ID == provisional,
		})
	}
	return seats
}

// setRoster gives the lease t's roster, unless it has a later one. The copy must not change meanwhile.
func (d *Directory) setRoster(t *placement.Table) {
	if t.Version > d.rumour.rostered {
		d.rumour.rostered = t.Version
		d.members.SetRoster(seatsOf(t), t.Version)
	}
}

// followRosters gives the lease t's roster, if that is new, and those that come while t is being synced.
// A node enters another history only by its disk.
func (d *Directory) followRosters(old, t *placement.Table, reseats bool) (stop func()) {
	if t.History != old.History || t.Version <= old.Version {
		d.rumour.rostered = 0
		return func() {}
	}
	if reseats {
		d.setRoster(t)
	}
	ctx, cancel := context.WithCancel(d.ctx)
	done := make(chan struct{})
	go func() {
		defer close(done)
		for wake.After(ctx, rosterInterval) {
			peer := d.rumour.take(t.Version)
			if peer == 0 || !d.believes(peer) {
				continue
			}
			if next, err := d.fetch(ctx, peer, t); err == nil && next.History == t.History && d.believes(peer) {
				t = next
				d.setRoster(t)
			}
		}
	}()
	return func() { cancel(); <-done }
}
