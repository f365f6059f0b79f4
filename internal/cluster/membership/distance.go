package membership

import (
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// RoundTrip is how long it takes this node to hear from a majority, judged by those that have
// lately answered its beats. One slow peer among quick ones does not raise it. It takes no lock.
func (m *Membership) RoundTrip() time.Duration { return time.Duration(m.distances.majority.Load()) }

// distances are the latest round trips to the peers. Membership's lock guards the map.
type distances struct {
	latest   map[ident.Node]trip
	majority atomic.Int64
}

type trip struct{ asked, answered instant }

func (d *distances) note(peer ident.Node, asked, now instant) {
	if d.latest == nil {
		d.latest = map[ident.Node]trip{}
	}
	d.latest[peer] = trip{asked, now}
}

// review runs at each beat.
func (d *distances) review(now instant) {
	maps.DeleteFunc(d.latest, func(_ ident.Node, t trip) bool { return now.since(t.answered) > leaseTerm/2 })
	trips := []time.Duration{0} // to itself
	for _, t := range d.latest {
		trips = append(trips, t.answered.since(t.asked))
	}
	slices.Sort(trips)
	d.majority.Store(int64(trips[len(trips)/2]))
}
