// Package chaos puts clusters of real processes through faults while they are
// under load, and judges what their clients saw. It is `lab chaos`.
//
// A run is one fresh cluster and one shuffled deck of scenarios. A scenario is
// a short story of one fault, or of several that overlap. It never destroys
// more than the promises tolerate, it undoes what it did, and the next begins
// only when the cluster is whole again. So whatever goes wrong is the system's
// doing, and it is clear which story caused it.
//
// The seed fixes the scenarios, their order, their victims' roles and the load.
// It cannot fix how real processes interleave; the simulator is for that.
package chaos

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/test/checker"
	"github.com/keelhaul/keelhaul/test/cluster"
)

// Shape is the size of a cluster.
type Shape struct {
	Nodes    int `json:"nodes"`
	Replicas int `json:"replicas"`
}

// shapes fail in different ways: on three nodes every node has every shard, on
// five a cut can strand some journals, and five replicas must survive two faults.
var shapes = []Shape{{3, 3}, {5, 3}, {3, 3}, {5, 5}}

// Config describes a campaign of runs.
type Config struct {
	Program  string // the path of parcelwise
	Worker   string // as in [cluster.Config]
	Insecure bool   // the nodes run without TLS and tokens
	Dir      string // gets the report, and a folder for each run
	// Seed is the first run's. Later runs count up from it, and any one of them
	// can be repeated alone by its own seed.
	Seed uint64
	// Faults is how many to inject, at least. Scenarios under way are finished.
	Faults int
	// Clusters is how many runs go on side by side.
	Clusters int
	// Shape is that of every cluster. If it is zero, each run's seed picks one.
	Shape Shape
	Rate  int // the workload's jobs a second, for each cluster
	// Only restricts the deck to these scenarios, if it names any.
	Only []string
	// Progress hears of each scenario that ends, one call at a time.
	Progress func(seed uint64, scenario string, faults int)
}

// Summary is the outcome of a campaign.
type Summary struct {
	Began    time.Time        `json:"began"`
	Took     time.Duration    `json:"took"`
	Verdicts checker.Verdicts `json:"verdicts"`
	Runs     []*Run           `json:"runs"`
	// LeftOut lists the scenarios that this machine cannot play, and Because says why.
	LeftOut []string `json:"left_out,omitempty"`
	Because string   `json:"left_out_because,omitempty"`
	Report  string   `json:"report"` // the path of the HTML report
}

// Campaign plays runs until it has injected enough faults or ctx ends, and writes
// the report. An error means that it could not; for the outcome see [Summary.Err].
func Campaign(ctx context.Context, config Config) (*Summary, error) {
	s := &Summary{Began: time.Now(), Report: filepath.Join(config.Dir, "report.html")}
	deck, err := selectScenarios(config.Only)
	if err != nil {
		return nil, err
	}
	unisolated := cluster.CanIsolate()
	if unisolated != nil {
		deck = slices.DeleteFunc(deck, func(sc scenario) bool {
			if sc.isolated {
				s.LeftOut, s.Because = append(s.LeftOut, sc.name), unisolated.Error()
			}
			return sc.isolated
		})
	}
	if len(deck) == 0 {
		return nil, fmt.Errorf("no scenario is left to play: %w", unisolated)
	}
	if err := os.MkdirAll(config.Dir, 0o755); err != nil {
		return nil, err
	}

	c := &campaign{Config: config, deck: deck, isolate: unisolated == nil}
	var wg sync.WaitGroup
	for range config.Clusters {
		wg.Go(func() {
			for run := c.nextRun(ctx); run != nil; run = c.nextRun(ctx) {
				c.perform(ctx, run)
			}
		})
	}
	wg.Wait()

	s.Runs, s.Took = c.runs, time.Since(s.Began)
	for _, run := range s.Runs {
		s.Verdicts = s.Verdicts.Add(run.Verdicts)
	}
	return s, s.writeReport()
}

// campaign is what runs that go on side by side have in common.
type campaign struct {
	Config
	deck    []scenario
	isolate bool

	mu     sync.Mutex
	runs   []*Run
	faults int
	failed bool // no run begins after one has failed: what is wanted then is the evidence
}

func (c *campaign) nextRun(ctx context.Context) *Run {
	c.mu.Lock()
	defer c.mu.Unlock()
	if ctx.Err() != nil || c.failed || c.faults >= c.Faults {
		return nil
	}
	run := &Run{Seed: c.Seed + uint64(len(c.runs)), Shape: c.Shape}
	if run.Shape == (Shape{}) {
		run.Shape = shapes[(run.Seed-1)%uint64(len(shapes))]
	}
	run.Dir = filepath.Join(c.Dir, fmt.Sprint("seed-", run.Seed))
	c.runs = append(c.runs, run)
	return run
}

func (c *campaign) perform(ctx context.Context, run *Run) {
	setup := cluster.Config{Program: c.Program, Worker: c.Worker, Isolate: c.isolate, Secure: !c.Insecure}
	run.perform(ctx, setup, c.Rate, c.deck, func(scenario string, faults int) (more bool) {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.faults += faults
		c.Progress(run.Seed, scenario, c.faults)
		return c.faults < c.Faults
	})
	c.mu.Lock()
	defer c.mu.Unlock()
	c.failed = c.failed || run.Err() != nil
}

// Err reports what went wrong in any run. A check that had nothing to check is
// no error here, since a short campaign may draw no cut; its verdict says so.
func (s *Summary) Err() error {
	var errs []error
	for _, run := range s.Runs {
		if err := run.Err(); err != nil {
			errs = append(errs, fmt.Errorf("seed %d, with its history and logs in %s:\n%w", run.Seed, run.Dir, err))
		}
	}
	return errors.Join(errs...)
}

// Count is how often one kind of fault was injected.
type Count struct {
	Kind   string
	Faults int
}

// Counts returns the number of faults, in all and by kind.
func (s *Summary) Counts() (total int, byKind []Count) {
	counts := map[string]int{}
	for _, run := range s.Runs {
		total += len(run.Faults)
		for _, f := range run.Faults {
			counts[f.Kind]++
		}
	}
	for _, kind := range slices.Sorted(maps.Keys(counts)) {
		byKind = append(byKind, Count{kind, counts[kind]})
	}
	return total, byKind
}
