package chaos

import (
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/ops/chaos/checker"
	"github.com/keelhaul/keelhaul/internal/ops/chaos/cluster"
	"github.com/keelhaul/keelhaul/internal/ops/chaos/hostile"
	"github.com/keelhaul/keelhaul/internal/ops/chaos/workload"
)

// Run is one cluster's life, and the judgement on it.
type Run struct {
	Seed uint64 `json:"seed"`
	Shape
	Dir string `json:"dir"`
	// Testbed says that the program had the actors for collections, parking and the hostile workload.
	Testbed  bool             `json:"testbed"`
	Requests int              `json:"requests"`
	Faults   []checker.Fault  `json:"faults"`
	Verdicts checker.Verdicts `json:"verdicts"`
	// Problems are failures that no check is about: a node panicked, the cluster
	// did not become whole again, a fault could not be injected.
	Problems []string `json:"problems,omitempty"`

	timeline []bucket
}

// Err reports the run's problems and violations.
func (r *Run) Err() error {
	var errs []error
	for _, p := range r.Problems {
		errs = append(errs, errors.New(p))
	}
	return errors.Join(append(errs, r.Verdicts.Violations())...)
}

func (r *Run) note(err error) {
	if err != nil {
		r.Problems = append(r.Problems, err.Error())
	}
}

// perform starts a cluster, plays the deck for as long as played asks for more,
// and checks the history. If ctx ends, it still heals the cluster and checks.
func (r *Run) perform(ctx context.Context, setup cluster.Config, rate int, deck []scenario, played func(scenario string, faults int) (more bool)) {
	patient := context.WithoutCancel(ctx)
	setup.Dir, setup.Nodes, setup.Replicas = r.Dir, r.Nodes, r.Replicas
	r.note(os.RemoveAll(r.Dir)) // an earlier run with this seed
	r.note(os.MkdirAll(r.Dir, 0o755))
	provider := new(workload.Provider)
	setup.Payments = provider
	c, err := cluster.Start(patient, setup)
	if err != nil {
		r.note(err)
		return
	}

	r.Testbed, err = isTestbed(patient, c)
	r.note(err)

	recorder := checker.NewRecorder()
	config := workload.Config{
		Recorder: recorder, Dial: c.Dial, Credentials: c.Credentials, Seed: r.Seed, Rate: rate,
		Provider: provider, Probes: true, Desks: r.Testbed,
	}
	for _, n := range c.Nodes {
		config.Nodes = append(config.Nodes, workload.Node{Name: n.Name, URL: n.URL})
	}
	load := workload.New(config)
	loading, stopLoad := context.WithCancel(patient)
	var loader sync.WaitGroup
	loader.Go(func() { load.Run(loading) })
	var bookkeeper sync.WaitGroup
	var books error
	finishReaders := func() error { return nil }
	if r.Testbed {
		bookkeeper.Go(func() { books = r.keepBooks(loading, c) })
		finishReaders = load.StartReaders().Finish
	}

	hand, logs := deal(r.Seed, deck, r.Testbed), logTail{}
	isUpgrade := func(c card) bool { return c.name == "upgrade" }
	var attack *hostile.Load
	var unsettled error
	if r.Testbed {
		attack = hostile.New(hostile.Config{
			Nodes: config.Nodes, Recorder: recorder, Dial: c.Dial, Credentials: c.Credentials,
			Seed: r.Seed, Every: plotEvery, LargeOneIn: largeOneIn, Huge: true, ParkAfter: parkAfter, Upgrades: slices.ContainsFunc(hand, isUpgrade),
		})
		bookkeeper.Go(func() { unsettled = attack.Exercise(loading) })
	} else if len(hand) == 0 {
		r.note(errors.New("these scenarios need the testbed as the program"))
	}

	more := true
	for _, card := range hand {
		if !more && !isUpgrade(card) { // hostile messages are waiting for that one
			continue
		}
		s := &stage{
			Cluster: c, ctx: patient, load: load, hostile: attack, logs: logs, recorder: recorder, replicas: r.Replicas, isolated: setup.Isolate,
			rand: rand.New(rand.NewPCG(r.Seed, card.stream)),
		}
		if err := s.play(card.scenario); err != nil {
			r.note(fmt.Errorf("in scenario %s, before %v: %w", card.name, recorder.Now().Round(time.Second), err))
			break
		}
		more = played(card.name, len(s.faults)) && ctx.Err() == nil
	}

	stopLoad()
	loader.Wait()
	r.note(load.Settle(patient))
	r.note(finishReaders())
	load.Close()
	bookkeeper.Wait()
	r.note(books)
	r.note(unsettled)
	r.note(logs.recordCondemnations(c.Nodes, recorder))
	r.note(c.Close())
	for _, n := range c.Nodes {
		r.note(n.Crashed())
	}
	r.judge(recorder.History())
}

func (r *Run) judge(h *checker.History) {
	r.Requests, r.Faults = len(h.Sends)+len(h.Reads), slices.Clone(h.Faults)
	r.Verdicts, r.timeline = checker.Check(h), timeline(h)
	r.note(Save(h, filepath.Join(r.Dir, "history.jsonl.gz")))
}

// Save writes a history in the form that [Recheck] reads.
func Save(h *checker.History, path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	packed, _ := gzip.NewWriterLevel(file, gzip.BestSpeed) // only a wrong level fails
	return errors.Join(h.Save(packed), packed.Close(), file.Close())
}

// Recheck checks the history that a run saved. If faults is not empty, it names
// a file of further faults, which the run did not know of.
func Recheck(path, faults string) (checker.Verdicts, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	packed, err := gzip.NewReader(file)
	if err != nil {
		return nil, fmt.Errorf("%s is not a run's history.jsonl.gz: %w", path, err)
	}
	h, err := checker.Load(packed)
	if err == nil && faults != "" {
		err = addFaults(h, faults)
	}
	if err != nil {
		return nil, err
	}
	return checker.Check(h), nil
}
