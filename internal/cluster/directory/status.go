package directory

import (
	"fmt"
	"slices"
	"strings"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/cluster/membership"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
	"github.com/keelhaul/keelhaul/internal/cluster/recovery"
)

// maxListed bounds the lists in a status or an error.
const maxListed = 100

// Status is the cluster as this node sees it, from whichever side of a cut.
func (d *Directory) Status() api.Cluster {
	t, view := d.Table(), d.members.View()
	status := api.Cluster{Standing: d.standing(t)}
	for _, m := range view.Members() {
		if m.SetAside {
			status.SetAside = append(status.SetAside, m.Name)
		}
	}
	if t == nil {
		for _, m := range view.Members() {
			status.Nodes = append(status.Nodes, nodeStatus(describedBy(placement.Member{}, m), api.NodeAlive))
		}
		if known := d.knownCluster(); known != 0 {
			status.Awaited = known.String()
		}
		return status
	}
	status.Initialized, status.Version, status.DisksNeverRestored = true, t.ClusterVersion, t.DisksNeverRestored
	status.History, status.MetHistories = t.History.String(), d.greeter.met()
	status.Backup, _, _ = strings.Cut(t.Backup, api.AttemptMark)
	status.Attempt, status.Restoring, status.Sweeping = t.Backup, t.Restoring, !t.Swept()
	status.CallsHeld, status.BreaksMs, status.Lineage = t.Hold(), t.Breaks(), t.Lineage().String()
	status.CallsUnsettled, status.EarlierLosses = t.Unsettled(), t.HasEarlierLosses()
	status.AllBreaksDated, status.HeldServices = t.AllBreaksDated(), t.ServiceHolds.InForce()
	status.RetentionMs = t.StatedRetention().Milliseconds()
	if t.Unconfirmed {
		status.Unconfirmed = t.Kept()
	}
	status.Successor = t.Archive.Successor
	if t.StandsBy() { // it has nothing to hold or to sweep yet
		status.StandbyOf, status.CallsHeld, status.Sweeping = t.Standby.Place, "", false
	}
	status.GivenUp = givenUp(t)
	status.Nodes, status.Namesakes, status.Removed = nodeStatuses(t, view), namesakes(t, view), stillRunning(t, view)
	status.Shards = countShards(t, view, status.InMajority, func(n ident.Node) bool { return nearlyFull(view, n) })
	// As for the directory's group: zero would say that the next node may go down. A majority of two is both.
	if status.ThinRoster = thinRoster(t, view); status.ThinRoster || len(t.Members) == 2 {
		status.Shards.UnderReplicated = max(status.Shards.UnderReplicated, 1)
	}
	if slices.ContainsFunc(view.Members(), func(m membership.Member) bool { return m.Reliant }) { // its go-between must not be stopped
		status.Shards.UnderReplicated = max(status.Shards.UnderReplicated, 1)
	}
	if t.Replicas == 1 && len(t.Members) > 1 && status.Shards.UnderReplicated == 0 {
		status.OneReplica, status.Shards.UnderReplicated = true, 1
	}
	exposure := t.Exposure(view.Alive)
	status.IndispensableMachine, status.IndispensableZone = exposure.Machine(), exposure.Zone()

	// A node that is back with an empty disk has lost the old one, although that
	// stays on the roster for as long as a majority depends on it.
	wiped := wipedMembers(t, view)
	status.Emptied = names(t, wiped)
	kept := func(n ident.Node) bool { return t.Seated(n) && !slices.Contains(wiped, n) }
	status.DirectoryLost = !t.Directory.Quorate(kept)
	for i := range t.Shards {
		if s := &t.Shards[i]; !s.Quorate(kept) {
			status.Shards.Lost++
			if len(status.LostShards) < maxListed {
				status.LostShards = append(status.LostShards, s.ID)
			}
		}
	}
	return status
}

// AnyShardAvailable reports whether some shard has a majority of replicas that vote.
func (d *Directory) AnyShardAvailable() bool {
	t, view := d.Table(), d.members.View()
	return slices.ContainsFunc(t.Shards, func(s placement.Shard) bool { return available(t, view, &s) })
}

func available(t *placement.Table, view *membership.View, s *placement.Shard) bool {
	return s.Quorate(func(n ident.Node) bool { return t.Seated(n) && view.Votes(n, s.ID) })
}

// Standing is the part of [Directory.Status] that is about this node.
func (d *Directory) Standing() api.Standing { return d.standing(d.Table()) }

func (d *Directory) standing(t *placement.Table) api.Standing {
	standing := api.Standing{Node: d.Self.Name, InMajority: d.members.InMajority(), Waiting: d.Waiting()}
	if t != nil {
		standing.ID = t.Cluster.String()
	}
	return standing
}

// givenUp lists the members that were retired by the very version with which a recovery restarted the directory.
func givenUp(t *placement.Table) (disks []api.GivenUpDisk) {
	for _, m := range t.Retired {
		if m.Stamp != 0 && m.Stamp == placement.RestartOf(m.Stamp) {
			disks = append(disks, api.GivenUpDisk{Name: m.Name, ID: m.ID.String()})
		}
	}
	return disks
}

