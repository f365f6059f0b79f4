package drill

import "time"

// idle measures what a node costs while nothing is asked of it. Caches keep what
// they have, so its memory means most on a cluster that has just started.
func idle(s *stage) {
	const cpuPercent, memoryMiB, gossipKBs = 4, 200, 100 // the targets
	s.sleepUntil(time.Now().Add(s.hold / 3))
	before, began := s.read(s.spared), time.Now()
	s.sleepUntil(began.Add(s.hold))
	now, seconds := s.read(s.spared), time.Since(began).Seconds()
	growth := now.since(before)

	s.find(Finding{"CPU, mean", 100 * growth.mean("process_cpu_seconds_total") / seconds, "% of a core", Target, cpuPercent})
	s.find(Finding{"CPU, most", 100 * growth.max("process_cpu_seconds_total") / seconds, "% of a core", Noted, 0})
	s.find(Finding{"memory, mean", now.mean("process_resident_memory_bytes") / (1 << 20), " MiB", Noted, 0})
	s.find(Finding{"memory, most", now.max("process_resident_memory_bytes") / (1 << 20), " MiB", Target, memoryMiB})
	s.count(Noted, "connections, mean", now.mean("transport_connections"), 0)
	s.count(Noted, "connections, most", now.max("transport_connections"), 0)
	s.find(Finding{"gossip sent, mean", growth.mean("gossip_sent_bytes_total") / seconds / 1000, " kB/s", Target, gossipKBs})
	s.count(Target, "nodes that any one node took for dead", growth.max("gossip_departures_total"), 0)
}
