package host

import (
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/limits"
)

// outdatedFor is how long after its last request an actor counts as waiting. Clients retry far more often.
const outdatedFor = 5 * time.Minute

// outdated has, for each type, the last actor whose client was turned away because the program cannot read it.
type outdated struct {
	byType sync.Map // of outdatedActor
}

type outdatedActor struct {
	ident.Actor
	why string
	at  time.Time
}

// errUnreadable is [commons.errOutdated] for what an actor has stored.
func (c *commons) errUnreadable(a ident.Actor, why error) error {
	c.outdated.byType.Store(a.Type, outdatedActor{a, limits.Cut(why.Error(), 1<<10), time.Now()})
	return c.errOutdated(a, why)
}

// Outdated lists an actor of each type that is hosted here, and has lately been found unreadable.
func (h *Host) Outdated() (found []api.Unreadable) {
	for _, last := range h.outdated.byType.Range {
		if a := last.(outdatedActor); time.Since(a.at) < outdatedFor && h.Hosts(a.Slice()) {
			found = append(found, api.Unreadable{Place: a.Type, Count: 1, Actor: a.String(), Why: a.why})
		}
	}
	return found
}
