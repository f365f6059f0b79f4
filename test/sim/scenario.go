package sim

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/test/memnet"
)

// Scenario is everything about a run that is decided before it starts.
type Scenario struct {
	Seed                    uint64
	Nodes, Replicas, Shards int
	Founders                int // the other nodes join under load
	LogBytes                int // if small, a replica that lags needs a snapshot
	Rate                    int // the workload's jobs a second
	Network                 memnet.Conditions
	SyncTime, Skew          time.Duration // at most
	// With the lease off, or gossip that lies, no answer may be wrong, but no
	// progress is owed until the heal.
	NoLease, Lies bool
	// Retention, unless zero, must outlast the load, since the checker needs whole histories.
	// The cluster is left alone for Idle before the load begins, to grow old.
	Retention, Idle time.Duration
	Rounds          []Round
	Hostility
	// CheckRaft has package raftcheck watch the run. No disk may then go back.
	CheckRaft bool
	// Eager is for the seeds in eager.go.
	Eager bool
	// Timetables and Workspace are for those in timers.go.
	Timetables bool
	Workspace  int64
	// Workers is for those in workers.go.
	Workers bool
	// Lasting, unless nil, is the first round's fault, which stays in force. See lasting.go.
	Lasting *Fault
	// Pressure is for the seeds in pressure.go. DiskBytes, unless zero, is the size of each disk.
	Pressure  bool
	DiskBytes int64
	// RareCallers ends the run with the round in rare.go, which changes nothing before it.
	RareCallers bool
	// Redoes has an operator redo refused turns during the faults.
	Redoes bool
	// HoldsPayments has an operator hold and release the payments during the faults. PaymentRate is their limit, or 0.
	HoldsPayments bool
	PaymentRate   int
	// ChangesRetention has an operator do that during the faults.
	ChangesRetention bool
}

// Round is one or more faults, which hit a cluster that is whole.
//
// A lone fault may outlast the time in which actors must resume, so it tests
// that they do. A storm's faults overlap, and may leave no majority anywhere;
// it tests that nothing goes wrong, and that all is well afterwards.
type Round struct {
	Storm  bool
	Faults []Fault
}

// Fault is one thing done to some nodes, and undone later.
type Fault struct {
	Kind    *Kind
	Victims []int
	At, For time.Duration // At counts from the start of the round
	// MidSync puts the fault off until the first victim is syncing its disk,
	// when it is likely to be in the middle of a vote or a commit.
	MidSync bool
	Seed    uint64 // for its lesser choices
}

// Draw makes the scenario for a seed.
func Draw(seed uint64) Scenario {
	r := env.Seeded(seed, 0)
	s := Scenario{
		Seed:     seed,
		Nodes:    pick(r, 1, 2, 3, 3, 3, 3, 3, 3, 3, 3, 4, 4, 5, 5, 5, 5, 7, 9),
		Shards:   pick(r, 1, 2, 3, 6),
		Rate:     pick(r, 10, 20, 40),
		SyncTime: pick(r, time.Millisecond, 5*time.Millisecond, 30*time.Millisecond),
		Skew:     pick(r, 0, 100*time.Millisecond, 2*time.Second),
		NoLease:  r.IntN(4) == 0,
		Lies:     r.IntN(5) == 0,
		Network: pick(r, memnet.LAN,
			memnet.Conditions{Delay: time.Millisecond, Jitter: 4 * time.Millisecond, Repeat: 0.02},
			memnet.Conditions{Delay: 2 * time.Millisecond, Jitter: 25 * time.Millisecond, Repeat: 0.05}),
	}
	s.Founders = pick(r, s.Nodes, s.Nodes, 1+r.IntN(s.Nodes))
	s.LogBytes = pick(r, 0, 4<<10, 64<<10)
	s.Replicas = 3
	if s.Nodes >= 5 && r.IntN(3) == 0 {
		s.Replicas = 5
	}

	// A run that has only some kinds of fault has more of each, and so reaches
	// states that an even mix rarely does.
	var kinds []*Kind
	for len(kinds) < 3 {
		kinds = slices.DeleteFunc(slices.Clone(catalogue), func(k *Kind) bool { return s.Nodes < k.minNodes || r.IntN(2) == 0 })
	}
	for range 3 {
		if r.IntN(3) == 0 && !s.Lies {
			s.Rounds = append(s.Rounds, s.drawLone(r, kinds))
		} else {
			s.Rounds = append(s.Rounds, s.drawStorm(r, kinds))
		}
	}
	if s.Nodes == 3 {
		s.Rounds = append(s.Rounds, s.drawRestart(env.Seeded(seed, restartStream)))
	}
	s.Hostility = drawHostility(seed, s.Nodes)
	switch {
	case seed >= timerSeeds:
		s.aimAtTimers()
	case seed >= crowdedSeeds:
		s.aimAtPressure(env.Seeded(seed, rollbackStream))
	case seed >= lastingSeeds:
		s.aimAtLastingFaults(env.Seeded(seed, rollbackStream))
	case seed >= eagerSeeds:
		s.aimAtBusyHosts()
	case seed >= workerSeeds:
		s.aimAtWorkers()
	case seed >= slowSyncSeeds:
		s.aimAtSlowSyncs(env.Seeded(seed, rollbackStream))
	case seed >= ballotSeeds:
		s.aimAtBallots(env.Seeded(seed, rollbackStream))
	case seed >= hugeSeeds:
		s.Huge, s.FullTurns = true, true
	case seed >= rollbackSeeds:
		s.aimAtRollbacks(env.Seeded(seed, rollbackStream))
	}
	return s
}

