package host

import (
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/journal"
)

// During an upgrade a shard may have a host that is too old for some of its
// actors: their state is of a later version, or their state, mail and timers have
// names or fields that it lacks. It consumes none of that, and serves the shard's other actors.
//
// Clients are told to retry. Mail and timers fail, and in time are parked, which
// makes an upgrade that has stopped halfway visible. The upgrade cannot end without
// the shard getting another host, and every new host retries what is parked.

func (h *Host) errOutdated(a ident.Actor, why error) error {
	err := api.Errorf(api.CodeUnavailable, "%s is hosted by %s, whose program seems too old for it: %v", a, h.Name, why)
	err.ActorOnly = true
	return err
}

func (h *Host) holdsMarks() bool { return h.ClusterVersion() < journal.MarksVersion }

func (h *Host) stampsValues() bool { return h.ClusterVersion() >= journal.ShapesVersion }

// checkVersion holds back a turn whose entry some replica might not understand.
func (h *Host) checkVersion(out *app.Output) error {
	need := journal.VersionFor(out)
	if need == journal.FirstVersion || need <= h.ClusterVersion() {
		return nil
	}
	return api.Errorf(api.CodeUnavailable,
		"the turn needs cluster version %d, and the cluster is at %d; it rises once every member runs a program that speaks it, with no lower --cluster-version",
		need, h.ClusterVersion())
}
