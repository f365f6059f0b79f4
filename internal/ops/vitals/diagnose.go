package vitals

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
)

// Thresholds. Those for disks are also in deploy/monitoring/alerts.yaml.
const (
	minDiskFree  = 0.1  // of its size
	maxSyncMs    = 100  // at the median
	maxShed      = 0.05 // of all sends
	maxClockSkew = time.Second
)

// Diagnose says what is wrong with a cluster and what to do, the worst first.
func Diagnose(v *api.Vitals) []api.Finding {
	d := &diagnosis{Vitals: v, found: []api.Finding{}}
	d.setAside()
	switch c := v.Cluster; {
	case len(c.MetHistories) > 0: // whatever else it sees follows from that
		d.add("two_histories", api.Critical, nil, fmt.Sprintf("Node %s has met another history of the cluster, and does not serve.", c.Node), "It says: "+c.Waiting+".")
	case slices.Contains(c.Removed, c.Node): // likewise
		d.add("removed", api.Critical, []string{c.Node}, fmt.Sprintf("Node %s was removed from the cluster, and does not serve.", c.Node), "It says: "+c.Waiting+".")
	case c.Initialized:
		d.reboots()
		d.shards()
		d.found = append(d.found, RepairWaits(v)...)
		d.nodes()
		d.unreadable()
		d.work()
		d.sweep()
		d.unconfirmed()
		d.setup()
		d.expiries()
		d.found = closedFindings(v, append(d.found, archiveFindings(v.Reports)...))
	case c.Awaited != "":
		d.add("not_admitted", api.Critical, nil, fmt.Sprintf("Node %s is waiting for cluster %s to admit it.", c.Node, c.Awaited),
			"That takes seconds if most of the cluster's nodes are running with their disks. Start those that are down.")
	default:
		d.add("not_founded", api.Critical, nil, fmt.Sprintf("Node %s belongs to no cluster yet, and sees %s.", c.Node, count(len(c.Nodes), "node")),
			"For a new cluster, run `keelhaul init --nodes N` once. To enter an existing one, check this node's --join and --keys.")
	}
	order := []api.Severity{api.Critical, api.Warning, api.Note}
	slices.SortStableFunc(d.found, func(a, b api.Finding) int { return slices.Index(order, a.Severity) - slices.Index(order, b.Severity) })
	return d.found
}

type diagnosis struct {
	*api.Vitals
	found []api.Finding
}

func (d *diagnosis) add(check string, severity api.Severity, nodes []string, problem, advice string) {
	d.found = append(d.found, api.Finding{Check: check, Severity: severity, Problem: problem, Advice: advice, Nodes: nodes})
}

// about adds a finding if there are nodes that it applies to. They go in problem's %s.
func (d *diagnosis) about(check string, severity api.Severity, nodes []string, problem, advice string) {
	if len(nodes) > 0 {
		d.add(check, severity, nodes, fmt.Sprintf(problem, list(nodes)), advice)
	}
}

func (d *diagnosis) members(match func(api.Node) bool) (names []string) {
	for _, n := range d.Cluster.Nodes {
		if match(n) {
			names = append(names, n.Name)
		}
	}
	return names
}

func (d *diagnosis) reporting(match func(*api.Report) bool) []string {
	return d.members(func(n api.Node) bool { return d.Reports[n.Name] != nil && match(d.Reports[n.Name]) })
}

func (d *diagnosis) silent() []string {
	return d.members(func(n api.Node) bool {
		return n.State != api.NodeDead && n.State != api.NodeJoining && d.Reports[n.Name] == nil
	})
}

