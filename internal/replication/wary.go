package replication

// When the kernels or the network under all of a shard's replicas are overloaded, no node need
// feel starved, and each leader in turn would take the lateness for its own bad link. So lateness
// moves a shard once. Whoever succeeds a late leader is wary: if it is late too, the move was no
// cure, and it keeps the shard. It does not limp or yield, and asks its followers for the leniency
// that they show a starved leader, until its commits have been prompt for [maxLateness] ticks.

// waryAtMost ends that in any case, since two leaders running may really have had bad links.
const waryAtMost tick = 3000

// wariness is a replica's part in that.
type wariness struct {
	leaderLate bool // the last leader said so, or its news was stale
	waryUntil  tick
}

func (g *group) wary(now tick) bool { return now < g.waryUntil }

// inheritWariness runs at every change of role.
func (g *group) inheritWariness(leads bool, now tick) {
	if g.waryUntil = 0; leads && g.leaderLate {
		g.waryUntil = now + maxLateness
	}
	g.leaderLate = g.leaderLate && !leads
}

// stayWary runs at each of a leader's late ticks.
func (g *group) stayWary(now tick) {
	if g.wary(now) {
		g.waryUntil = min(now+maxLateness, g.roleSince+waryAtMost)
	}
}
