package sim

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/test/checker"
	"github.com/keelhaul/keelhaul/test/fatal"
	"github.com/keelhaul/keelhaul/test/hostile"
	"github.com/keelhaul/keelhaul/test/rogue"
	"github.com/keelhaul/keelhaul/test/workload"
)

// hostileStream is apart from the scenario's own, so that a seed's rounds of faults
// are the same with the hostile workload as they would be without.
const hostileStream = 1<<20 + 2

// From hugeSeeds to ballotSeeds, each large plot has a turn save as much as it may, or more. Such a run needs up to 2.3 GiB.
const hugeSeeds = 2_000_000

// Hostility is the part of a scenario that comes by the front door.
type Hostility struct {
	// These are as in [hostile.Config]. If Every is zero, there is no hostile workload.
	Every      time.Duration
	LargeOneIn int
	Huge       bool
	FullTurns  bool
	// UpgradeIn is the round, from 1, during which old and new programs run side by
	// side; zero if the run has no upgrade. It is never the last round, since restarts
	// after that one could set free what it had left stuck.
	UpgradeIn int
	// PoisonIn is likewise the round during which, or just before which, a fatal message is sent.
	PoisonIn int
}

// drawHostility gives a run about one large plot, since that may cost as much as all
// the rest. Below hugeSeeds it is never a huge one: a run that repeats has no garbage collector,
// and a row of 8 MiB is too large for the cache, so every read beside it leaves a copy.
func drawHostility(seed uint64, nodes int) Hostility {
	r := env.Seeded(seed, hostileStream)
	h := Hostility{Every: pick(r, 500*time.Millisecond, time.Second), LargeOneIn: 80, UpgradeIn: pick(r, 0, 0, 0, 0, 1, 2)}
	h.PoisonIn = pick(r, 0, 0, 0, 1, 2)
	if nodes > 5 {
		h.UpgradeIn = 0 // it would take longer, and be no different
	}
	return h
}

func (s *simulation) newHostileLoad(nodes []workload.Node) *hostile.Load {
	return hostile.New(hostile.Config{
		Nodes: nodes, Recorder: s.recorder, Dial: s.net.Host(clientIP).Dial,
		Seed: s.Seed, Every: s.Every, LargeOneIn: s.LargeOneIn, Huge: s.Huge, FullTurns: s.FullTurns, ParkAfter: parkAfter, Upgrades: s.UpgradeIn > 0,
	})
}

var upgrade = &Kind{name: "upgrade", exclusive: true, do: downBy(stopGracefully)}

// playHostileRound plays a round, counted from 1, with whatever the hostility adds to it.
//
// In an upgrade one node goes first, those that the round restarts come back
// upgraded, and the rest follow.
func (s *simulation) playHostileRound(number int) error {
	round, r := s.Rounds[number-1], env.Seeded(s.Seed, hostileStream+uint64(number))
	var order []int
	if number == s.UpgradeIn {
		order = r.Perm(s.Nodes)
		s.upgrading.Store(true)
		if err := s.upgrade(order[0], r); err != nil {
			return err
		}
	}
	var meanwhile func()
	poison := func() {
		time.Sleep(between(r, 0, 3*time.Second))
		s.fail(s.hostile.Poison(context.Background(), fatalName))
		s.reviving.Wait()
	}
	if number == s.PoisonIn && round.admitsDeaths() {
		meanwhile = poison
	} else if number == s.PoisonIn {
		if err := s.playRound(Round{}, poison); err != nil {
			return err
		}
	}
	if err := s.playRound(round, meanwhile); err != nil {
		return err
	}
	for _, i := range order {
		if err := s.upgrade(i, r); err != nil {
			return err
		}
	}
	return nil
}

// admitsDeaths reports whether a fatal message may be added to a round's faults. A lone
// fault is there to show that actors resume in spite of it, which deaths would excuse.
// And a node that loses its power or its disk forgets what killed it.
func (r Round) admitsDeaths() bool {
	return r.Storm && !slices.ContainsFunc(r.Faults, func(f Fault) bool { return f.Kind.reboots })
}

// fatalName is that of a run's one fatal message.
const fatalName = "fatal"

func init() { rogue.Die = func(rogue.Deed) { fatal.Die() } }

// die ends a process whose handler has crashed it, and starts another as a supervisor would.
func (m *machine) die(p *process) {
	if p.killed.Swap(true) {
		return
	}
	s := m.sim
	m.kill()
	record := checker.Fault{Kind: "death", Nodes: []string{m.name}, Start: s.recorder.Now(), Outage: true, Culprit: fatalName}
	s.log.Warn("DEATH", "node", m.name)
	s.reviving.Go(func() {
		time.Sleep(between(m.rand, 0, time.Second))
		m.busy <- struct{}{}
		defer func() { <-m.busy }()
		if m.process == p { // or else a fault has restarted it
			record.Upgrade = !m.upgraded() && s.upgrading.Load()
			m.start()
		}
		record.End = s.recorder.Now()
		s.recorder.Fault(record)
	})
}

func (s *simulation) upgrade(i int, r *rand.Rand) error {
	if s.machines[i].upgraded() {
		return nil
	}
	record := s.inflict(Fault{Kind: upgrade, Victims: []int{i}, For: between(r, 0, 300*time.Millisecond)}, false)
	s.recorder.Fault(record)
	return s.awaitWhole()
}
