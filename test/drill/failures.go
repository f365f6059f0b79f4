package drill

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/checker"
)

// The targets.
const (
	longestWait   = 5 * time.Second        // of a displaced actor, from the fault
	bystandersP99 = 50 * time.Millisecond  // during a fault
	stall         = 500 * time.Millisecond // the most that a planned move may cost
	coldStartTime = 30 * time.Second

	// shock is the time after a fault that gets a percentile of its own. Over a
	// long fault, the quiet seconds would hide the bad ones.
	shock = 10 * time.Second
)

// pause stops a busy host, which wakes believing that its actors are still its own.
// That it forks nothing and serves nothing stale is the checker's verdict.
func pause(s *stage) {
	crowd := s.activate(s.volleys, s.onVictims("crowd-", s.Crowd))
	s.begin()
	victim, others := s.read(s.struck), s.read(s.spared)
	s.strike()
	s.volleys.volley(crowd, s.faulted)
	s.heal()
	stream, volleys := s.end()
	woken, others := s.read(s.struck).since(victim), s.read(s.spared).since(others)

	s.judgeDisplaced(stream, volleys)
	s.judgeBystanders(stream, others)
	s.count(Noted, "turns that the woken host ran and could not save", woken.sum("host_turns_abandoned_total")+woken.sum("host_turns_rejected_total"), 0)
	s.count(Noted, "times that it found its lease gone", woken.sum("lease_lapses_total"), 0)
	s.count(Target, "shards that it did not take back", max(0, -woken.sum("host_shards")), 0)
	s.time(Target, "longest wait as it took them back", stream.of(displaced).between(s.healed, s.ended).wait(1), stall)
}

// storm kills hosts, and sends to all their active actors at once.
func storm(s *stage) {
	crowd := s.activate(s.volleys, s.onVictims("crowd-", s.Crowd*len(s.victims)))
	s.weather(crowd)
}

func (s *stage) weather(crowd []spot) {
	if len(crowd) == 0 && s.Crowd > 0 {
		s.try(errors.New("the victims host no shard, so their death is no storm"))
	}
	s.begin()
	others := s.read(s.spared)
	s.strike()
	s.volleys.volley(crowd, s.faulted)
	rebuilt := s.await(s.faulted.Add(s.hold), func(view api.Cluster) bool {
		return !slices.ContainsFunc(view.Nodes, func(n api.Node) bool { return n.Replicas > 0 && slices.Contains(s.victims, n.Name) })
	})
	if rebuilt {
		s.note("replicas rebuilt, the grace period included", time.Since(s.faulted))
	}
	s.heal()
	others = s.read(s.spared).since(others)
	stream, volleys := s.end()

	s.count(Noted, "actors in the volley", float64(len(crowd)), 0)
	s.judgeDisplaced(stream, volleys)
	s.judgeBystanders(stream, others)
	s.find(Finding{Name: "copied to rebuild replicas", Value: others.sum("replication_snapshot_received_bytes_total") / (1 << 20), Unit: " MiB"})
	s.note("longest wait as the victims took their share back", stream.between(s.healed, s.ended).wait(1))
}

// stormOnSlowDisks also shows that they were slow.
func stormOnSlowDisks(s *stage) {
	before := s.read(s.spared)
	storm(s)
	growth := s.read(s.spared).since(before)
	seconds := growth.sum("disk_sync_duration_seconds_sum") / max(growth.sum("disk_sync_duration_seconds_count"), 1)
	s.note("a sync, mean", time.Duration(seconds*float64(time.Second)))
}

// stormWithTimers has a timer fall due on each of a great many actors, in the
// second in which a host dies.
func stormWithTimers(s *stage) {
	const slowestSetting, sampled = 8000, 5000 // a second; and in all
	crowd := s.activate(s.volleys, s.onVictims("crowd-", s.Crowd))
	if s.at.IsZero() {
		s.at = time.Now().Add(2*calm + time.Duration(s.Timers)*time.Second/slowestSetting)
	}
	due := func(i int) int64 { return s.at.UnixMilli() + int64(i%1000) }
	timed := s.chart.spots(s.prefix+"timer-", s.Timers, func(int) bool { return true })
	s.try(s.volleys.prepare(s.ctx, timed, "set_deadline", func(i int) json.RawMessage {
		return fmt.Appendf(nil, `{"name":"due","due_ms":%d}`, due(i))
	}))
	s.weather(crowd)

	// Keys are hashed, so the first are a fair sample. The victim's are all read.
	var sample []int
	for i, to := range timed {
		if i < sampled || s.fates[to.shard] != bystander {
			sample = append(sample, i)
		}
	}
	reader, err := s.newSender(s.spared, nil)
	if s.try(err); err != nil {
		return
	}
	defer reader.Close()
	ctx, cancel := context.WithTimeout(s.ctx, patience)
	defer cancel()
	var mu sync.Mutex
	var firings probes
	inParallel(len(sample), func(n int) {
		i := sample[n]
		var fired []int64
		for turn, err := range reader.History(ctx, shipment, timed[i].key, 2) {
			if err == nil {
				fired = append(fired, turn.TimeMs)
			}
		}
		if len(fired) == 1 && fired[0] >= due(i) {
			mu.Lock()
			defer mu.Unlock()
			firings = append(firings, probe{s.fates[timed[i].shard], time.UnixMilli(due(i)), time.UnixMilli(fired[0])})
		}
	})
	s.count(Noted, "timers due in that second", float64(len(timed)), 0)
	s.count(Noted, "of which read back", float64(len(sample)), 0)
	s.count(Promise, "of which did not fire once, at or after their time", float64(len(sample)-len(firings)), 0)
	s.note("bystanders' timers, p99 of lateness", firings.of(bystander).wait(0.99))
	s.time(Promise, "the latest timer", firings.wait(1), checker.ResumeWithin)
}

