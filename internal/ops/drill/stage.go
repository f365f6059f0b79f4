package drill

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/ops/chaos"
	"github.com/keelhaul/keelhaul/internal/ops/chaos/checker"
	"github.com/keelhaul/keelhaul/internal/ops/chaos/cluster"
	"github.com/keelhaul/keelhaul/internal/ops/chaos/workload"
)

const (
	// calm is how long the load runs before a fault, and at least after its heal.
	calm = 8 * time.Second
	// patience is when a drill gives up on a cluster that makes no progress.
	patience = 3 * time.Minute

	// The recorded workload is small, since it is there to be checked and not to load.
	recordedJobs, recordedShipments = 60, 200
)

// stage is what one scenario plays on. A step that fails is noted and the
// scenario goes on to undo its fault, so scenarios read without error handling.
type stage struct {
	Config
	scenario
	*remote
	chart      *chart
	hands      hands
	victims    []string
	at         time.Time // of the fault, if that is agreed
	clockError time.Duration
	local      *cluster.Cluster // nil when observing
	size       int              // that the local cluster is meant to have

	ctx         context.Context
	prefix      string // of this run's keys
	fates       []fate
	struck      []string // the victims' URLs
	spared      []string // the other nodes'
	seeds       []string // those that clients begin with
	stream      *sender  // steady traffic to every shard
	volleys     *sender  // a client apart, so that a volley holds up no steady send in ours
	history     *checker.History
	plainLoad   bool   // the load comes by plain HTTP, and not from Go clients
	chainedLoad bool   // and each of its events names the one before
	endLoad     func() // nil unless the load runs

	began, faulted, healed, ended time.Time

	outcome Outcome
	err     error
}

// try notes a step's error. Once the drill is interrupted it has failed, and so does every step, which is no news.
func (s *stage) try(err error) {
	if s.ctx.Err() == nil {
		s.err = errors.Join(s.err, err)
	}
}

func (s *stage) perform(ctx context.Context) (_ *Outcome, err error) {
	if s.Rate < 1 || s.Crowd < 0 || s.Timers < 0 || s.Hold < 0 {
		return nil, errors.New("a drill needs a --rate of at least 1, and no negative count or time")
	}
	if s.Load != 0 && s.Load < leastLoad {
		return nil, fmt.Errorf("--load must be 0, or at least %d", leastLoad)
	}
	s.ctx, s.prefix = ctx, "drill-"+rand.Text()[:8]+"-"
	s.hold, s.fates = cmp.Or(s.Hold, s.hold), s.chart.fates(s.victims)
	for _, n := range s.chart.nodes {
		if slices.Contains(s.victims, n.Name) {
			s.struck = append(s.struck, n.URL)
		} else {
			s.spared = append(s.spared, n.URL)
		}
	}
	if len(s.spared) > 0 {
		s.url = s.spared[0]
	}
	// Like a real client's, the seeds may be on either side of a fault.
	for _, i := range mathrand.Perm(len(s.chart.nodes))[:min(5, len(s.chart.nodes))] {
		s.seeds = append(s.seeds, s.chart.nodes[i].URL)
	}
	for _, into := range []**sender{&s.stream, &s.volleys} {
		if *into, err = s.newSender(s.seeds, s.fates); err != nil {
			return nil, err
		}
		defer (*into).Close()
	}

	s.outcome = Outcome{Scenario: s.name, Nodes: len(s.chart.nodes), Shards: len(s.chart.shards), Victims: len(s.victims)}
	s.play(s)
	if err := ctx.Err(); err != nil {
		return nil, errors.Join(err, s.err) // a step that failed may be why somebody gave up waiting
	}
	if s.err != nil {
		s.outcome.Problem = s.err.Error()
	}
	return &s.outcome, s.save()
}