func (d *diagnosis) setAside() {
	c := d.Cluster
	if !c.Initialized || c.Shards.Lost > 0 || c.DirectoryLost {
		d.about("set_aside", api.Critical, c.SetAside, "The disk was found corrupt or out of date, and set aside, on %s.",
			"Its data is still there, so empty no folder. Unless the cluster can rebuild it, stop each node and run `keelhaul disk take-back --data DIR`; "+
				"if that refuses, start them all and run `keelhaul recover`.")
		return
	}
	d.about("namesake", api.Warning, c.Namesakes, "A second node has a member's name, and waits for its seat: %s.",
		"If it is a machine that was replaced, stop it and keep it from starting. It may take the seat when the member is down.")
	d.about("set_aside_kept", api.Note, d.reporting(func(r *api.Report) bool { return r.SetAsideKept > 0 }),
		"A disk that was set aside may hold what no other does, on %s.",
		"It is let go once every shard is whole. If it cannot be read, is from before cluster version 11, or `keelhaul recover` has run since, it stays until you delete it; see `keelhaul disk inspect`.")
	d.about("set_aside_superseded", api.Note, d.reporting(func(r *api.Report) bool { return r.SetAsideSuperseded > 0 }),
		"A disk that was set aside is no longer needed, on %s.", "`keelhaul disk inspect` says why it was condemned, and which folder you may delete.")
}

func (d *diagnosis) shards() {
	c := d.Cluster
	if c.Shards.Lost > 0 || c.DirectoryLost {
		what := count(c.Shards.Lost, "shard")
		if c.DirectoryLost {
			what = "the directory and " + what
		}
		d.add("lost", api.Critical, nil, fmt.Sprintf("Most of the disks of %s are gone.", what),
			"Put the old disks back if they exist. If not, `keelhaul recover` restarts from what is left, and says first what that may lose.")
	}
	if c.Shards.Recovering > 0 {
		d.add("recovering", api.Critical, nil, fmt.Sprintf("A forced recovery has yet to restart %d of %d shards.", c.Shards.Recovering, c.Shards.Total),
			"To copy them from a disk that was set aside takes time. If the log of their keeper says \"could not recover a group\", "+
				"mend what it names, or run `keelhaul recover` again: a second plan goes without what is gone, and says first what that loses.")
	}
	hostless, silent := 0, d.silent()
	for _, s := range d.Shards {
		// A node that does not answer this one may be hosting for all the others.
		if s.Host == "" && !slices.ContainsFunc(s.Replicas, func(name string) bool { return slices.Contains(silent, name) }) {
			hostless++
		}
	}
	switch {
	case !c.InMajority:
		d.add("minority", api.Critical, nil, fmt.Sprintf("Node %s is not in touch with a majority of the cluster, and refuses work.", c.Node),
			"Ask a node that it takes for dead. If that one is well, mend the network between them; otherwise start the nodes that are down. If none is dead, `keelhaul status` says why it refuses.")
	case c.Shards.Unavailable > 0:
		d.add("unavailable", api.Critical, nil, fmt.Sprintf("Most replicas are out of reach, or wait, for %d of %d shards, whose actors wait.", c.Shards.Unavailable, c.Shards.Total),
			"Start the nodes that are down, or mend the network. A node that waits says why. Nothing is lost while their disks are whole.")
	case hostless > c.Shards.Recovering:
		d.add("hostless", api.Critical, nil, fmt.Sprintf("No node reports hosting %d of %d shards.", hostless, c.Shards.Total),
			"A failover takes seconds, so look again. If it lasts, check that the replicas reach each other on the port after --listen.")
	case c.Shards.UnderReplicated == 1 && len(c.Nodes) == 2:
		d.add("under_replicated", api.Warning, nil, "The cluster has two nodes, and would stop without either.", "Add a third node before you stop one.")
	case c.OneReplica:
		d.add("under_replicated", api.Warning, nil, "The cluster keeps one replica of each shard, so a node's actors stop with it.", "Drain a node before you stop it, or restore a backup with --replicas 3.")
	case c.Shards.UnderReplicated > 0:
		d.add("under_replicated", api.Warning, nil, fmt.Sprintf("A replica is missing for %d of %d shards.", c.Shards.UnderReplicated, c.Shards.Total),
			"Stop no other node now. A replica that is behind, or shares a machine or zone with another, counts too; both mend by themselves, unless a disk lacks room. So does one on a disk that is nearly full. Replicas are rebuilt after --repair-after, if there is a node to take them.")
	}
	if c.InMajority && c.ThinRoster {
		d.add("thin_roster", api.Warning, nil, "So many members are dead that the cluster would stop without one more, whatever replicas it keeps.",
			"Stop no other node now. Start those that are down."+d.removalAdvice())
	} else if !c.InMajority {
		d.about("emptied", api.Critical, c.Emptied, "Back with an empty disk, which does not count toward a majority: %s.",
			"Put the old disk back, or start the nodes that are down. If none of those disks is left, only `keelhaul recover` can restart the cluster.")
	}
	d.stalls()
	d.about("diverged", api.Critical, d.reporting(func(r *api.Report) bool { return r.Divergences > 0 }),
		"Replicas that should be equal were found to differ, by %s.", "Keep the data folders and the logs, which name the shard and the other node. Suspect hardware first, then report a bug.")
}

