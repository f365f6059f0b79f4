package vitals

import "github.com/keelhaul/keelhaul/internal/base/api"

// unsure names the nodes that cannot tell their disks from old copies.
func (d *diagnosis) unsure() []string {
	return d.reporting(func(r *api.Report) bool { return r.AwaitsVouch != "" })
}

// reboots comes before the findings about shards, since it is their cause and has the remedy.
func (d *diagnosis) reboots() {
	waiting := d.unsure()
	if len(waiting) == 0 {
		return
	}
	severity := api.Warning
	if d.Cluster.Shards.Unavailable > 0 {
		severity = api.Critical
	}
	d.add("awaits_vouch", severity, waiting,
		"Waiting to learn whether the disk is an old copy: "+list(waiting)+". The first says: "+d.Reports[waiting[0]].AwaitsVouch+".",
		"Start the nodes that are down. If they cannot start, and no data folder was put back from a copy or a snapshot, run `keelhaul vouch --all`.")
}

// removalAdvice ends the advice about dead members. A removal is refused while some shard has no majority, so it is not advised then.
func (d *diagnosis) removalAdvice() string {
	if len(d.unsure()) > 0 || d.Cluster.Shards.Unavailable > 0 {
		return ""
	}
	return " If one is gone for good, `keelhaul node remove NAME`."
}
