package stage

import (
	"fmt"
	"strings"
	"time"

	"github.com/keelhaul/keelhaul/test/audit/record"
)

// Plan is a cluster, and what is done to it.
type Plan struct {
	Name string
	// Alone is set if it uses every processor it can get, and so would starve another plan's nodes.
	Alone bool

	nodes, spares    int
	replicas, shards int // or 0 for the default
	together         int // how many nodes share a machine or a zone
	retention        time.Duration
	rest             float64 // seconds between faults, or 0 for the default
	repairs          bool    // within one long fault
	depot            bool    // in place of Parcelwise
	supervised       bool    // a node that a fatal message ends is started again
	anyProcessors    bool    // nodes have as many as Go chooses, in place of four
	flags            func(node int) []string
	play             func(*stage)
}

// Plans are all there are, the longest first.
var Plans = []Plan{
	{Name: "rested", nodes: 3, anyProcessors: true, play: rested},
	{Name: "dozing", nodes: 5, shards: 20, anyProcessors: true, play: dozing},
	{Name: "three", nodes: 3, play: under(
		"kill stop3 stop20 term restart kill-all empty-each old old-cold cut deaf mute stop-all term-all")},
	{Name: "three-zoned", nodes: 3, flags: zoned(1), play: under(
		"trap-empty trap-old link link-one-way shatter kill-all stop20 cut old empty stop3 term kill-all-empty kill-then-restart storm")},
	{Name: "five", nodes: 5, play: under(
		"kill stop3 stop20 term restart kill-all empty-each old old-cold cut-large deaf mute link kill-all-empty storm")},
	{Name: "six-zoned", nodes: 6, together: 2, flags: zoned(2), play: under(
		"kill stop3 stop20 term kill-all empty old cut deaf mute shatter term-all kill-two storm")},
	{Name: "five-machines", nodes: 5, together: 2, flags: func(i int) []string { return []string{"--machine", fmt.Sprint("m", i/2)} }, play: under(
		"kill cut stop20 empty old kill-all kill-then-restart storm")},
	{Name: "seven-repairing", nodes: 7, replicas: 5, repairs: true, flags: given("--repair-after 5s"), play: under(
		"kill kill-two stop20 cut empty old storm kill-all")},
	{Name: "three-restarting", nodes: 3, play: under(
		"kill-then-restart kill-then-term kill-then-reboot kill-all-empty reboot-all-empty trap-old-reboot")},
	{Name: "long-cut", nodes: 3, shards: 12, play: longCut},
	{Name: "long-cut-five", nodes: 5, shards: 20, flags: given("--repair-after 10m"), play: longCut},
	{Name: "pauses", nodes: 3, shards: 4, play: pauses},
	{Name: "workflows", nodes: 5, shards: 12, depot: true, play: workflows},
	{Name: "libraries", nodes: 3, play: libraries},
	{Name: "deltas", nodes: 3, shards: 12, depot: true, flags: given("--memory 512MiB"), play: deltas},
	{Name: "many-ids", nodes: 3, shards: 12, play: manyIDs},
	{Name: "upgrade", nodes: 3, shards: 12, depot: true, play: upgrade},
	{Name: "backup-s3", nodes: 4, spares: 1, shards: 12, depot: true, play: backupToS3},
	{Name: "backup", nodes: 4, spares: 1, shards: 12, rest: 1, play: backupToFolder},
	{Name: "recover", nodes: 5, shards: 20, depot: true, play: forcedRecovery},
	{Name: "disks", nodes: 4, repairs: true, flags: given("--repair-after 5s"), play: disks},
	{Name: "secure", nodes: 3, spares: 1, shards: 12, flags: given("--log-level debug"), rest: 1, play: secure},
	{Name: "rolling", nodes: 3, shards: 12, rest: 1, play: rolling},
	{Name: "resize", nodes: 3, spares: 4, shards: 12, rest: 1, play: resize},
	{Name: "retention", nodes: 3, shards: 12, retention: 14 * time.Second, rest: 1, play: shortRetention},
	{Name: "fatal", nodes: 3, shards: 12, depot: true, supervised: true, play: fatalHandlers},
	{Name: "fatal-five", nodes: 5, replicas: 5, shards: 12, depot: true, supervised: true, play: fatalHandlers},
	{Name: "large", nodes: 3, shards: 12, depot: true, flags: given("--memory 512MiB"), rest: 1, play: largeValues},
	{Name: "hostile-bytes", nodes: 3, shards: 12, depot: true, flags: given("--memory 256MiB"), play: hostileBytes},
	{Name: "bad-links", nodes: 3, play: under("loss lag")},
	{Name: "bad-links-five", nodes: 5, play: under("loss lag")},
	{Name: "two-zones", nodes: 5, together: 3, flags: zoned(3), play: twoZones},
	{Name: "slow-actors", nodes: 3, shards: 12, depot: true, flags: given("--crane-url http://" + craneAddress), play: slowActors},
	{Name: "watchers", nodes: 3, shards: 12, play: func(s *stage) { manyWatchers(s, 8192) }}, // on a machine with 6 GiB or more
	{Name: "watchers-2gib", nodes: 3, shards: 12, flags: given("--memory 2GiB"), play: func(s *stage) { manyWatchers(s, 4096) }},
	{Name: "single", nodes: 1, depot: true, play: single},
	{Name: "slow-host", Alone: true, nodes: 3, shards: 12, play: slowHost},
	{Name: "flood", Alone: true, nodes: 3, shards: 12, depot: true, flags: given("--memory 256MiB"), play: flooded(manySends)},
	{Name: "flood-large", Alone: true, nodes: 3, shards: 12, depot: true, flags: given("--memory 256MiB"), play: flooded(largeReplies)},
	{Name: "contract", Alone: true, nodes: 3, flags: given("--memory 256MiB"), play: contract},
}

