package placement

import (
	"fmt"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// A Rule is why a shard changes hosts.
type Rule string

// The last two give a shard back to its first replica.
const (
	RuleGrey      Rule = "grey"      // its host's machine is far worse than the median
	RuleMachine   Rule = "machine"   // its host is lastingly slower, in a way that load does not explain
	RuleSlower    Rule = "slower"    // its host is lastingly slower, perhaps for its load
	RuleBusier    Rule = "busier"    // its host has many more turns
	RuleProbation Rule = "probation" // its first replica has been well for long enough
	RuleOutage    Rule = "outage"    // its first replica is well, and the survivors of a fault need it
)

// A Decision is one change of host, with the figures that led to it.
type Decision struct {
	Rule                 Rule
	From, To             ident.Node
	FromHealth, ToHealth Health
}

// Decisions returns the reasons for the last result of [HostBalancer.Next] or [HostBalancer.Glance], each with its shards.
func (b *HostBalancer) Decisions() map[Decision][]ident.Shard { return b.decisions }

type decisions map[Decision][]ident.Shard

func (ds decisions) add(s *Shard, rule Rule, from, to ident.Node, of healths) {
	d := Decision{rule, from, to, of[from], of[to]}
	ds[d] = append(ds[d], s.ID)
}

func (h Health) String() string {
	idle := "unknown"
	if h.Idle != nil {
		idle = fmt.Sprintf("%.2f", *h.Idle)
	}
	return fmt.Sprintf("running %.2f, waiting %.2f, idle %s, sync %v, overloaded %t, turns/s %.0f",
		h.Running, h.Waiting, idle, h.Sync.Round(10*time.Microsecond), h.Overloaded, h.Turns)
}
