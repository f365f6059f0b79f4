package sim

import (
	"math/rand/v2"
	"time"
)

// A vote that was not saved does harm only if its voter restarts before it has the winner's first entry, and then
// votes for another in the same term. Chance does not line that up, so the seeds from ballotSeeds to slowSyncSeeds have only these rounds.
const ballotSeeds = 3_000_000

func (s *Scenario) aimAtBallots(r *rand.Rand) {
	s.Nodes, s.Founders, s.Replicas, s.Shards, s.Lies, s.NoLease = 3, 3, 3, 6, false, true
	s.Hostility, s.Rounds, s.CheckRaft = Hostility{}, nil, true
	for range 4 {
		s.Rounds = append(s.Rounds, restartBetweenBallots(r, r.Perm(s.Nodes)))
	}
}

// restartBetweenBallots cuts one node off, so that the others hold elections. The first is far away, which
// leaves time between a vote for it and its first entry. Then the voter restarts, and meets only the one that was cut off.
func restartBetweenBallots(r *rand.Rand, n []int) Round {
	const begin = time.Second
	restart := begin + between(r, 1500*time.Millisecond, 4*time.Second)
	return Round{Storm: true, Faults: []Fault{
		{Kind: farAway, Victims: n[:1], At: begin, For: restart - begin},
		{Kind: kindNamed("cut"), Victims: n[1:2], At: begin, For: restart - begin},
		{Kind: kindNamed("kill"), Victims: n[2:], At: restart, For: 50 * time.Millisecond},
		{Kind: kindNamed("cut"), Victims: n[:1], At: restart, For: 8 * time.Second},
	}}
}
