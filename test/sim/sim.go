// Package sim runs whole clusters of the production node inside one process,
// under virtual time, on a network and disks that misbehave, and judges what
// their clients saw with package checker. Some seeds also have package raftcheck
// watch the replicas; see slowsyncs.go.
//
// A seed draws a [Scenario]: a cluster, a load, and a few rounds of faults.
// After each round the cluster must become whole again by itself, and after the
// last one every send, charge and timer must finish. In a sweep, callers who are rare
// and impatient must then be served at every node; see rare.go.
//
// There are two ways to run a seed. Under plain go test, the seed fixes the
// scenario, but Go's scheduler, map order and select stay random, so no two runs
// are alike. Command sweep builds the same test on a runtime with a few lines
// changed, where the seed fixes those too and a run repeats exactly:
//
//	make sim SEEDS=1-1000   # many runs, in parallel
//	make sim SEEDS=417      # one, with its trace and history saved
//
// That runtime also lets disks take time and processes really pause; see
// runtime_seeded.go.
package sim

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/cryptotest"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/test/checker"
	"github.com/keelhaul/keelhaul/test/hostile"
	"github.com/keelhaul/keelhaul/test/membucket"
	"github.com/keelhaul/keelhaul/test/memnet"
	"github.com/keelhaul/keelhaul/test/pressure"
	"github.com/keelhaul/keelhaul/test/raftcheck"
	"github.com/keelhaul/keelhaul/test/workload"
)

// Outcome is what a run leaves behind.
type Outcome struct {
	History  *checker.History
	Verdicts checker.Verdicts
	Err      error
}

// simulation is one run.
type simulation struct {
	Scenario
	net      *memnet.Net
	machines []*machine
	recorder *checker.Recorder
	raft     *raftcheck.Checker
	log      *slog.Logger
	operator *http.Client
	provider workload.Provider
	bucket   membucket.Bucket // for the runs that keep an archive
	running  sync.WaitGroup   // processes, crashed ones included
	lying    atomic.Bool      // gossip is

	standbyOf string // the id of the primary, if it was founded as a standby

	pressure  *pressure.Load // nil if the scenario has none
	hoarding  atomic.Bool    // it is keeping the disks full
	hostile   *hostile.Load  // nil if the scenario has none
	reviving  sync.WaitGroup // nodes that a fatal message has killed
	upgrading atomic.Bool    // a node that starts now runs the newer program

	mu         sync.Mutex
	impairs    []*impairment
	clockError time.Duration
	failures   []error
}

// Run plays a scenario, and writes every fault and all that the nodes log to
// one trace. It hands the outcome to report before the bubble ends,
// because a goroutine that a node leaked makes synctest panic then.
func Run(t *testing.T, scenario Scenario, log io.Writer, report func(*testing.T, Outcome)) {
	cryptotest.SetGlobalRandom(t, scenario.Seed) // raft draws from it
	synctest.Test(t, func(t *testing.T) {
		seedRuntime(scenario.Seed)
		s := newSimulation(scenario, log)
		stopPayments := s.servePayments()
		err := s.play()
		if err == nil && s.Lasting != nil {
			err = s.endLastingFault()
		}
		if err == nil && s.RareCallers {
			err = s.playQuietRound()
		}
		s.fail(err)
		stopPayments()
		s.shutDown()

		o := Outcome{History: s.recorder.History()}
		o.History.ClockError = s.clockError
		if len(o.History.Finals) > 0 || o.History.Hostile {
			o.Verdicts = checker.Check(o.History)
			// Not every scenario has a minority, a lost disk or a fatal message. A sweep checks that some did.
			s.fail(o.Verdicts.Err(checker.Minority, checker.Disks, checker.Deaths))
		}
		if s.CheckRaft {
			o.Verdicts = append(o.Verdicts, s.raft.Verdicts()...) // their violations have failed the run already
		}
		if s.pressure != nil {
			o.Verdicts = append(o.Verdicts, s.pressure.Verdicts()...)
			s.fail(s.pressure.Verdicts().Err())
		}
		o.Err = errors.Join(s.failures...)
		report(t, o)
	})
}