func (s *stage) save() error {
	if err := os.MkdirAll(s.Dir, 0o755); err != nil {
		return err
	}
	path := filepath.Join(s.Dir, s.name)
	figures, err := json.Marshal(&s.outcome)
	err = errors.Join(err, os.WriteFile(path+".json", append(figures, '\n'), 0o644))
	if s.history != nil {
		err = errors.Join(err, chaos.Save(s.history, path+".jsonl.gz"), os.WriteFile(path+".svg", s.outcome.plot(), 0o644))
	}
	return err
}

func (s *stage) sleepUntil(t time.Time) {
	select {
	case <-time.After(time.Until(t)):
	case <-s.ctx.Done():
	}
}

func (s *stage) read(urls []string) readings {
	all, err := s.scrape(s.ctx, urls)
	s.try(err)
	return all
}

// activate gives each shipment its first event, so that it is in memory.
func (s *stage) activate(via *sender, spots []spot) []spot {
	s.try(via.prepare(s.ctx, spots, "carrier_event", func(int) json.RawMessage { return scanned }))
	return spots
}

// onVictims finds n shipments that the victims host.
func (s *stage) onVictims(name string, n int) []spot {
	hosted := make([]bool, len(s.chart.shards))
	for i, shard := range s.chart.shards {
		hosted[i] = slices.Contains(s.victims, shard.Host)
	}
	if !slices.Contains(hosted, true) {
		return nil
	}
	return s.chart.spots(s.prefix+name, n, func(shard int) bool { return hosted[shard] })
}

// begin starts the timed stream and the recorded workload, and lets them run a while.
func (s *stage) begin() {
	scouts := s.activate(s.stream, s.chart.everyShard(s.prefix+"scout-"))
	exposed := s.activate(s.stream, s.onVictims("exposed-", 100))
	if !s.at.IsZero() {
		s.sleepUntil(s.at.Add(-calm))
	}
	recorder := checker.NewRecorder()
	recorded := workload.New(s.recordedLoad(recorder))
	loading, stop := context.WithCancel(s.ctx)
	var loaders sync.WaitGroup
	s.began = time.Now()
	finishLoad := s.carryLoad()
	loaders.Go(func() { recorded.Run(loading) })
	loaders.Go(func() {
		for i := 0; loading.Err() == nil; i++ {
			due := s.began.Add(time.Duration(i) * time.Second / time.Duration(s.Rate))
			time.Sleep(time.Until(due))
			pool := scouts
			if i%10 == 0 && len(exposed) > 0 {
				pool = exposed // by chance alone, one victim's shards would hardly be tried
			}
			s.stream.send(pool[mathrand.IntN(len(pool))], "carrier_event", scanned, due)
		}
	})
	s.endLoad = func() {
		stop()
		loaders.Wait()
		s.ended = time.Now()
		s.try(errors.Join(s.stream.drain(s.ctx), s.volleys.drain(s.ctx), recorded.Settle(s.ctx)))
		recorded.Close()
		finishLoad()
		if !s.faulted.IsZero() {
			recorder.Fault(s.recordedFault(recorder.History().Began))
		}
		s.history = recorder.History()
		s.history.ClockError = s.clockError
	}
	s.sleepUntil(s.began.Add(calm / 2))
}

// recordedLoad aims at the fault: the victims host the busiest shipments and get
// a third of the requests, so that a node which wakes has stale work in its sockets.
func (s *stage) recordedLoad(recorder *checker.Recorder) workload.Config {
	config := workload.Config{
		Recorder: recorder, Dial: s.dial, Credentials: s.credentials,
		Seed: mathrand.Uint64N(1e12), Rate: recordedJobs, Shipments: recordedShipments,
	}
	for _, to := range s.onVictims("recorded-", recordedShipments/4) {
		config.Keys = append(config.Keys, to.key)
	}
	for i, n := range s.chart.nodes {
		if slices.Contains(s.victims, n.Name) {
			continue
		}
		config.Nodes = append(config.Nodes, workload.Node{Name: n.Name, URL: n.URL})
		if s.fault != None && i%2 == 0 {
			victim := s.victims[len(config.Nodes)%len(s.victims)]
			config.Nodes = append(config.Nodes, workload.Node{Name: victim, URL: s.chart.url(victim)})
		}
	}
	if len(config.Nodes) == 0 { // all are victims
		for _, n := range s.chart.nodes {
			config.Nodes = append(config.Nodes, workload.Node{Name: n.Name, URL: n.URL})
		}
	}
	return config
}

