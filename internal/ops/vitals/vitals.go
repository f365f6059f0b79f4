// Package vitals gives any node a picture of the whole cluster, for the console
// and for "keelhaul doctor".
//
// Nothing here runs until somebody looks. The node that is asked then asks all
// the others, and each compares its Prometheus metrics with what they were at the
// last look. So the figures agree with an operator's dashboards, need no code on
// the path of a send, and cost nothing while the console is closed.
//
// Both steps are shared. However many people look, a node asks the others, and
// reads its own metrics, at most once in each [freshFor].
package vitals

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/wake"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
	"github.com/keelhaul/keelhaul/internal/transport"
)

const (
	// freshFor is a little less than the second at which the console asks.
	freshFor = 750 * time.Millisecond
	// answerWithin is how long a silent node may hold the picture up.
	answerWithin = 900 * time.Millisecond
	// maxAskers may wait for this node's report.
	maxAskers = 64
	maxHot    = 10
)

// Host is the part of a node that runs actors.
type Host interface {
	Hosting() []api.Hosted
	MailBacklogs() []api.MailBacklog
	MailHolds() []api.MailHold
	FailingCalls() *api.FailingCalls
	// Busiest returns the turns of the busiest actors since it was last called.
	Busiest() map[ident.Actor]int
}

// Config is what a [Monitor] needs.
type Config struct {
	Env       env.Env
	Transport *transport.Transport
	Host      Host
	Types     map[string][]string
	Status    func() api.Cluster
	Table     func() *placement.Table
	// Alive names the nodes that gossip knows, this one too.
	Alive func() map[ident.Node]string
	// Handlers, unless nil, gives this node's, without their rates.
	Handlers func() []api.Handler
	// Describe fills in what no metric says: Version, Keys and Waiting.
	Describe func(*api.Report)
}

// Monitor reports on its own node, and gathers the reports of all.
type Monitor struct {
	Config
	askers chan func([]byte)
	stop   chan struct{}
	done   sync.WaitGroup

	gathering  chan struct{} // a lock that a caller can stop waiting for; guards the rest
	gathered   *api.Vitals
	gatheredAt time.Time
}

// New makes a monitor, and registers it with the transport.
func New(c Config) *Monitor {
	m := &Monitor{Config: c, askers: make(chan func([]byte), maxAskers), stop: make(chan struct{}), gathering: make(chan struct{}, 1)}
	c.Transport.HandleCall(transport.KindStats, func(_ ident.Node, _ []byte, answer func([]byte)) {
		select {
		case m.askers <- answer:
		default:
			answer(nil)
		}
	})
	m.done.Go(m.serve)
	return m
}

// Close stops answering.
func (m *Monitor) Close() {
	close(m.stop)
	m.done.Wait()
}

var errNotIn = api.Errorf(api.CodeUnavailable, "the nodes' reports were not in yet; allow a few seconds")

// Vitals returns a picture of the cluster, which the caller must not change. Every report in it was
// asked for after this call began, so a node that had ended by then has none.
func (m *Monitor) Vitals(ctx context.Context) (*api.Vitals, error) {
	asked := time.Now()
	select {
	case m.gathering <- struct{}{}:
		defer func() { <-m.gathering }()
	case <-ctx.Done():
		return nil, errNotIn
	}
	if m.gatheredAt.Before(asked) {
		if !wake.After(ctx, freshFor-time.Since(m.gatheredAt)) {
			return nil, errNotIn
		}
		m.gatheredAt = time.Now()
		m.gathered = m.assemble(m.askAll())
	}
	return m.gathered, nil
}