func (d *diagnosis) stalls() {
	var shards []ident.Shard
	for _, r := range d.Reports {
		shards = append(shards, r.Stalled...)
	}
	slices.Sort(shards)
	var names []string
	for _, id := range slices.Compact(shards) {
		names = append(names, (&placement.Shard{ID: id}).String())
	}
	d.about("stalled", api.Critical, d.reporting(func(r *api.Report) bool { return len(r.Stalled) > 0 }),
		"Work has waited for 15 s, and nothing has committed, in "+list(names)+", on %s.",
		"Mend any other finding first. Then check that large packets pass between the replicas, and restart that node. If the stall comes back, keep the logs and report a bug.")
}

func (d *diagnosis) nodes() {
	in := func(state string) []string { return d.members(func(n api.Node) bool { return n.State == state }) }
	d.about("dead", api.Warning, in(api.NodeDead),
		"Down or cut off: %s.", "Start each with its usual command line, or mend the network."+d.removalAdvice())
	d.about("silent", api.Warning, d.silent(),
		"Alive by gossip, but not answering: %s.", "If it has not just failed, look for a starved or paused process, or a firewall on the TCP port after --listen.")
	if cut := d.reporting(func(r *api.Report) bool { return len(r.Undialled) > 0 }); len(cut) > 0 {
		d.add("cut_link", api.Warning, cut, fmt.Sprintf("Connections go round a bad link on %s. %s cannot dial %s.", list(cut), cut[0], list(d.Reports[cut[0]].Undialled)),
			"Mend the network, and open the port of --listen, for UDP too, and the TCP port after it, both ways. While a third node joins two others, a shard counts as under-replicated, since that node may be the only one that can.")
	}
	if waiting := d.reporting(func(r *api.Report) bool { return r.Waiting != "" }); len(waiting) > 0 && d.Cluster.InMajority {
		d.about("not_ready", api.Warning, waiting, "Taking no sends: %s.", "The first says: "+d.Reports[waiting[0]].Waiting+".")
	}
	if short := d.reporting(func(r *api.Report) bool { return r.DiskFree < r.DiskNeeded }); len(short) > 0 {
		r := d.Reports[short[0]]
		d.add("disk_reserve", api.Critical, short,
			fmt.Sprintf("The disk is down to its reserve on %s. %s has %d MiB free, and needs %d.", list(short), short[0], r.DiskFree>>20, r.DiskNeeded>>20),
			"Shards that cannot do without those disks hold back sends, mail and timers, the large ones first, and nothing is lost. "+
				"Make room, and all resumes by itself. A smaller --memory has a smaller reserve.")
	}
	d.about("disk_low", api.Warning, d.reporting(func(r *api.Report) bool { return float64(r.DiskFree) < minDiskFree*float64(r.DiskSize) }),
		"Less than a tenth of the disk is free on %s.", "Turns are held back when most of a shard's disks are nearly full, and a node stops when its own is full. Make room, or add nodes.")
	d.about("disk_slow", api.Warning, d.reporting(func(r *api.Report) bool { return r.Load.SyncDuration.P50Ms > maxSyncMs }),
		"Most syncs take over 100 ms on %s.", "Every turn waits for a sync. Look for other users of the disk, or a cap on its operations; or `keelhaul node drain NAME`.")
	d.about("clock", api.Warning, d.reporting(func(r *api.Report) bool { return max(r.ClockMs, -r.ClockMs) > maxClockSkew.Milliseconds() }),
		"The clock is over a second from "+d.Cluster.Node+"'s on %s.", "Run NTP. No data is at risk, and timers go by the clocks of most machines.")
	d.about("removed", api.Warning, d.Cluster.Removed, "Running, although removed from the cluster: %s.",
		"Stop each. To add one again, start it with an empty data folder: on Kubernetes, delete its volume claim and its pod. After a forced recovery, first read what its /readyz says.")
	d.about("joining", api.Note, in(api.NodeJoining),
		"Not admitted yet: %s.", "That takes seconds. If it lasts, the node's /readyz says why.")
	d.about("draining", api.Note, in(api.NodeDraining),
		"Draining: %s.", "Once it has no replicas, `keelhaul node remove NAME`; or `keelhaul node resume NAME`.")
}

