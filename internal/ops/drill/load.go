package drill

import (
	"errors"
	"fmt"
	"net/http"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/ops/bench"
	"github.com/keelhaul/keelhaul/internal/ops/chaos/checker"
)

// The load has the proportions of Parcelwise's own, at any rate.
const (
	leastLoad   = 100 // events a second
	loadClients = 16
	keysPerRate = 25  // active shipments for each event a second
	busiestKey  = 200 // events a second
	// queueSeconds of the load may be unanswered. A client lets stranded shards have half.
	queueSeconds = 100
	// plainConnections is the most requests that a load by plain HTTP has under way.
	plainConnections = 8000
	// With more than connectionsPerCore, a load with a backlog times out on its own handshakes, whatever the nodes do.
	connectionsPerCore = 1000
	// loadLead is for the clients to connect.
	loadLead = calm / 2
)

// carryLoad puts Parcelwise's traffic on the cluster, from before the fault until all
// should serve again. The timed sends alone leave the nodes idle, and build up no
// backlog to speak of. The function that it returns waits for the load, and judges it.
func (s *stage) carryLoad() (finish func()) {
	if s.Load == 0 {
		return func() {}
	}
	w := bench.Default()
	w.Run, w.Parts, w.Rate, w.MaxKeyRate = s.prefix+"load", loadClients, s.Load, busiestKey
	w.Keys, w.Window = s.Load*keysPerRate, s.Load*queueSeconds/loadClients
	w.Duration = calm - loadLead + s.hold + checker.ResumeWithin
	start, urls := time.Now().Add(loadLead), s.seeds
	if s.plainLoad {
		w.Via, w.Mix.Read, w.EveryFee, urls = bench.ViaBalancer, 100, true, slices.Concat(s.spared, s.struck)
		w.Parts, w.Window, w.Connections = 1, 2*s.Load*queueSeconds, plainConnections
		start = time.Now().Add(time.Second)           // it is one client, whose first seconds go to handshakes
		w.Duration += loadLead + checker.ResumeWithin // an outage that feeds on the load must have time to show it
	}
	if w.Chained = s.chainedLoad; w.Chained {
		w.Mix.Read, w.Duration = bench.Default().Mix.Read, w.Duration+calm
		w.Connections = min(w.Connections, connectionsPerCore*runtime.GOMAXPROCS(0))
	}

	parts, errs := make([]*bench.Result, w.Parts), make([]error, w.Parts)
	var clients sync.WaitGroup
	for i := range parts {
		config := bench.Config{Workload: w, URLs: urls, Credentials: s.credentials, Dial: s.dial, Part: i + 1, Start: start}
		clients.Go(func() { parts[i], errs[i] = bench.Run(s.ctx, config) })
	}
	return func() {
		clients.Wait()
		s.try(errors.Join(append(errs, s.judgeLoad(parts))...))
	}
}

func (s *stage) judgeLoad(parts []*bench.Result) error {
	if slices.Contains(parts, nil) {
		return errors.New("the load did not run to its end")
	}
	load, err := bench.Merge(parts)
	if err != nil {
		return err
	}
	s.count(Noted, "events of the load", float64(load.Counts.AllEvents), 0)
	s.count(Noted, "and those that its clients had no room to queue", float64(load.Counts.Unsent), 0)
	s.count(Promise, "wrong answers to the load", float64(load.Wrong), 0)
	if s.plainLoad {
		after := load.RecoveryFrom(s.healed)
		s.time(Target, "its whole backlog answered after the heal, within", after.Backlog, checker.ResumeWithin)
		s.time(Target, "every fee from before the heal charged, within", after.Charged, checker.ResumeWithin)
		s.note("its p99 under a second again, within", after.Slow)
		a := load.Attempts
		s.count(Noted, "its attempts", float64(a.Total()), 0)
		s.count(Noted, "of which answered 425", float64(a.ByStatus[http.StatusTooEarly]), 0)
		s.count(Noted, "of which answered 429", float64(a.ByStatus[http.StatusTooManyRequests]), 0)
		s.count(Noted, "of which answered 503", float64(a.ByStatus[http.StatusServiceUnavailable]), 0)
		s.count(Target, "of which not answered within their Keelhaul-Timeout-Ms", float64(a.Late), 0)
	} else if s.fault == Cut {
		s.note("its whole backlog answered after the heal, within", lastOwed(load, s.healed))
	}
	if load.Wrong > 0 {
		return fmt.Errorf("in the load: %s", load.Examples[0])
	}
	return nil
}

// lastOwed returns how long after t the load still got answers that may have been due
// before t. It counts in whole seconds, and rounds up.
func lastOwed(load *bench.Result, t time.Time) (last time.Duration) {
	for i, second := range load.Timeline {
		begin := time.UnixMilli(load.StartMs).Add(time.Duration(i) * time.Second).Sub(t)
		if second.Latency.Ms(100) > float64(begin.Milliseconds()) {
			last = max(last, begin+time.Second)
		}
	}
	return last
}
