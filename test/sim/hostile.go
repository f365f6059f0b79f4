package sim

import (
	"math/rand/v2"
	"time"

	"github.com/keelhaul/keelhaul/internal/env"
	"github.com/keelhaul/keelhaul/test/hostile"
	"github.com/keelhaul/keelhaul/test/workload"
)

// hostileStream is apart from the scenario's own, so that a seed's rounds of faults
// are the same with the hostile workload as they would be without.
const hostileStream = 1<<20 + 2

// Hostility is the part of a scenario that comes by the front door.
type Hostility struct {
	// These are as in [hostile.Config]. If Every is zero, there is no hostile workload.
	Every      time.Duration
	LargeOneIn int
	Huge       bool
	// UpgradeIn is the round, from 1, during which old and new programs run side by
	// side; zero if the run has no upgrade. It is never the last round, since restarts
	// after that one could set free what it had left stuck.
	UpgradeIn int
}

// drawHostility gives a run about one large plot, since that may cost as much as all
// the rest. It is never a huge one: a run that repeats has no garbage collector, and
// a row of 8 MiB is too large for the cache, so every read beside it would leave a copy.
func drawHostility(seed uint64, nodes int) Hostility {
	r := env.Seeded(seed, hostileStream)
	h := Hostility{Every: pick(r, 500*time.Millisecond, time.Second), LargeOneIn: 80, UpgradeIn: pick(r, 0, 0, 0, 0, 1, 2)}
	if nodes > 5 {
		h.UpgradeIn = 0 // it would take longer, and be no different
	}
	return h
}

func (s *simulation) newHostileLoad(nodes []workload.Node) *hostile.Load {
	return hostile.New(hostile.Config{
		Nodes: nodes, Recorder: s.recorder, Dial: s.net.Host(clientIP).Dial,
		Seed: s.Seed, Every: s.Every, LargeOneIn: s.LargeOneIn, Huge: s.Huge, ParkAfter: parkAfter, Upgrades: s.UpgradeIn > 0,
	})
}

var upgrade = &Kind{name: "upgrade", exclusive: true, do: downBy(stopGracefully)}

// playUpgrading plays a round in the middle of a rolling upgrade. One node goes first,
// those that the round restarts come back upgraded, and the rest follow.
func (s *simulation) playUpgrading(round Round) error {
	r := env.Seeded(s.Seed, hostileStream+1)
	order := r.Perm(s.Nodes)
	s.upgrading.Store(true)
	if err := s.upgrade(order[0], r); err != nil {
		return err
	}
	if err := s.playRound(round); err != nil {
		return err
	}
	for _, i := range order {
		if err := s.upgrade(i, r); err != nil {
			return err
		}
	}
	return nil
}

func (s *simulation) upgrade(i int, r *rand.Rand) error {
	if s.machines[i].upgraded() {
		return nil
	}
	record := s.inflict(Fault{Kind: upgrade, Victims: []int{i}, For: between(r, 0, 300*time.Millisecond)}, false)
	s.recorder.Fault(record)
	return s.awaitWhole()
}
