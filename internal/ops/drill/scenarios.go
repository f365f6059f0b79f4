package drill

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/keelhaul/keelhaul/internal/cluster/directory"
)

type scenario struct {
	name    string
	play    func(*stage)
	fault   Fault
	hold    time.Duration
	victims func(*chart, *rand.Rand) []string
	shape   shape
	// operates is set if it reshapes the cluster, and so needs one of its own.
	operates bool
}

// shape is how a local cluster is founded.
type shape struct {
	twoZones  bool          // of 170 and 130, and not three of 100
	founders  int           // if not all nodes
	shards    int           // if not as many as init chooses
	syncDelay time.Duration // on every node
}

func (s shape) zone(index, nodes int) string {
	switch {
	case !s.twoZones:
		return "z" + strconv.Itoa(index%3)
	case index < nodes-smallerSide(nodes):
		return "large"
	}
	return "small"
}

// throughRepair keeps a node dead until its replicas have been rebuilt elsewhere.
const throughRepair = directory.DefaultRepairAfter + 30*time.Second

// slowSync is that of a spinning disk, or of a network volume that has used up its allowance.
const slowSync = 30 * time.Millisecond

var scenarios = []scenario{
	{name: "idle", play: idle, fault: None, hold: 30 * time.Second, victims: nobody},
	{name: "pause", play: pause, fault: Pause, hold: 3 * time.Second, victims: oneNode},
	{name: "pause-long", play: pause, fault: Pause, hold: 20 * time.Second, victims: oneNode},
	{name: "storm", play: storm, fault: Kill, hold: throughRepair, victims: oneNode},
	{name: "storm-slow-disks", play: stormOnSlowDisks, fault: Kill, hold: throughRepair, victims: oneNode, shape: shape{syncDelay: slowSync}},
	{name: "storm-timers", play: stormWithTimers, fault: Kill, hold: 20 * time.Second, victims: oneNode},
	{name: "storm-zone", play: storm, fault: Kill, hold: throughRepair, victims: tenthInOneZone},
	{name: "split", play: split, fault: Cut, hold: 25 * time.Second, victims: randomSide(false)},
	{name: "split-directory", play: split, fault: Cut, hold: 25 * time.Second, victims: randomSide(true)},
	{name: "split-long", play: split, fault: Cut, hold: 5 * time.Minute, victims: randomSide(false)},
	{name: "split-narrow", play: splitNarrow, fault: Cut, hold: 24 * time.Second, victims: mostOfTheClique, shape: shape{founders: 30, shards: 1024}, operates: true},
	{name: "split-starved", play: splitStarved, fault: Cut, hold: 24 * time.Second, victims: mostOfTheClique, shape: shape{founders: 12}, operates: true},
	{name: "squeeze", play: squeeze, fault: None, hold: 20 * time.Second, victims: nobody, operates: true},
	{name: "cold-start", play: coldStart, fault: Kill, hold: 5 * time.Second, victims: everyNode},
	{name: "rolling", play: rollingRestart, fault: None, victims: tenthInOneZone, operates: true},
	{name: "join", play: join, fault: None, victims: nobody, operates: true},
	{name: "drain", play: drain, fault: None, victims: oneNode, operates: true},
	{name: "hot", play: hot, fault: None, victims: oneNode, operates: true},
	{name: "split-zones", play: split, fault: Cut, hold: 25 * time.Second, victims: smallestZone, shape: shape{twoZones: true}},
	{name: "grow", play: grow, fault: None, victims: nobody, shape: shape{founders: 3}, operates: true},
}

// Scenarios returns the names of all scenarios.
func Scenarios() (names []string) {
	for _, sc := range scenarios {
		names = append(names, sc.name)
	}
	return names
}

func find(names ...string) (deck []scenario, err error) {
	for _, name := range names {
		i := slices.Index(Scenarios(), name)
		if i < 0 {
			return nil, fmt.Errorf("there is no scenario %q; there are %s", name, strings.Join(Scenarios(), ", "))
		}
		deck = append(deck, scenarios[i])
	}
	return deck, nil
}
