package placement

import "github.com/keelhaul/keelhaul/internal/base/ident"

// recall gives shards back early while one of their replicas is away. No probation is served then, but the survivors
// of a busy cluster need every sound machine. A shard goes only from a host that is hard at work, and that still has
// as much as its first replica afterwards. A node gets one in each sample, since its actors come cold.
func (b *HostBalancer) recall(t *Table, h hosting, changes StandIns) {
	latest := b.latest()
	present := func(n ident.Node) bool { _, there := latest[n]; return there }
	carried := make(map[ident.Node]float64) // unlike h.load, with what each has from those that are away
	for i := range t.Shards {
		carried[Host(&t.Shards[i], present)] += h.rate[t.Shards[i].ID]
	}
	fit, given := make(map[ident.Shard]int), make(map[ident.Node]bool)
	for i := range t.Shards {
		s := &t.Shards[i]
		if s.StandIn == 0 || !b.wellInOutage(s) {
			continue
		}
		fit[s.ID] = b.fit[s.ID] + 1
		first, host, rate := s.Replicas[0], Host(s, present), h.rate[s.ID]
		if fit[s.ID] < slowSamples<<(2*b.records[first].relapses) || given[first] || busy(s) ||
			!latest[host].hardAtWork() || carried[first]+rate > carried[host]-rate {
			continue
		}
		b.giveBack(s, host, RuleOutage, h, changes)
		carried[host], carried[first], given[first] = carried[host]-rate, carried[first]+rate, true
	}
	b.fit = fit
}

// wellInOutage reports whether a replica of a shard is away, while its first is as well as the one that hosts it.
func (b *HostBalancer) wellInOutage(s *Shard) bool {
	first, latest := s.Replicas[0], b.latest()
	host := Host(s, func(n ident.Node) bool { return b.reported(1, n) })
	return !b.reported(1, s.Replicas...) && b.reported(1, first) &&
		!latest[first].Overloaded && !b.glances.grey(first) && !narrow.slower(latest[first], latest[host]) &&
		!latest[first].starvedBeside(latest[host], narrow.slowness)
}
