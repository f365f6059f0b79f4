package host

import (
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// During an upgrade a shard may have a host that is too old for some of its
// actors: their state is of a later version, or their state, mail and timers have
// names or fields that it lacks. It consumes none of that, and serves the shard's other actors.
//
// Clients are told to retry. Mail and timers fail, and in time are parked, which
// makes an upgrade that has stopped halfway visible. The upgrade cannot end without
// the shard getting another host, and every new host retries what is parked.

func (c *commons) errOutdated(a ident.Actor, why error) error {
	err := api.Errorf(api.CodeUnavailable, "%s is hosted by %s, whose program seems too old for it, or has changed its types: %v", a, c.Name, why)
	err.ActorOnly = true
	return err
}