func (s *Scenario) drawLone(r *rand.Rand, kinds []*Kind) Round {
	f := s.drawFault(r, kinds)
	f.At = between(r, 500*time.Millisecond, 2*time.Second)
	f.For = pick(r, f.For, between(r, 6*time.Second, 9*time.Second), between(r, 17*time.Second, 20*time.Second))
	return Round{Faults: []Fault{f}}
}

const stormLength = 6 * time.Second

func (s *Scenario) drawStorm(r *rand.Rand, kinds []*Kind) Round {
	storm := Round{Storm: true}
	for range 2 + r.IntN(8) {
		f := s.drawFault(r, kinds)
		f.At = between(r, 500*time.Millisecond, stormLength)
		if !slices.ContainsFunc(storm.Faults, func(g Fault) bool { return s.clash(f, g) || s.clash(g, f) }) {
			storm.Faults = append(storm.Faults, f)
		}
	}
	if s.Lies {
		storm.Faults = append(storm.Faults, Fault{Kind: lyingGossip, For: stormLength + time.Second})
	}
	slices.SortFunc(storm.Faults, func(f, g Fault) int { return cmp.Compare(f.At, g.At) })
	return storm
}

func (s *Scenario) drawFault(r *rand.Rand, kinds []*Kind) Fault {
	k := pick(r, kinds...)
	return Fault{
		Kind:    k,
		Victims: r.Perm(s.Nodes)[:k.victims(r, s.Nodes)],
		For:     between(r, 0, pick(r, 300*time.Millisecond, 2*time.Second, 4*time.Second)),
		MidSync: r.IntN(2) == 0,
		Seed:    r.Uint64(),
	}
}

// clash reports whether two faults together ask more than the promises give.
func (s *Scenario) clash(f, g Fault) bool {
	// One lost disk leaves every journal a majority of its replicas; two may not.
	// And on three nodes, one that reboots needs the word of both other disks.
	return f.Kind.losesDisk && (g.Kind.losesDisk || g.Kind.reboots && s.Nodes == 3 && !slices.Equal(f.Victims, g.Victims))
}

func (s Scenario) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "seed %d: %d nodes (%d at first), %d shards of %d replicas, log limit %d, %d jobs/s, network %+v, syncs up to %v, skew up to %v, lease off: %v",
		s.Seed, s.Nodes, s.Founders, s.Shards, s.Replicas, s.LogBytes, s.Rate, s.Network, s.SyncTime, s.Skew, s.NoLease)
	fmt.Fprintf(&b, ", hostility %+v", s.Hostility)
	if s.Pressure {
		fmt.Fprintf(&b, ", under pressure, disk limit %d MiB, eager: %v", s.DiskBytes>>20, s.Eager)
	}
	for i, round := range s.Rounds {
		for _, f := range round.Faults {
			fmt.Fprintf(&b, "\n  round %d, at %.2fs for %.2fs: %s %v", i+1, f.At.Seconds(), f.For.Seconds(), f.Kind.name, each(f.Victims, nodeName))
		}
	}
	return b.String()
}

func pick[T any](r *rand.Rand, from ...T) T { return from[r.IntN(len(from))] }

func between(r *rand.Rand, least, most time.Duration) time.Duration {
	return least + time.Duration(r.Int64N(int64(most-least)+1))
}

func each[T, U any](list []T, f func(T) U) []U {
	out := make([]U, len(list))
	for i, v := range list {
		out[i] = f(v)
	}
	return out
}