// split cuts the cluster in two. Once the smaller side must have stopped, every
// shard is tried, so that "all serve" is not said of a sample.
func split(s *stage) {
	const readingTime = 2 * time.Second
	everywhere := s.activate(s.volleys, s.chart.everyShard(s.prefix+"everywhere-"))
	s.begin()
	larger := s.read(s.spared)
	s.strike()
	stopped := s.faulted.Add(checker.StopWithin)
	s.sleepUntil(stopped)
	smaller := s.read(s.struck)
	s.volleys.volley(everywhere, time.Now())
	s.sleepUntil(s.faulted.Add(s.hold - readingTime))
	smaller, larger = s.read(s.struck).since(smaller), s.read(s.spared).since(larger)
	s.heal()
	stream, volleys := s.end()
	all := slices.Concat(stream, volleys)

	s.find(Finding{Name: "shards stranded", Value: 100 * float64(len(volleys.of(stranded))) / float64(len(everywhere)), Unit: "%"})
	s.time(Promise, "the smaller side's last answer", s.lastServedByVictims(), checker.StopWithin)
	s.count(Promise, "turns that it committed after 5 s", smaller.sum("host_turns_total"), 0)
	early := slices.DeleteFunc(all.of(stranded).between(stopped, s.healed), func(p probe) bool { return p.answered.After(s.healed.Add(-s.clockError)) })
	s.count(Promise, "answers from stranded shards after 5 s", float64(len(early)), 0)
	s.note("longest wait of a displaced actor", stream.of(displaced).between(s.began, s.healed).wait(1))
	working := slices.Concat(volleys, stream.between(s.began, stopped)).of(bystander, displaced)
	s.time(Promise, "every shard of the larger side has served", working.lastAfter(s.faulted), checker.ResumeWithin)
	s.note("bystanders' p99 before", stream.of(bystander).between(s.began, s.faulted).wait(0.99))
	s.time(Target, "the larger side's p99, from 10 s until the heal", stream.of(bystander, displaced).between(s.faulted.Add(shock), s.healed).wait(0.99), bystandersP99)
	s.count(Target, "lapses of a lease on the larger side", larger.sum("lease_lapses_total"), 0)
	s.time(Promise, "every shard has served after the heal", all.between(s.began, s.healed).lastAfter(s.healed), checker.ResumeWithin)
	most, _ := s.stream.hostChanges()
	s.count(Noted, "changes of one shard's host, most", float64(most), 0)
}

func (s *stage) lastServedByVictims() (last time.Duration) {
	f := s.history.Faults[0]
	see := func(e checker.Exchange) {
		if e.Served() && e.Return < f.End && slices.Contains(s.victims, e.Node) {
			last = max(last, e.Return-f.Start)
		}
	}
	for _, send := range s.history.Sends {
		see(send.Exchange)
	}
	for _, read := range s.history.Reads {
		see(read.Exchange)
	}
	return last
}

// coldStart kills every node, starts all again, and waits for every shard.
func coldStart(s *stage) {
	everywhere := s.activate(s.volleys, s.chart.everyShard(s.prefix+"everywhere-"))
	s.begin()
	s.strike()
	s.heal()
	s.volleys.volley(everywhere, s.healed)
	_, volleys := s.end()
	s.time(Target, "every shard has served after the start", volleys.lastAfter(s.healed), coldStartTime)
}

func (s *stage) judgeDisplaced(stream, volleys probes) {
	waits := slices.Concat(stream.between(s.began, s.healed), volleys).of(displaced)
	s.time(Target, "longest wait of a displaced actor", waits.wait(1), longestWait)
}

// judgeBystanders is given the growth of the spared nodes' metrics.
func (s *stage) judgeBystanders(stream probes, spared readings) {
	stream = stream.of(bystander)
	s.note("bystanders' p99 before", stream.between(s.began, s.faulted).wait(0.99))
	s.time(Target, "bystanders' p99 in the first 10 s", stream.between(s.faulted, s.faulted.Add(shock)).wait(0.99), bystandersP99)
	s.time(Target, "bystanders' p99 from the fault to the end", stream.between(s.faulted, s.ended).wait(0.99), bystandersP99)
	s.count(Target, "healthy nodes that any one node took for dead", max(0, spared.max("gossip_departures_total")-float64(len(s.victims))), 0)
	s.count(Target, "lapses of a healthy node's lease", spared.sum("lease_lapses_total"), 0)
}