func newSimulation(scenario Scenario, log io.Writer) *simulation {
	s := &simulation{Scenario: scenario, net: memnet.New(scenario.Seed), recorder: checker.NewRecorder(), log: newTrace(log)}
	s.net.SetConditions(scenario.Network)
	s.operator, s.raft = s.newOperator(), raftcheck.New(s.fail)
	for i := range scenario.Nodes {
		s.machines = append(s.machines, newMachine(s, i))
	}
	return s
}

func (s *simulation) play() error {
	if s.Pressure {
		return s.playUnderPressure()
	}
	var nodes []workload.Node
	for _, m := range s.machines {
		m.setClock(0)
		nodes = append(nodes, workload.Node{Name: m.name, URL: m.url()})
	}
	if err := s.found(); err != nil {
		return err
	}
	time.Sleep(s.Idle)

	load := workload.New(workload.Config{
		Nodes: nodes, Recorder: s.recorder, Dial: s.net.Host(clientIP).Dial,
		Seed: s.Seed, Rate: s.Rate, Shipments: 12, Accounts: 3, Provider: &s.provider, Probes: true, Desks: true,
	})
	defer load.Close()
	ctx, stop := context.WithCancel(context.Background())
	var loading sync.WaitGroup
	loading.Go(func() { load.Run(ctx) })
	readers := load.StartReaders()
	var books sync.WaitGroup
	defer books.Wait()
	books.Go(func() { s.fail(s.runDossiers(ctx)) })
	books.Go(func() { s.fail(s.runOrders(ctx)) })
	books.Go(func() { s.fail(s.runChains(ctx)) })
	books.Go(func() { s.fail(s.runLedger(ctx)) })
	if s.Timetables {
		books.Go(func() { s.fail(s.runTimetables(ctx)) })
	}
	if s.ChangesRetention {
		loading.Go(func() { s.changeRetention(ctx) })
	}
	if s.HoldsPayments {
		loading.Go(func() { s.fail(s.holdPayments(ctx)) })
	}
	if s.Redoes {
		loading.Go(func() { s.fail(s.redoRefusals(ctx)) })
	}
	if s.Every > 0 {
		s.hostile = s.newHostileLoad(nodes)
		books.Go(func() { s.fail(s.hostile.Exercise(ctx)) })
	}
	err := s.grow()
	for i := 0; i < len(s.Rounds) && err == nil; i++ {
		if err = s.playHostileRound(i + 1); err != nil {
			err = fmt.Errorf("round %d: %w", i+1, err)
		}
	}
	time.Sleep(time.Second) // the healed cluster takes new work too
	stop()
	loading.Wait()
	return errors.Join(err, load.Settle(context.Background()), readers.Finish())
}

// playRound inflicts the round's faults, and waits for the cluster to get over them.
// meanwhile, unless it is nil, runs beside them.
func (s *simulation) playRound(r Round, meanwhile func()) error {
	records := make([]checker.Fault, len(r.Faults))
	var faults sync.WaitGroup
	for _, m := range s.machines {
		m.disk.backUp()
	}
	for i, f := range r.Faults {
		faults.Go(func() { records[i] = s.inflict(f, r.Storm) })
	}
	if meanwhile != nil {
		faults.Go(meanwhile)
	}
	faults.Wait()

	whole := make(chan struct{})
	faults.Go(func() { s.vouchWhereDue(r, whole) })
	slack := s.slack(r)
	err := s.awaitWholeWithin(wholeWithin + slack)
	close(whole)
	faults.Wait()
	for _, record := range records {
		if err == nil {
			record.Whole, record.Slack = s.recorder.Now(), slack
		}
		s.recorder.Fault(record)
	}
	return err
}

// shutDown stops every process and waits for it.
func (s *simulation) shutDown() {
	s.log.Info("the run is over")
	s.operator.CloseIdleConnections()
	for _, m := range s.machines {
		if m.process != nil {
			m.process.terminate()
		}
	}
	stopped := make(chan struct{})
	go func() {
		s.running.Wait()
		close(stopped)
	}()
	select {
	case <-stopped:
		time.Sleep(time.Minute) // libraries leave goroutines that end only by a timer
	case <-time.After(time.Minute):
		s.fail(errors.New("a node had not stopped after a minute"))
	}
}

func (s *simulation) fail(err error) {
	if err == nil {
		return
	}
	s.log.Error("FAILURE", "err", err)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.failures = append(s.failures, err)
}