// wipedMembers lists the dead members whose names now belong to nodes that have not enrolled.
func wipedMembers(t *placement.Table, view *membership.View) (wiped []ident.Node) {
	for _, m := range view.Members() {
		if m.Enrolled() {
			continue
		}
		if old := t.Named(m.Name); old != nil && !view.Alive(old.ID) {
			wiped = append(wiped, old.ID)
		}
	}
	return wiped
}

// namesakes lists the nodes that are refused because a member of their name runs at another address.
func namesakes(t *placement.Table, view *membership.View) (found []string) {
	for _, m := range view.Members() {
		if t.Member(m.ID) != nil {
			continue
		}
		if holder := t.Named(m.Name); holder != nil && holder.Addr != m.Addr && view.Alive(holder.ID) {
			found = append(found, m.Name+" at "+m.Addr)
		}
	}
	return found
}

// stillRunning lists the removed nodes that are alive. One whose name another disk has taken is not among them: it starts afresh by itself.
func stillRunning(t *placement.Table, view *membership.View) (found []string) {
	for _, m := range t.Retired {
		if view.Alive(m.ID) && t.Named(m.Name) == nil {
			found = append(found, m.Name)
		}
	}
	return found
}

func nodeStatus(m placement.Member, state string) api.Node {
	return api.Node{Name: m.Name, State: state, ID: m.ID.String(), Address: m.Addr, URL: m.URL, Machine: m.Machine, Zone: m.Zone}
}

func nodeStatuses(t *placement.Table, view *membership.View) (nodes []api.Node) {
	replicas, hosts, shed, standsIn := map[ident.Node]int{}, map[ident.Node]int{}, map[ident.Node]int{}, map[ident.Node]int{}
	for i := range t.Shards {
		s := &t.Shards[i]
		host := placement.Host(s, view.Willing)
		hosts[host]++
		if host == s.StandIn && host != s.Replicas[0] {
			shed[s.Replicas[0]]++
			standsIn[host]++
		}
		for _, n := range s.Replicas {
			replicas[n]++
		}
	}
	for _, m := range t.Members {
		node := nodeStatus(m, api.NodeAlive)
		if seen, alive := view.Member(m.ID); alive {
			node.Speaks, node.Behind, node.Stalled = seen.Version, seen.Behind, int(seen.Stalled)
			node.NearlyFull = nearlyFull(view, m.ID)
		}
		if !view.Alive(m.ID) {
			node.State = api.NodeDead
		} else if m.State == placement.Draining {
			node.State = api.NodeDraining
		}
		node.Hosts, node.Shed, node.StandsIn = hosts[m.ID], shed[m.ID], standsIn[m.ID]
		node.Replicas, node.Directory = replicas[m.ID], t.Directory.Involves(m.ID)
		nodes = append(nodes, node)
	}
	for _, m := range view.Members() {
		if t.Member(m.ID) == nil && t.Named(m.Name) == nil {
			nodes = append(nodes, nodeStatus(describedBy(placement.Member{}, m), api.NodeJoining))
		}
	}
	slices.SortStableFunc(nodes, func(a, b api.Node) int { return strings.Compare(a.Name, b.Name) })
	return nodes
}

// countShards also takes the replicas on weak nodes for lacking.
func countShards(t *placement.Table, view *membership.View, inMajority bool, weak func(ident.Node) bool) api.ShardCounts {
	// In a minority no node is willing, but their replicas are none the worse for it.
	sound := func(n ident.Node) bool { return t.Seated(n) && (view.Willing(n) || !inMajority && view.Alive(n)) }
	lacking := func(n ident.Node) bool { return !sound(n) || inMajority && view.Behind(n) || weak(n) }
	exposure := t.Exposure(view.Alive)
	short := func(s *placement.Shard, copies int) bool {
		return len(s.Replicas) < copies || slices.ContainsFunc(s.Replicas, lacking) || exposure.Misplaced(s)
	}
	counts := api.ShardCounts{Total: len(t.Shards)}
	copies := t.Copies(t.Shards[0].ID)
	for i := range t.Shards {
		s := &t.Shards[i]
		if !inMajority || !available(t, view, s) {
			counts.Unavailable++
		}
		if short(s, copies) {
			counts.UnderReplicated++
		}
		if s.Target != nil || s.SplitTo != 0 {
			counts.Moving++
		}
		if s.Recovering {
			counts.Recovering++
		}
	}
	for _, m := range view.Members() {
		counts.Stalled = min(counts.Stalled+int(m.Stalled), counts.Total)
	}
	// Zero tells an operator that the next node may go down, so it must wait for
	// the directory's own group too.
	if short(&t.Directory, t.Copies(ident.Directory)) {
		counts.UnderReplicated = max(counts.UnderReplicated, 1)
	}
	return counts
}