func (d *diagnosis) work() {
	parked := 0
	for _, r := range d.Reports {
		parked += int(r.Parked)
	}
	if parked > 0 {
		d.add("parked", api.Warning, nil, fmt.Sprintf("Parked, for failing repeatedly or for doubt after a loss: %s.", count(parked, "message")),
			"Later mail from the same sender waits. `keelhaul parked` gives each reason. If a handler fails, mend it and deploy, or skip the message. After a forced recovery, see `keelhaul mail` too.")
	}
	d.crashes()
	d.mailBacklogs()
	d.about("timers_late", api.Warning, d.reporting(func(r *api.Report) bool { return r.TimersLateS >= 15 }),
		"Timers run over 15 s late on %s.", "More are due than can be run, or the cluster was down. None is lost. Spread their times, make their handlers faster, or add nodes.")
	d.found = append(d.found, MailHolds(d.Vitals)...)
	d.about("mail_stuck", api.Warning, d.reporting(func(r *api.Report) bool { return r.StuckRoutes > 0 }),
		"Mail between actors keeps failing to leave %s.", "Its receiver is unavailable, overloaded or has a message parked. It is kept, and goes when that ends.")
	if overloaded := d.reporting(func(r *api.Report) bool { return r.Overload != nil }); len(overloaded) > 0 {
		d.add("overloaded", api.Warning, overloaded, fmt.Sprintf("Overloaded: %s. %s is %v.", list(overloaded), overloaded[0], d.Reports[overloaded[0]].Overload),
			"Callers are slowed or get 429, and nothing is lost. If one actor takes most turns, spread its work over more keys. Otherwise add nodes, or what these are short of.")
	} else if load := d.Load; load.Shed > maxShed*load.Sends {
		problem := fmt.Sprintf("%.0f%% of sends get 429, though no node is overloaded as a whole.", 100*load.Shed/max(load.Sends, load.Shed))
		if len(load.Hot) > 0 {
			problem += fmt.Sprintf(" The busiest actor is %q, on %s.", load.Hot[0].Actor, load.Hot[0].Node)
		}
		d.add("shedding", api.Warning, nil, problem,
			"Mend any other finding first. Otherwise an actor is sent more than it can take in time: spread its work over more keys, or make its handler faster.")
	}
	d.about("handlers", api.Warning, d.reporting(func(r *api.Report) bool { return r.Load.Failures > 0 }),
		"Handlers panic, overrun or fail on %s.",
		failingMost(d.Handlers)+`Search that node's log for "a handler failed".`)
	d.found = append(d.found, refusals(d.Vitals)...)
	d.calls()
}

// mailBacklogs adds a finding for each kind of mail that has been behind for longer than mail may take.
func (d *diagnosis) mailBacklogs() {
	const promisedMs = 15_000
	var kinds []api.MailBacklog
	nodes := map[api.MailBacklog][]string{}
	for _, name := range d.reporting(func(r *api.Report) bool { return len(r.MailBacklogs) > 0 }) {
		for _, b := range d.Reports[name].MailBacklogs {
			if b.ForMs < promisedMs {
				continue
			}
			if b.ForMs = 0; nodes[b] == nil {
				kinds = append(kinds, b)
			}
			nodes[b] = append(nodes[b], name)
		}
	}
	for _, b := range kinds {
		advice := "More is sent than its receivers take. It waits on the disk, and delays no other kind of mail."
		if b.Chained {
			advice += " Handlers of mail or timers send it. If it multiplies without end it will fill the disk: deploy a handler that stops sending it."
		}
		what := fmt.Sprintf("The message %q", b.Message)
		if b.Message == "" {
			what = "Answers"
		}
		d.add("mail_backlog", api.Warning, nodes[b], fmt.Sprintf("%s to actors of type %q: a backlog for over 15 s on %s.", what, b.Type, list(nodes[b])), advice)
	}
}

