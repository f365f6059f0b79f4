package sim

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/test/pressure"
)

// The seeds from crowdedSeeds on play the loads of package pressure in place of the checker's, which needs whole histories.
// Up to smallDiskSeeds they have a full mailbox, erasures beside calls, and retentions that run out. After that they fill their disks,
// and from loneDiskSeeds on there is only one.
const (
	crowdedSeeds   = 10_000_000
	smallDiskSeeds = 11_000_000
	loneDiskSeeds  = 12_000_000

	pressureStream = orderStream + 1<<10
)

func (s *Scenario) aimAtPressure(r *rand.Rand) {
	s.Nodes, s.Replicas = pick(r, 1, 3, 3, 3, 3, 4), 3
	if s.Seed >= smallDiskSeeds {
		s.DiskBytes = pick[int64](r, 14, 16, 18) << 20 // a run that repeats collects no garbage, and takes a hundred times as much
	}
	if s.Seed >= loneDiskSeeds {
		s.Nodes = 1
	}
	s.Pressure, s.Retention = true, pressure.Retention
	s.Founders, s.Hostility, s.Lies, s.NoLease, s.Skew = s.Nodes, Hostility{}, false, false, 0
	s.Eager = r.IntN(2) == 0

	kinds := slices.DeleteFunc(slices.Clone(catalogue), func(k *Kind) bool { return s.Nodes < k.minNodes || k.name == "clock step" })
	s.Rounds = []Round{s.drawStorm(r, kinds)}
	if s.DiskBytes > 0 { // A new disk would have no room for its replicas.
		s.Rounds = append(s.Rounds, s.drawStorm(r, slices.DeleteFunc(kinds, func(k *Kind) bool { return k.losesDisk })))
	} else { // A host that is replaced, and comes back.
		s.Rounds = append(s.Rounds, Round{Faults: []Fault{faultAt(r, kindNamed(pick(r, "pause", "pause", "cut")), 8*time.Second, between(r, 8*time.Second, 16*time.Second), r.IntN(s.Nodes))}})
	}
}

func (s *simulation) playUnderPressure() (err error) {
	if s.pressure, err = pressure.New(s.clientConfig(pressureStream), env.Seeded(s.Seed, pressureStream+1)); err != nil {
		return err
	}
	defer s.pressure.Close()
	if err := s.found(); err != nil {
		return err
	}
	if err := s.awaitWhole(); err != nil {
		return err
	}
	if s.DiskBytes > 0 {
		return s.fillDisks()
	}
	return s.crowd()
}

// inTurn takes steps until one fails.
func inTurn(steps ...func() error) error {
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

func (s *simulation) crowd() error {
	load := s.pressure
	ctx, stop := context.WithCancel(context.Background())
	var (
		loading sync.WaitGroup
		visits  []pressure.Visit
	)
	for _, run := range []func(context.Context) error{load.CrowdMailbox, load.EraseBesideCalls, load.CancelCalls, func(ctx context.Context) (err error) {
		visits, err = load.Confide(ctx)
		return err
	}} {
		loading.Go(func() { s.fail(run(ctx)) })
	}
	err := inTurn(each(s.Rounds, s.roundStep)...)
	stop()
	loading.Wait()
	if err != nil {
		return err
	}
	return inTurn(
		func() error { return load.Outlast(s.pauseAll) },
		s.awaitWhole,
		func() error { return load.AwaitExpiry(visits) },
		s.restartAll,
		s.inspectFiles,
		func() error { return load.RepeatErasures(visits) },
	)
}

// fillDisks has one round while the disks fill, and one when they are full.
func (s *simulation) fillDisks() error {
	var (
		load    = s.pressure
		hoard   pressure.Hoard
		filling sync.WaitGroup
		errFill error
	)
	s.hoarding.Store(true)
	filling.Go(func() { hoard, errFill = load.Fill(s.DiskBytes) })
	err := s.playRound(s.Rounds[0], nil)
	filling.Wait()
	if err := errors.Join(err, errFill); err != nil {
		return err
	}
	s.log.Warn("FULL")
	if err := inTurn(s.roundStep(s.Rounds[1]), s.restartAll, func() error { return load.ReadBack(hoard) }); err != nil {
		return fmt.Errorf("with full disks: %w", err)
	}
	load.Clear(hoard, s.DiskBytes)
	s.hoarding.Store(false)
	return s.awaitWhole()
}

// shortByFullDisks excuses the replicas that seem to lack: one on a nearly full disk counts so, and may have no room to catch up.
func (s *simulation) shortByFullDisks(view api.Cluster) bool {
	return s.hoarding.Load() && slices.ContainsFunc(view.Nodes, func(n api.Node) bool { return n.NearlyFull || n.Behind })
}

func (s *simulation) roundStep(r Round) func() error {
	return func() error { return s.playRound(r, nil) }
}

func (s *simulation) restartAll() error {
	f := Fault{Kind: kindNamed("kill all")}
	for i := range s.machines {
		f.Victims = append(f.Victims, i)
	}
	return s.playRound(Round{Storm: true, Faults: []Fault{f}}, nil)
}

func (s *simulation) pauseAll(length time.Duration) {
	kind := kindNamed("pause")
	if !seeded { // where a pause stops only the network
		kind = kindNamed("kill")
	}
	var paused sync.WaitGroup
	for i := range s.machines {
		paused.Go(func() { s.inflict(Fault{Kind: kind, Victims: []int{i}, For: length}, true) })
	}
	paused.Wait()
}

// inspectFiles waits for the purge that comes a minute after a start.
func (s *simulation) inspectFiles() error {
	time.Sleep(90 * time.Second)
	var errs []error
	for _, m := range s.machines {
		errs = append(errs, m.disk.readAll(func(path string, contents []byte) { s.pressure.Inspect(m.name+":"+path, contents) }))
	}
	return errors.Join(errs...)
}
