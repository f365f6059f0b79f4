package vitals

import (
	"fmt"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// calls goes by what the journals have, and not by rates: a call that fails every ten seconds is failing all the time.
func (d *diagnosis) calls() {
	if hold := d.Cluster.CallsHeld; hold != "" {
		d.add("calls_held", api.Warning, nil, "Calls to services are held, since a restore or a recovery may have lost turns that made some.",
			"Have the lost messages sent again, compare `keelhaul calls list` with each service's books, answer or skip the repeats, "+
				"and run `keelhaul calls release --hold "+hold+" --keys FILE`, with the keys that the services have had since.")
	}
	if d.Cluster.CallsUnsettled != "" {
		d.add("calls_unsettled", api.Warning, nil, "Unnamed calls that mail and timers make for earlier work are parked, "+
			"since nobody has said that the calls which a restore or a recovery lost are accounted for.",
			"Once they are, and the cluster has version 13, run `keelhaul calls settle`. "+
				"Then see `keelhaul calls retry --help` for those that are parked: their deadlines run on.")
	}
	for _, h := range d.Cluster.HeldServices {
		since := (time.Duration(max(d.TimeMs-h.SinceMs, 0)) * time.Millisecond).Round(time.Second)
		d.add("service_held", api.Warning, nil, fmt.Sprintf("An operator has held the calls to %s for %v.", h.Service, since),
			"End the wrong ones with `keelhaul calls skip`, and run `keelhaul calls release --service "+h.Service+"`.")
	}
	var failing *api.FailingCalls
	nodes := d.reporting(func(r *api.Report) bool { return r.FailingCalls != nil })
	for _, name := range nodes {
		failing = failing.Plus(d.Reports[name].FailingCalls)
	}
	if failing == nil {
		return
	}
	how, c := count(failing.Count, "call"), failing.Oldest
	if failing.More {
		how = "at least " + how
	}
	since := time.Duration(max(d.TimeMs-c.FailingSinceMs, 0)) * time.Millisecond
	d.add("calls", api.Warning, nodes, fmt.Sprintf("Failing: %s. That of %q to %s has failed for %v, last with %q.", how, c.Actor, c.Service, since.Round(time.Second), c.LastError),
		"They are tried again under the same keys, unless they are parked for doubt. See `keelhaul calls list --failing`; mend the service, or end one with `keelhaul calls answer` or `skip`.")
}
