package sim

import (
	"math/rand/v2"
	"time"

	"github.com/keelhaul/keelhaul/test/memnet"
)

// A disk that goes back to just before its last writes is one that no mark convicts. It loses a turn
// only if a replica lags, and the one that has the turn is slow to say so. Chance does not line that
// up, so some runs end with one of these rounds.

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

func (s *Scenario) drawRollback(r *rand.Rand) Round {
	return pick(r, rollbacks...).draw(s, r, r.Perm(s.Nodes))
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
func rollBackInAPowerCut(_ *Scenario, r *rand.Rand, n []int) Round {
	const trap, dark = 4 * time.Second, time.Second
	last := between(r, 10*time.Millisecond, 100*time.Millisecond)
	return Round{Storm: true, Faults: []Fault{
		{Kind: kindNamed("kill"), Victims: n[1:2], At: time.Second, For: trap},
		{Kind: losesLast(last), Victims: n[2:3], At: trap - last, For: dark},
		{Kind: kindNamed("power loss"), Victims: n[:1], At: trap, For: dark},
		{Kind: farAway, Victims: n[:1], At: trap, For: 6 * time.Second},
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
