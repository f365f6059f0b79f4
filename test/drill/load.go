package drill

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/bench"
	"github.com/keelhaul/keelhaul/test/checker"
)

// The load has the proportions of Parcelwise's own, at any rate.
const (
	leastLoad   = 100 // events a second
	loadClients = 16
	keysPerRate = 25  // active shipments for each event a second
	busiestKey  = 200 // events a second
	// queueSeconds of the load may be unanswered. A client lets stranded shards have half.
	queueSeconds = 100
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
	start := time.Now().Add(loadLead)

	parts, errs := make([]*bench.Result, loadClients), make([]error, loadClients)
	var clients sync.WaitGroup
	for i := range parts {
		config := bench.Config{Workload: w, URLs: s.seeds, Credentials: s.credentials, Dial: s.dial, Part: i + 1, Start: start}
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
	if s.fault == Cut {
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
