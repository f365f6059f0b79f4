package sim

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// In other seeds a sync is over within 30 ms, so hardly a fault falls between a word and the write that it rests
// on. In those from slowSyncSeeds on, single nodes have syncs that outlast an election. They are killed inside
// those, just after some kind of message has left them, while other faults cause elections, snapshots and moves.
//
// Nothing here favours one kind of message, or one order of faults. The bug to find is the next one.
const slowSyncSeeds = 4_000_000

func (s *Scenario) aimAtSlowSyncs(r *rand.Rand) {
	s.Nodes, s.Replicas, s.Shards, s.Rate = pick(r, 3, 3, 3, 4, 5, 5, 5), 3, pick(r, 2, 3, 6), 10
	if s.Nodes == 5 && r.IntN(3) > 0 {
		s.Replicas = 5
	}
	s.Founders = pick(r, s.Nodes, s.Nodes, 1+r.IntN(s.Nodes))
	s.Hostility, s.Rounds, s.CheckRaft = Hostility{}, nil, true

	others := each([]string{"kill", "graceful stop", "pause", "power loss", "empty disk", "cut", "cut outbound", "cut inbound", "partial cut"}, kindNamed)
	for range 4 {
		storm := s.drawStorm(r, append(others, slowSyncs))
		if r.IntN(4) == 0 { // long enough for a lease to lapse, or for replicas to be rebuilt elsewhere
			storm.Faults[0].For = between(r, 6*time.Second, repairAfter+4*time.Second)
		}
		for range 2 + r.IntN(4) {
			f := s.drawFault(r, []*Kind{killInSync, killInSync, powerLossInSync})
			f.At, f.For = between(r, 0, stormLength), between(r, time.Second, 5*time.Second)
			if !slices.ContainsFunc(storm.Faults, func(g Fault) bool { return s.clash(g, f) }) {
				storm.Faults = append(storm.Faults, f)
			}
		}
		slices.SortFunc(storm.Faults, func(f, g Fault) int { return cmp.Compare(f.At, g.At) })
		s.Rounds = append(s.Rounds, storm)
	}
}

var (
	slowSyncs = &Kind{name: "slow syncs", victims: one, exclusive: true, do: func(k *strike) {
		k.machines[0].disk.slowDown(drawSlowSync(k.rand))
		k.wait()
		k.machines[0].disk.slowDown(0)
	}}
	killInSync      = &Kind{name: "kill in a slow sync", victims: one, exclusive: true, do: strikeInSync((*machine).kill)}
	powerLossInSync = &Kind{name: "power loss in a slow sync", victims: one, exclusive: true, reboots: true, do: strikeInSync((*machine).powerOff)}
)

// drawSlowSync goes beyond the 2 s after which a node knows that its disk has stalled.
func drawSlowSync(r *rand.Rand) time.Duration {
	return between(r, 50*time.Millisecond, pick(r, 300*time.Millisecond, 2*time.Second, 3*time.Second))
}

// messageKinds are all that Raft sends.
var messageKinds = []raftpb.MessageType{
	raftpb.MsgPreVote, raftpb.MsgPreVoteResp, raftpb.MsgVote, raftpb.MsgVoteResp, raftpb.MsgTimeoutNow,
	raftpb.MsgApp, raftpb.MsgAppResp, raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp,
}

// trap waits for a node to send a kind of message.
type trap struct {
	kind   raftpb.MessageType
	sprung chan struct{}
}

// strikeInSync slows the victim's disk until it sends a kind of message, or the fault's time is up. The victim is
// stopped at once, or when the answers have come, or later in that sync. It is soon back, while its peers still remember.
func strikeInSync(stop func(*machine)) func(*strike) {
	return func(k *strike) {
		m, slow := k.machines[0], drawSlowSync(k.rand)
		t := &trap{pick(k.rand, messageKinds...), make(chan struct{}, 1)}
		m.disk.slowDown(slow)
		m.trap.Store(t)
		select {
		case <-t.sprung:
			k.log.Warn("SPRUNG", "node", m.name, "by", t.kind, "syncs", slow)
		case <-time.After(k.For):
		}
		m.trap.Store(nil)
		roundTrip := 2*(k.Network.Delay+k.Network.Jitter) + k.SyncTime
		time.Sleep(between(k.rand, 0, pick(k.rand, time.Microsecond, 2*roundTrip, slow)))
		stop(m)
		m.disk.slowDown(0)
		time.Sleep(between(k.rand, 0, 300*time.Millisecond))
		m.start()
	}
}
