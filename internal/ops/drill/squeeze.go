package drill

import (
	"cmp"
	"errors"
	"os"
	"runtime"
	"time"

	"github.com/prometheus/procfs"

	"github.com/keelhaul/keelhaul/internal/ops/chaos/checker"
)

// squeezeLoad is in events a second for each of the nodes' cores. It takes about half of them.
const squeezeLoad = 500

// squeeze keeps all nodes to a third of their cores for a while. The load is the hardest to recover under: each
// event is a plain HTTP request that names the one before it in Keelhaul-After, and is retried with no regard to the others.
func squeeze(s *stage) {
	all, err := ownCores()
	if s.try(err); err != nil {
		return
	}
	ours, theirs := all[len(all)/4*3:], all[:len(all)/4*3]
	hands := squeezingHands{s, theirs}
	s.try(errors.Join(pin(os.Getpid(), coreList(ours)), hands.heal()))
	runtime.SetDefaultGOMAXPROCS()
	defer func() { s.try(errors.Join(pin(os.Getpid(), coreList(all)), hands.keepTo(all))) }()

	s.hands, s.Load, s.plainLoad, s.chainedLoad = hands, cmp.Or(s.Load, squeezeLoad*len(theirs)), true, true
	s.begin()
	s.at = s.began.Add(2 * calm)
	last := s.read(s.spared)
	noteCost := func(when string) {
		now := s.read(s.spared)
		growth := now.since(last)
		s.find(Finding{Name: "CPU for each turn " + when, Value: 1e6 * growth.sum("process_cpu_seconds_total") / max(growth.sum("host_turns_total"), 1), Unit: " µs"})
		last = now
	}
	s.sleepUntil(s.at.Add(-2 * time.Second))
	noteCost("before")
	s.strike()
	s.heal()
	noteCost("during the squeeze")
	s.sleepUntil(s.healed.Add(checker.ResumeWithin))
	noteCost("in the 15 s after")
	stream, _ := s.end()
	s.time(Promise, "every shard has served after the heal", stream.between(s.began, s.healed).lastAfter(s.healed), checker.ResumeWithin)
	_, changes := s.stream.hostChanges()
	s.count(Noted, "changes of host", float64(changes), 0)
}

func ownCores() (cores []int, _ error) {
	self, err := procfs.Self()
	if err != nil {
		return nil, err
	}
	status, err := self.NewStatus()
	for _, core := range status.CpusAllowedList {
		cores = append(cores, int(core))
	}
	if len(cores) < 4 {
		return nil, errors.Join(err, errors.New("a squeeze needs Linux, and four cores or more"))
	}
	return cores, nil
}

type squeezingHands struct {
	*stage
	cores []int
}

func (h squeezingHands) strike() error { return h.keepTo(h.cores[:len(h.cores)/3]) }
func (h squeezingHands) heal() error   { return h.keepTo(h.cores) }

func (h squeezingHands) keepTo(cores []int) error {
	errs := make([]error, len(h.local.Nodes))
	inParallel(len(errs), func(i int) { errs[i] = pin(h.local.Nodes[i].PID(), coreList(cores)) })
	return errors.Join(errs...)
}