func given(flags string) func(int) []string {
	return func(int) []string { return strings.Fields(flags) }
}

func zoned(nodesInAZone int) func(int) []string {
	return func(i int) []string {
		return []string{"--machine", fmt.Sprint("m", i), "--zone", fmt.Sprint("z", i/nodesInAZone)}
	}
}

// under plays Parcelwise's load under some faults.
func under(faults string) func(*stage) {
	return func(s *stage) {
		s.found()
		s.recordPlaces(shipments)
		s.startShipments()
		sleep(2)
		s.deal(strings.Fields(faults)...)
		s.recordPlaces(shipments)
		s.finish()
	}
}

func (s *stage) recordPlaces(actors []string) {
	for _, actor := range actors {
		p := s.placeOf(actor)
		s.record.Add(record.Event{Kind: record.Placement, Actor: actor, Names: p.Replicas, Answer: record.Answer{Shard: p.Shard}})
	}
}

// startEveryone starts Parcelwise's clients, with watchers and listers.
func (s *stage) startEveryone() {
	s.startShipments()
	s.startWatchers(nil)
	s.startListers()
	sleep(2)
}

// rolling restarts every node three times over, as an operator would.
func rolling(s *stage) {
	s.found()
	s.startEveryone()
	for range 3 {
		for _, n := range s.nodes() {
			s.replace(n)
		}
	}
	s.deal("kill", "stop20", "kill-all", "cut", "old", "empty")
	s.finish()
}

// resize grows from three nodes to seven, and then takes the first three out. It
// kills a node during the growth, one that is taking replicas in, and one that is draining.
func resize(s *stage) {
	all, last := s.machines, s.machines[6]
	s.found()
	s.startEveryone()
	s.exits("operate", 1, all[1], "node", "drain", all[0].name) // it would leave too few
	s.killDuring(all[1], 1.5, func() {
		each(all[3:], (*node).start)
		s.setNodes(all)
	})
	s.awaitWhole("growth")
	sleep(12)
	view := s.status(last).View
	s.expect("operate", "shards have split until there are four for each node", true, view != nil && view.Shards.Total >= 4*len(all), record.Text(view))
	for i, n := range all[:3] {
		drain := func() { s.operate(last, "node", "drain", n.name) }
		if i < 2 {
			s.killDuring([]*node{all[4], n}[i], 0.4, drain)
		} else {
			drain()
			s.operate(last, "node", "resume", n.name)
			s.awaitWhole("resume")
			drain()
		}
		s.awaitWhole("drain", n)
		n.shunned.Store(true)
		s.operate(last, "node", "remove", n.name)
		sleep(1)
		removal := s.newFault("remove", n)
		s.setNodes(all[i+1:])
		n.terminate()
		removal.hold(0, []*node{n}, nil)
		s.awaitWhole("remove")
	}
	s.deal("kill-all")
	s.finish()
}
