// Package drill rehearses the failures that only a large cluster has, and holds
// it to a figure for each. It is `lab drill`.
//
// Package chaos asks whether a fault can cost a right answer, and needs only five
// nodes to find out. A drill asks that too, with the same recorded workload and
// the same checker, and then what the fault cost in time and who paid. One node
// of 300 carries too little traffic to move a percentile, so the drill reads the
// routes, picks keys in every shard, and times three kinds of actor apart:
//
//	stranded    most replicas are on the victims: it must wait for the heal
//	displaced   only its host is: it must resume elsewhere, and soon
//	bystander   any other: it should notice nothing
//
// [Local] starts the processes and causes the faults itself. [Observe] watches a
// cluster on other machines, whose faults somebody else causes at an agreed time.
// Both play the same scenarios, so their figures compare. [Flood] stands apart: it
// has three nodes, and no fault but too much load.
package drill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/cluster"
)

// Config is the size of a drill.
type Config struct {
	Dir   string // gets each scenario's figures, chart and history
	Rate  int    // timed sends a second, spread over all shards
	Load  int    // events a second of Parcelwise's own traffic, beside those
	Crowd int    // active actors on each victim of a storm
	// Timers is how many fall due in one second, where a scenario has them.
	Timers int
	// Hold, unless zero, replaces the time for which a scenario keeps its fault.
	Hold time.Duration
}

// localMemory is each local node's budget. It also sizes the node's write-ahead
// logs, which are allocated in advance: with the target's 1 GiB, 300 nodes can fill a disk.
const localMemory = "256MiB"

// Site describes the clusters that [Local] starts.
type Site struct {
	Program string // the path of parcelwise
	Data    string // gets the nodes' data and logs
	Nodes   int
	Seed    uint64 // picks the victims
	// Insecure does without keys, to show what they cost.
	Insecure bool
}

// Local plays scenarios on this machine, and hands each outcome to report.
// Scenarios share a cluster for as long as they ask for the same shape.
func Local(ctx context.Context, site Site, config Config, names []string, report func(*Outcome)) error {
	deck, err := find(names...)
	if err != nil {
		return err
	}
	for len(deck) > 0 {
		n := 1
		for n < len(deck) && deck[n].shape == deck[0].shape {
			n++
		}
		if err := site.play(ctx, config, deck[:n], report); err != nil {
			return err
		}
		deck = deck[n:]
	}
	return nil
}

func (site Site) play(ctx context.Context, config Config, deck []scenario, report func(*Outcome)) (err error) {
	setup := cluster.Config{
		Program: site.Program, Dir: filepath.Join(site.Data, "nodes-"+deck[0].name),
		Nodes:  cmp.Or(deck[0].shape.founders, site.Nodes),
		Shards: deck[0].shape.shards,
		Zone:   func(i int) string { return deck[0].shape.zone(i, site.Nodes) },
		Secure: !site.Insecure, SyncDelay: deck[0].shape.syncDelay,
		// Left to itself, each node would size itself for the whole machine.
		Env: []string{"GOMAXPROCS=1"}, Args: []string{"--memory", localMemory},
	}
	for _, sc := range deck {
		setup.Isolate = setup.Isolate || sc.fault == Cut
	}
	if err := errors.Join(os.RemoveAll(setup.Dir), os.MkdirAll(setup.Dir, 0o755)); err != nil {
		return err
	}
	c, err := cluster.Start(ctx, setup)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, closeCluster(c)) }()

	for _, sc := range deck {
		first := max(0, slices.IndexFunc(c.Nodes, (*cluster.Node).Running))
		r := newRemote(c.Nodes[first].URL, c.Dial, c.Credentials)
		m, err := r.survey(ctx)
		if err != nil {
			return err
		}
		s := &stage{Config: config, scenario: sc, remote: r, chart: m, local: c, size: site.Nodes}
		s.victims = sc.victims(m, rand.New(rand.NewPCG(site.Seed, 0)))
		s.hands = &ownHands{cluster: c, fault: sc.fault, victims: s.victims}
		outcome, err := s.perform(ctx)
		if err != nil {
			return fmt.Errorf("in %s: %w", sc.name, err)
		}
		report(outcome)
	}
	return nil
}

// Appointment is a fault that somebody else has agreed to cause, and to undo
// when the scenario's time for it is over.
type Appointment struct {
	Victims []string
	At      time.Time
	// ClockError bounds how far the machines' clocks are from this one's.
	ClockError time.Duration
}

// Orders tell whoever keeps an [Appointment] what to do.
type Orders struct {
	Fault   Fault    `json:"fault"`
	HoldS   float64  `json:"hold_s"`
	Victims []string `json:"victims"`
}

// Plan chooses a scenario's victims in a running cluster. Several nodes on one
// machine are on the same side of any cut.
func Plan(ctx context.Context, url string, credentials api.Credentials, name string, seed uint64) (Orders, error) {
	sc, _, m, err := approach(ctx, url, credentials, name)
	if err != nil {
		return Orders{}, err
	}
	return Orders{sc.fault, sc.hold.Seconds(), sc.victims(m, rand.New(rand.NewPCG(seed, 0)))}, nil
}

// Observe plays a scenario on a running Parcelwise cluster, and leaves its actors behind.
func Observe(ctx context.Context, url string, credentials api.Credentials, config Config, name string, a Appointment) (*Outcome, error) {
	sc, r, m, err := approach(ctx, url, credentials, name)
	if err != nil {
		return nil, err
	}
	for _, victim := range a.Victims {
		if m.url(victim) == "" {
			return nil, fmt.Errorf("the cluster has no node named %q", victim)
		}
	}
	if sc.fault != None && (len(a.Victims) == 0 || a.At.IsZero()) {
		return nil, fmt.Errorf("%s needs to be told of its victims, and of the time of the fault", name)
	}
	s := &stage{Config: config, scenario: sc, remote: r, chart: m, hands: othersHands{}, victims: a.Victims, at: a.At, clockError: a.ClockError}
	return s.perform(ctx)
}

func approach(ctx context.Context, url string, credentials api.Credentials, name string) (scenario, *remote, *chart, error) {
	deck, err := find(name)
	if err != nil {
		return scenario{}, nil, nil, err
	}
	if deck[0].operates {
		return scenario{}, nil, nil, fmt.Errorf("%s reshapes the cluster, so it needs a cluster of its own", name)
	}
	r := newRemote(url, nil, credentials)
	m, err := r.survey(ctx)
	return deck[0], r, m, err
}

// closeCluster also fails for each node that has crashed.
func closeCluster(c *cluster.Cluster) error {
	err := c.Close()
	for _, n := range c.Nodes {
		err = errors.Join(err, n.Crashed())
	}
	return err
}
