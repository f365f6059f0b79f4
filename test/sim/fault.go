package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/ops/chaos/checker"
)

// Kind is a kind of fault, with what the promises expect under it.
type Kind struct {
	name     string
	minNodes int
	victims  func(r *rand.Rand, nodes int) int // how many
	// do inflicts the fault, waits out its length, and undoes it.
	do func(*strike)

	exclusive bool // it needs its victims' processes and disks to itself
	reboots   bool // its victims may lose their pages
	losesDisk bool
	minority  bool // its victims have no two-way contact with a majority
}

// strike is a fault in progress.
type strike struct {
	*simulation
	Fault
	rand            *rand.Rand
	machines        []*machine
	victims, others []string // IP addresses
	record          checker.Fault
}

// inflict waits for the fault's time, plays it to its end, and describes it for the checker.
func (s *simulation) inflict(f Fault, storm bool) checker.Fault {
	k := &strike{simulation: s, Fault: f, rand: env.Seeded(f.Seed, 0)}
	for i, m := range s.machines {
		if slices.Contains(f.Victims, i) {
			k.machines, k.victims = append(k.machines, m), append(k.victims, m.ip)
		} else {
			k.others = append(k.others, m.ip)
		}
	}

	time.Sleep(f.At)
	if f.Kind.exclusive {
		for _, m := range k.machines { // in order, so two faults never wait for each other
			m.busy <- struct{}{}
			defer func() { <-m.busy }()
		}
	}
	if f.MidSync {
		select {
		case <-k.machines[0].disk.syncing:
		case <-time.After(500 * time.Millisecond):
		}
	}

	spare := (min(s.Replicas, s.Nodes) - 1) / 2
	k.record = checker.Fault{
		Kind: f.Kind.name, Nodes: each(f.Victims, nodeName), Start: s.recorder.Now(),
		Outage: storm || s.NoLease || len(f.Victims) > spare, LostDisk: f.Kind.losesDisk,
	}
	if f.Kind.minority && !s.NoLease {
		k.record.Minority = k.record.Nodes
	}
	s.log.Warn("FAULT", "kind", f.Kind.name, "nodes", k.record.Nodes, "for", f.For)
	outdated := slices.DeleteFunc(slices.Clone(k.machines), (*machine).upgraded)
	f.Kind.do(k)
	k.record.Upgrade = slices.ContainsFunc(outdated, (*machine).upgraded)
	if s.recorder.Now()-k.record.Start >= repairAfter {
		for _, m := range s.machines { // under a partial cut, anyone may be taken for dead
			m.mayChange.Store(true)
		}
	}
	k.record.End = s.recorder.Now()
	s.log.Warn("HEALED", "kind", f.Kind.name, "nodes", k.record.Nodes)
	return k.record
}

func (k *strike) wait() { time.Sleep(k.For) }

func (k *strike) each(f func(*machine)) {
	for _, m := range k.machines {
		f(m)
	}
}

// impairment is a change to the network. It can only be healed all at once, so
// those that remain in force are then made again.
type impairment struct{ apply func() }

func (s *simulation) impair(length time.Duration, apply func()) {
	own := &impairment{apply}
	s.mu.Lock()
	s.impairs = append(s.impairs, own)
	apply()
	s.mu.Unlock()

	time.Sleep(length)

	s.mu.Lock()
	defer s.mu.Unlock()
	s.impairs = slices.DeleteFunc(s.impairs, func(i *impairment) bool { return i == own })
	s.net.Heal()
	for _, i := range s.impairs {
		i.apply()
	}
}
