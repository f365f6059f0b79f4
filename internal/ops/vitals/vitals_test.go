package vitals_test

import (
	"fmt"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
	"github.com/keelhaul/keelhaul/internal/ops/vitals"
	"github.com/keelhaul/keelhaul/internal/transport"
	"github.com/keelhaul/keelhaul/test/memnet"
)

// node is a real monitor and transport, around metrics that the test moves.
type node struct {
	*vitals.Monitor
	turns    prometheus.Counter
	latency  prometheus.Observer
	hosting  atomic.Pointer[[]api.Hosted]
	skew     atomic.Int64
	readings atomic.Int64
}

func (n *node) Hosting() []api.Hosted { return *n.hosting.Load() }

func (*node) MailBacklogs() []api.MailBacklog { return nil }

func (*node) MailHolds() []api.MailHold { return nil }

func (n *node) Busiest() map[ident.Actor]int {
	n.readings.Add(1)
	return nil
}

func ip(id ident.Node) string { return fmt.Sprintf("10.0.%d.%d", id/256, id%256) }

// start names the nodes n1, n2 and so on. There is one shard.
func start(t *testing.T, count int) (*memnet.Net, []*node) {
	net, names, rows := memnet.New(1), map[ident.Node]string{}, placement.Rows{Settings: new(placement.Settings)}
	for id := ident.Node(1); int(id) <= count; id++ {
		names[id] = fmt.Sprintf("n%d", id)
		rows.Members = append(rows.Members, placement.Member{ID: id, Name: names[id], Seat: int(id)})
	}
	rows.Shards = []placement.Shard{{ID: 1, Range: ident.Range{End: ident.Slices}, Replicas: []ident.Node{1, 2, 3}}}
	table := (*placement.Table)(nil).With(1, rows)

	var nodes []*node
	for id := ident.Node(1); int(id) <= count; id++ {
		n, e := new(node), env.System(slog.New(slog.DiscardHandler))
		n.hosting.Store(new([]api.Hosted))
		e.Net, e.Now = net.Host(ip(id)), func() time.Time { return time.Now().Add(time.Duration(n.skew.Load())) }
		n.turns = promauto.With(e.Metrics).NewCounter(prometheus.CounterOpts{Name: "keelhaul_host_turns_total"})
		n.latency = promauto.With(e.Metrics).NewHistogramVec(prometheus.HistogramOpts{
			Name: "keelhaul_http_request_duration_seconds", Buckets: []float64{.001, .002, .1, .2},
		}, []string{"route"}).WithLabelValues("send")
		tr, err := transport.New(transport.Config{
			Env: e, Listen: ip(id) + ":1", Self: id, Cluster: func() ident.Cluster { return 1 },
			Resolve: func(id ident.Node) (string, bool) { return ip(id) + ":1", true },
		})
		if err != nil {
			t.Fatal(err)
		}
		n.Monitor = vitals.New(vitals.Config{
			Env: e, Transport: tr, Host: n, Describe: func(*api.Report) {},
			Status: func() api.Cluster { return api.Cluster{} }, Table: func() *placement.Table { return table }, Alive: func() map[ident.Node]string { return names },
		})
		tr.Start()
		t.Cleanup(func() { tr.Close(); n.Close() })
		nodes = append(nodes, n)
	}
	return net, nodes
}

func (n *node) look(t *testing.T) *api.Vitals {
	v, err := n.Vitals(t.Context())
	if err != nil {
		t.Error(err)
	}
	return v
}

func TestLooksAreSharedAndNothingElseCosts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, nodes := start(t, 300)
		time.Sleep(time.Hour)
		var viewers sync.WaitGroup
		for i := range 200 {
			viewers.Go(func() {
				if v := nodes[i%2].look(t); len(v.Reports) != len(nodes) {
					t.Errorf("got %d reports", len(v.Reports))
				}
			})
		}
		viewers.Wait()
		time.Sleep(time.Hour)
		for i, n := range nodes {
			if got := n.readings.Load(); got != 1 {
				t.Fatalf("node %d read its metrics %d times, want once", i, got)
			}
		}
	})
}

func TestRatesAddUpAndPercentilesAreOfAll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, nodes := start(t, 3)
		nodes[0].turns.Add(1e6) // long ago
		nodes[0].latency.Observe(9)
		if nodes[0].look(t).Load.Measured {
			t.Error("the first look has rates")
		}
		for _, n := range nodes {
			n.turns.Add(200)
		}
		for range 999 {
			nodes[1].latency.Observe(.0015)
		}
		nodes[2].latency.Observe(.15)
		time.Sleep(2 * time.Second)
		v := nodes[0].look(t)
		if math.Abs(v.Load.Turns-300) > 3 || v.Load.SendDuration != (api.Spread{P50Ms: 1.5, P99Ms: 1.99}) || v.Reports["n3"].Load.SendDuration.P50Ms != 150 {
			t.Errorf("the cluster has %+v, and n3 %+v", v.Load, v.Reports["n3"].Load)
		}
		time.Sleep(time.Minute)
		if nodes[0].look(t).Load.Measured {
			t.Error("an old look was taken for the present")
		}
	})
}

func TestSilentStaleAndSkewedNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		net, nodes := start(t, 4)
		nodes[0].hosting.Store(&[]api.Hosted{{Shard: 1, Token: 7}})
		nodes[1].hosting.Store(&[]api.Hosted{{Shard: 1, Token: 8}, {Shard: 99, Token: 9}})
		nodes[2].skew.Store(int64(-5 * time.Second))
		net.Cut([]string{ip(1)}, []string{ip(4)})

		began := time.Now()
		v := nodes[0].look(t)
		if took := time.Since(began); took > 1100*time.Millisecond || len(v.Reports) != 3 || v.Reports["n4"] != nil {
			t.Errorf("after %v the reports are %v", took, v.Reports)
		}
		if s := v.Shards[0]; s.Host != "n2" || s.Token != 8 {
			t.Errorf("the shard is %+v, want the host with the higher token", s)
		}
		if good, bad := v.Reports["n2"].ClockMs, v.Reports["n3"].ClockMs; good != 0 || bad < -5000 || bad > -4900 {
			t.Errorf("the clocks are off by %d and %d ms, want 0 and -5000", good, bad)
		}
	})
}

func (*node) FailingCalls() *api.FailingCalls { return nil }

func TestANodeThatHasGoneBeforeALookHasNoReportInIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		net, nodes := start(t, 3)
		nodes[0].look(t)
		net.Cut([]string{ip(1), ip(2)}, []string{ip(3)})
		if reports := nodes[0].look(t).Reports; len(reports) != 2 {
			t.Errorf("%d nodes have reported, of two that are left", len(reports))
		}
	})
}