// enrolled returns the table, or an [*api.Error] that says why there is none.
func (d *Directory) enrolled() (*placement.Table, error) {
	if t := d.Table(); t != nil {
		return t, nil
	}
	return nil, api.Errorf(api.CodeUnavailable, "%s", d.Waiting())
}

// Placement says where an actor lives.
func (d *Directory) Placement(a ident.Actor) (api.Placement, error) {
	t, err := d.enrolled()
	if err != nil {
		return api.Placement{}, err
	}
	return placementOf(t, t.Locate(a.Slice()), d.members.View()), nil
}

// Recoveries is the [recovery.Count] of an actor's shard, as far as this node has heard.
func (d *Directory) Recoveries(a ident.Actor) uint32 {
	t, err := d.enrolled()
	if err != nil {
		return 0
	}
	return recovery.Count(t.Locate(a.Slice()).Epoch, t.Descent.TokenFloor)
}

func placementOf(t *placement.Table, s *placement.Shard, view *membership.View) api.Placement {
	p := api.Placement{Shard: s.ID, Replicas: names(t, s.Preference())}
	host := placement.Host(s, view.Willing)
	if host == 0 {
		host = placement.Host(s, view.Alive) // as just after init: it is about to be willing
	}
	if host != 0 {
		p.Host = t.Member(host).Name
	}
	return p
}

// Routes says where every shard lives.
func (d *Directory) Routes() (api.Routes, error) {
	t, err := d.enrolled()
	if err != nil {
		return api.Routes{}, err
	}
	view, inMajority := d.members.View(), d.members.InMajority()
	routes := api.Routes{URLs: make(map[string]string, len(t.Members))}
	for _, m := range t.Members {
		routes.URLs[m.Name] = m.URL
	}
	for i := range t.Shards {
		s := &t.Shards[i]
		p := placementOf(t, s, view)
		// A node that is back gets its shards only when it has caught up, and has no time to pass requests on.
		if host := placement.Host(s, func(n ident.Node) bool { return view.Willing(n) && !view.Behind(n) }); host != 0 {
			p.Host = t.Member(host).Name
		}
		routes.Shards = append(routes.Shards, api.Route{
			Placement: p, Start: s.Range.Start, End: s.Range.End,
			Stranded: inMajority && !s.Quorate(view.Willing),
		})
	}
	return routes, nil
}

func names(t *placement.Table, nodes []ident.Node) []string {
	return mapped(nodes, func(n ident.Node) string { return t.Member(n).Name })
}

func nameList(t *placement.Table, nodes []ident.Node) string {
	if len(nodes) > maxListed {
		return fmt.Sprintf("%s and %d more", nameList(t, nodes[:maxListed]), len(nodes)-maxListed)
	}
	return strings.Join(names(t, nodes), ", ")
}

// collector works the gauges out when they are scraped.
type collector struct{ d *Directory }

var (
	versionDesc = prometheus.NewDesc("keelhaul_cluster_table_version", "The version of this node's copy of the table.", nil, nil)
	shardsDesc  = prometheus.NewDesc("keelhaul_cluster_shards", "The cluster's shards.", nil, nil)
	troubleDesc = prometheus.NewDesc("keelhaul_cluster_shard_conditions", "Shards in each condition, as this node sees them. The conditions overlap.", []string{"condition"}, nil)
	nodesDesc   = prometheus.NewDesc("keelhaul_cluster_nodes", "Nodes in each state, as this node sees them.", []string{"state"}, nil)
)

func (collector) Describe(out chan<- *prometheus.Desc) {
	out <- versionDesc
	out <- shardsDesc
	out <- troubleDesc
	out <- nodesDesc
}

func (c collector) Collect(out chan<- prometheus.Metric) {
	status := c.d.Status()
	if !status.Initialized {
		return // zeros would tell the alerts that all is well
	}
	out <- prometheus.MustNewConstMetric(versionDesc, prometheus.GaugeValue, float64(versionOf(c.d.Table())))
	shards := status.Shards
	if status.OneReplica { // none is missing, and the alert would never end
		shards.UnderReplicated = 0
	}
	out <- prometheus.MustNewConstMetric(shardsDesc, prometheus.GaugeValue, float64(shards.Total))
	for condition, n := range map[string]int{
		"unavailable": shards.Unavailable, "under_replicated": shards.UnderReplicated,
		"moving": shards.Moving, "lost": shards.Lost, "stalled": shards.Stalled,
	} {
		out <- prometheus.MustNewConstMetric(troubleDesc, prometheus.GaugeValue, float64(n), condition)
	}
	nodes := map[string]int{api.NodeAlive: 0, api.NodeDead: 0, api.NodeJoining: 0, api.NodeDraining: 0}
	for _, n := range status.Nodes {
		nodes[n.State]++
	}
	for state, n := range nodes {
		out <- prometheus.MustNewConstMetric(nodesDesc, prometheus.GaugeValue, float64(n), state)
	}
}
