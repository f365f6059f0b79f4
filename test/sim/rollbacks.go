package sim

import (
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/test/memnet"
)

// A disk that goes back to just before its last writes is one that no mark convicts. It loses a turn
// only if a replica lags, and the one that has the turn is slow to say so. Chance does not line that
// up, so the seeds from rollbackSeeds to hugeSeeds have only these rounds.
const rollbackSeeds = 1_000_000

// rollbackStream is a random stream that no machine has.
const rollbackStream = restartStream + 1

// Each is given the nodes in some order: the keeper, the laggard, and then those that may forget.
var rollbacks = []struct {
	name string
	draw func(s *Scenario, r *rand.Rand, n []int) Round
}{
	{"in a power cut", rollBackInAPowerCut},
	{"during a cut", rollBackDuringACut},
}

func (s *Scenario) aimAtRollbacks(r *rand.Rand) {
	s.Nodes, s.Replicas, s.Lies, s.Hostility, s.Rounds = pick(r, 3, 4, 5, 5, 5), 3, false, Hostility{}, nil
	if s.Founders = min(s.Founders, s.Nodes); s.Nodes == 5 && r.IntN(3) == 0 {
		s.Replicas = 5
	}
	for range 2 {
		s.Rounds = append(s.Rounds, pick(r, rollbacks...).draw(s, r, r.Perm(s.Nodes)))
	}
}

// losesLast copies the victims' disks, lets them run for that long, and then boots them from the copies.
func losesLast(writes time.Duration) *Kind {
	return &Kind{name: "last writes lost", exclusive: true, reboots: true, losesDisk: true, do: func(k *strike) {
		k.each(func(m *machine) { m.disk.backUp() })
		time.Sleep(writes)
		restoreAfter((*machine).powerOff)(k)
	}}
}

var farAway = &Kind{name: "far away", do: degrade(memnet.Conditions{Delay: 250 * time.Millisecond})}

// rollBackInAPowerCut takes the keeper's power too, before it has saved what it heard last.
// The copy is made as a sync begins, and the power lasts about long enough to answer a client.
func rollBackInAPowerCut(s *Scenario, r *rand.Rand, n []int) Round {
	const trap, dark = 4 * time.Second, time.Second
	last := between(r, s.SyncTime/2, s.SyncTime+2*s.Network.Delay+s.Network.Jitter)
	var cut atomic.Bool // a channel made here would be outside the run's virtual time
	forget := &Kind{name: "last write lost", exclusive: true, reboots: true, losesDisk: true, do: func(k *strike) {
		time.AfterFunc(last, func() { cut.Store(true) })
		losesLast(last).do(k)
	}}
	likewise := &Kind{name: "power loss with it", exclusive: true, reboots: true, do: func(k *strike) {
		for !cut.Swap(false) {
			time.Sleep(200 * time.Microsecond)
		}
		downBy((*machine).powerOff)(k)
	}}
	return Round{Storm: true, Faults: []Fault{
		{Kind: kindNamed("kill"), Victims: n[1:2], At: time.Second, For: trap},
		{Kind: forget, Victims: n[2:3], At: trap, For: dark, MidSync: true},
		{Kind: likewise, Victims: n[:1], At: trap, For: dark},
		{Kind: farAway, Victims: n[:1], At: trap + dark, For: 5 * time.Second},
	}}
}

// rollBackDuringACut leaves a bare majority of the replicas to commit by themselves. Then all of
// those but the keeper go back to the start of the cut, and rejoin the others without it.
func rollBackDuringACut(s *Scenario, r *rand.Rand, n []int) Round {
	forgetful := n[2 : 2+min(s.Replicas, s.Nodes)/2]
	apart := between(r, 500*time.Millisecond, 2*time.Second)
	return Round{Storm: true, Faults: []Fault{
		{Kind: apartFromTheRest, Victims: append([]int{n[0]}, forgetful...), At: time.Second, For: apart + 100*time.Millisecond},
		{Kind: losesLast(apart), Victims: forgetful, At: time.Second, For: 200 * time.Millisecond},
		{Kind: kindNamed("cut"), Victims: n[:1], At: time.Second + apart, For: 8 * time.Second},
	}}
}

// apartFromTheRest is a cut whose victims may be the majority.
var apartFromTheRest = &Kind{name: "apart", do: func(k *strike) {
	k.impair(k.For, func() { k.net.Cut(k.victims, k.others) })
}}