func (s *stage) recordedFault(began time.Time) checker.Fault {
	f := checker.Fault{
		Kind: string(s.fault), Nodes: s.victims, Start: s.faulted.Sub(began), End: s.healed.Sub(began),
		Outage: slices.Contains(s.fates, stranded),
	}
	if s.fault == Cut {
		f.Minority, f.End = s.victims, f.End-s.clockError
	}
	return f
}

// strike returns once the fault is surely in force.
func (s *stage) strike() {
	if s.at.IsZero() {
		s.at = s.began.Add(calm)
	} else if late := time.Since(s.at); late > 0 {
		s.try(fmt.Errorf("the drill was ready %v after the time of the fault; give it longer", late.Round(time.Second)))
	}
	s.sleepUntil(s.at)
	s.faulted = s.timeOf(s.at)
	s.try(s.hands.strike())
	time.Sleep(s.clockError)
}

// heal waits until the fault has been held for long enough, and ends it.
func (s *stage) heal() {
	s.sleepUntil(s.faulted.Add(s.hold))
	s.healed = s.timeOf(s.faulted.Add(s.hold))
	s.try(s.hands.heal())
}

// timeOf is when a step that was planned for then takes place. Others keep their
// appointment even if this process is late for it.
func (s *stage) timeOf(planned time.Time) time.Time {
	if s.local == nil {
		return planned
	}
	return time.Now()
}

// await polls one node's view until it is as wanted, or the time has come.
func (s *stage) await(until time.Time, wanted func(api.Cluster) bool) bool {
	for ; time.Now().Before(until) && s.ctx.Err() == nil; s.sleepUntil(time.Now().Add(250 * time.Millisecond)) {
		var view api.Cluster
		if s.getJSON(s.ctx, "/v1/cluster", &view) == nil && wanted(view) {
			return true
		}
	}
	return false
}

// whole wants every node alive, and every replica in place.
func whole(view api.Cluster) bool {
	return view.Shards == api.ShardCounts{Total: view.Shards.Total} &&
		!slices.ContainsFunc(view.Nodes, func(n api.Node) bool { return n.State != api.NodeAlive })
}

// awaitRest waits until the cluster has been whole at several looks in a row, as it
// may be for a moment between two moves, and returns when that began.
func (s *stage) awaitRest(within time.Duration, also func(api.Cluster) bool) (since time.Time) {
	looks := 0
	if !s.await(time.Now().Add(within), func(view api.Cluster) bool {
		if looks++; !whole(view) || also != nil && !also(view) {
			looks, since = 0, time.Now()
		} else if looks == 1 {
			since = time.Now()
		}
		return looks == 8
	}) {
		s.try(fmt.Errorf("the cluster had not come to rest after %v", within))
	}
	return since
}

// end stops the load once the cluster is at rest, and checks every answer.
func (s *stage) end() (stream, volleys probes) {
	if !s.healed.IsZero() {
		s.note("whole again after the heal", s.awaitRest(patience, nil).Sub(s.healed))
		s.sleepUntil(s.healed.Add(calm))
	}
	s.endLoad()
	s.stream.Close()
	s.volleys.Close()

	s.outcome.Verdicts = checker.Check(s.history)
	s.count(Promise, "timed sends that failed or got a wrong reply", float64(s.stream.wrong+s.volleys.wrong), 0)
	s.try(cmp.Or(s.stream.example, s.volleys.example))
	stream, volleys = s.stream.probes, s.volleys.probes
	s.outcome.Timeline = timeline(slices.Concat(stream.of(displaced), volleys.of(displaced)), stream.of(bystander), stream.of(stranded), cmp.Or(s.faulted, s.began))
	s.outcome.HoldS = s.healed.Sub(s.faulted).Seconds()
	return stream, volleys
}