// askAll returns the answers by node name. The deadline is not the caller's,
// because others will be given the same picture.
func (m *Monitor) askAll() map[string]*answer {
	type arrival struct {
		name               string
		data               []byte
		askedMs, arrivedMs int64
	}
	nodes := m.Alive()
	if t := m.Table(); t != nil { // a node that is no member may have a member's name, or have been removed
		for id, name := range nodes {
			if member := t.Named(name); member != nil && member.ID != id || member == nil && t.Member(id) != nil {
				delete(nodes, id)
			}
		}
	}
	arrivals, deadline := make(chan arrival, len(nodes)), time.Now().Add(answerWithin)
	for id, name := range nodes {
		askedMs := m.Env.Now().UnixMilli()
		m.Transport.Go(id, transport.KindStats, nil, deadline, func(data []byte, _ error) {
			arrivals <- arrival{name, data, askedMs, m.Env.Now().UnixMilli()}
		})
	}
	answers := map[string]*answer{}
	for range len(nodes) {
		got, a := <-arrivals, new(answer)
		if json.Unmarshal(got.data, a) == nil {
			// Its clock was read between our two readings; only what lies outside is skew.
			a.ClockMs = a.NowMs - min(max(a.NowMs, got.askedMs), got.arrivedMs)
			answers[got.name] = a
		}
	}
	return answers
}

func (m *Monitor) assemble(answers map[string]*answer) *api.Vitals {
	v := &api.Vitals{TimeMs: m.Env.Now().UnixMilli(), Cluster: m.Status(), Types: m.Types, Reports: map[string]*api.Report{}}
	var sends, syncs histogram
	for name, a := range answers {
		v.Reports[name] = &a.Report
		addLoad(&v.Load, &a.Load)
		sends, syncs = sends.plus(a.Sends, 1), syncs.plus(a.Syncs, 1)
		for _, hot := range a.Load.Hot {
			hot.Node = name
			v.Load.Hot = append(v.Load.Hot, hot)
		}
		a.Load.Hot = nil // the cluster's list is enough, and these would be most of the document
	}
	v.Load.SendDuration, v.Load.SyncDuration, v.Load.Hot = sends.spread(), syncs.spread(), hottest(v.Load.Hot)
	v.Handlers = sumHandlers(answers)
	v.Shards = shardsOf(m.Table(), v.Reports)
	v.Findings = Diagnose(v)
	return v
}

func addLoad(sum, l *api.Load) {
	sum.Measured = sum.Measured || l.Measured
	sum.Sends += l.Sends
	sum.Unserved += l.Unserved
	sum.Shed += l.Shed
	sum.Turns += l.Turns
	sum.Failures += l.Failures
	sum.FailedCalls += l.FailedCalls
	sum.CopiedBytes += l.CopiedBytes
	sum.Cores += l.Cores
}

func hottest(actors []api.HotActor) []api.HotActor {
	slices.SortFunc(actors, func(a, b api.HotActor) int {
		return cmp.Or(cmp.Compare(b.Turns, a.Turns), cmp.Compare(a.Actor, b.Actor))
	})
	return actors[:min(len(actors), maxHot)]
}

func shardsOf(t *placement.Table, reports map[string]*api.Report) []api.ShardVitals {
	if t == nil {
		return []api.ShardVitals{}
	}
	names := func(nodes []ident.Node) (names []string) {
		for _, n := range nodes {
			names = append(names, t.Member(n).Name)
		}
		return names
	}
	shards, byID := make([]api.ShardVitals, len(t.Shards)), map[ident.Shard]*api.ShardVitals{}
	for i, s := range t.Shards {
		shards[i] = api.ShardVitals{
			Route:  api.Route{Placement: api.Placement{Shard: s.ID, Replicas: names(s.Replicas)}, Start: s.Range.Start, End: s.Range.End},
			Target: names(s.Target), Splitting: s.SplitTo != 0,
		}
		byID[s.ID] = &shards[i]
	}
	for name, report := range reports {
		for _, h := range report.Hosting {
			if s := byID[h.Shard]; s != nil && h.Token > s.Token {
				s.Host, s.Token = name, h.Token
			}
		}
	}
	return shards
}