// crashes adds a finding for each piece of code that crashes, however many nodes have seen it.
func (d *diagnosis) crashes() {
	nodes, example := map[string][]string{}, map[string]api.Crash{}
	for _, name := range d.reporting(func(*api.Report) bool { return true }) {
		for _, c := range d.Reports[name].Crashes {
			nodes[c.Code], example[c.Code] = append(nodes[c.Code], name), c
		}
	}
	for _, code := range slices.Sorted(maps.Keys(nodes)) {
		d.add("crash", api.Warning, nodes[code], fmt.Sprintf("On %s, %s failed for %q: %s.", list(nodes[code]), code, example[code].Actor, example[code].Reason),
			"That code now runs in a child process, which is slower. `keelhaul parked show` has the crash of a parked message. Mend the code and deploy.")
	}
}

func (d *diagnosis) unconfirmed() {
	if kept := d.Cluster.Unconfirmed; kept != nil {
		d.add("settings_unconfirmed", api.Warning, nil,
			fmt.Sprintf("A recovery may have lost the latest settings, so no history expires. Now %v.", kept),
			"Give each order again that is missing, before you release the calls. Then run `keelhaul set confirm`.")
	}
}

func (d *diagnosis) setup() {
	self := d.Reports[d.Cluster.Node]
	if self == nil {
		return
	}
	d.about("keys", api.Warning, d.reporting(func(r *api.Report) bool { return r.Keys != self.Keys }),
		"The keys or tokens differ from "+d.Cluster.Node+"'s on %s.", "Copy the newest cluster.key and tokens.json to every node. Until then a revoked token may still work.")
	d.about("versions", api.Note, d.reporting(func(r *api.Report) bool { return r.Version != self.Version || r.Build != self.Build }),
		"Another build than "+d.Cluster.Node+"'s runs on %s.", "Finish the upgrade, one node at a time.")
	machines := map[string]int{}
	for _, n := range d.Cluster.Nodes {
		machines[n.Machine]++
	}
	if names := slices.Sorted(maps.Keys(machines)); len(names) == 1 || len(names) == 2 {
		larger := slices.MaxFunc(names, func(a, b string) int { return machines[a] - machines[b] })
		d.add("machines", api.Note, nil, fmt.Sprintf("The cluster runs on %s alone, and may not survive a machine's loss. It would stop without %s.", list(names), larger),
			"For production, use three machines or more.")
	}
	if len(machines) >= 3 && !slices.ContainsFunc(d.Cluster.Nodes, func(n api.Node) bool { return n.Zone != "" }) {
		d.add("no_zones", api.Note, nil, "No node has a zone, so most replicas of a shard may be in one.",
			"If the machines are in several zones, racks or rooms, give each node its --zone, and restart them one at a time.")
	}
	for _, heavy := range [][2]string{{"machine", d.Cluster.IndispensableMachine}, {"zone", d.Cluster.IndispensableZone}} {
		if kind, name := heavy[0], heavy[1]; name != "" {
			d.add("lopsided", api.Warning, nil, fmt.Sprintf("So many of the nodes are in %s %s that its loss would stop the cluster.", kind, name),
				"Add nodes elsewhere, or drain and remove some of its own, until each has fewer than half. That takes three of them.")
		}
	}
	if self.Keys == "" {
		d.add("insecure", api.Note, nil, "Traffic is neither encrypted nor authenticated.", "For production, run `keelhaul keys new DIR` and give every node --keys DIR.")
	}
}

func count(n int, noun string) string {
	if n == 1 {
		return "1 " + noun
	}
	return fmt.Sprintf("%d %ss", n, noun)
}

// list keeps a finding to a line or two, although it may be about hundreds of nodes.
func list(names []string) string {
	const shown = 5
	if len(names) > shown {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:shown], ", "), len(names)-shown)
	}
	return strings.Join(names, ", ")
}
