package sim

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/ops/backup"
	"github.com/keelhaul/keelhaul/test/checker"
	"github.com/keelhaul/keelhaul/test/memnet"
	"github.com/keelhaul/keelhaul/test/workload"
)

const drillAccounts = 4

func drillAccount(n int) ident.Actor { return ident.Actor{Type: "account", Key: fmt.Sprint("w0-", n)} }

// drill backs a cluster up under load, lets it work on, destroys it, and restores
// it as another, where the clients send everything again. The checker judges the
// two as one cluster, whose answers between backup and restore were in doubt.
type drill struct {
	*testing.T
	old, fresh *simulation
	reached    atomic.Pointer[simulation] // by the load
	store      backup.Store

	load         *workload.Workload
	stopLoad     func()
	stopPayments func() // the old cluster's

	pendingCalls []string // their keys, as the backup began
	// On the recorder's clock.
	loaded, unpaid, began, unloaded, destroyed time.Duration
}

func runDrill(t *testing.T, old, fresh Scenario, story func(*drill)) {
	t.Parallel()
	store, _ := backup.OpenStore(t.TempDir())
	synctest.Test(t, func(t *testing.T) {
		old.Seed, fresh.Seed = 1, 2
		old.Network, fresh.Network = memnet.LAN, memnet.LAN
		d := &drill{T: t, store: store, old: newSimulation(old, io.Discard), fresh: newSimulation(fresh, io.Discard)}
		defer func() { d.must(errors.Join(slices.Concat(d.old.failures, d.fresh.failures)...)) }()
		defer d.old.shutDown()
		defer d.fresh.shutDown()
		defer d.fresh.servePayments()()
		d.stopPayments = d.old.servePayments()
		defer d.stopPayments()
		d.must(d.old.found())
		time.Sleep(2 * checker.ResumeWithin) // so that calls would be late if the shards' age were lost

		var nodes []workload.Node // those that both clusters have
		for _, m := range d.old.machines[:min(old.Founders, fresh.Nodes)] {
			nodes = append(nodes, workload.Node{Name: m.name, URL: m.url()})
		}
		d.reached.Store(d.old)
		d.load = workload.New(workload.Config{
			Nodes: nodes, Recorder: d.old.recorder, Rate: 60, Shipments: 32, Accounts: drillAccounts, Provider: &d.fresh.provider,
			Dial: func(ctx context.Context, addr string) (net.Conn, error) {
				return d.reached.Load().net.Host(clientIP).Dial(ctx, addr)
			},
		})
		defer d.load.Close()
		d.loaded = d.now()
		d.startLoad()
		defer func() { d.stopLoad() }()
		time.Sleep(time.Second)
		story(d)
	})
}

func (d *drill) now() time.Duration { return d.old.recorder.Now() }

func (d *drill) must(err error) {
	d.Helper()
	if err != nil {
		d.Fatal(err)
	}
}

// startLoad always begins with the same jobs, under the same ids.
func (d *drill) startLoad() {
	ctx, stop := context.WithCancel(context.Background())
	var loading sync.WaitGroup
	loading.Go(func() { d.load.Run(ctx) })
	d.stopLoad = sync.OnceFunc(func() {
		stop()
		loading.Wait()
		d.unloaded = d.now()
	})
}

// tap sees each of the operator's requests before it leaves.
type tap func(r *http.Request, body []byte)

type tapped struct {
	http.RoundTripper
	tap
}

func (t tapped) RoundTrip(r *http.Request) (*http.Response, error) {
	var body []byte
	if r.Body != nil {
		body, _ = io.ReadAll(r.Body)
		r.Body = io.NopCloser(bytes.NewReader(body))
	}
	t.tap(r, body)
	return t.RoundTripper.RoundTrip(r)
}

func (s *simulation) cluster(t tap) *backup.Cluster {
	return &backup.Cluster{URLs: []string{s.machines[0].url()}, HTTP: &http.Client{Transport: tapped{s.operator.Transport, t}}}
}

// backUp takes the backup while calls to the payment provider are pending.
func (d *drill) backUp(t tap) (*backup.Manifest, error) {
	d.holdUpPayments()
	d.began = d.now()
	return backup.Take(d.Context(), d.old.cluster(t), d.store, backup.Options{Parallel: 2})
}

// holdUpPayments stops the provider, and notes the calls that then wait for it.
func (d *drill) holdUpPayments() {
	d.stopPayments()
	d.unpaid = cmp.Or(d.unpaid, d.now())
	time.Sleep(2 * time.Second)
	for n := range drillAccounts {
		var pending api.Pending
		d.must(d.old.request(http.MethodGet, fmt.Sprintf("%s/v1/actors/%s/pending", d.old.machines[0].url(), drillAccount(n)), time.Second, nil, &pending))
		for _, timer := range pending.Timers {
			if timer.Service != "" {
				d.pendingCalls = append(d.pendingCalls, timer.Exchange)
			}
		}
	}
}

// destroy ends the old cluster, once it has issued tokens that the backup knows nothing of.
func (d *drill) destroy() {
	m := d.old.machines[0]
	m.process.terminate()
	<-m.process.exited
	m.start()
	d.must(d.old.awaitWhole())
	time.Sleep(time.Second)
	d.stopLoad()
	time.Sleep(6 * time.Second) // for the last jobs
	for _, m := range d.old.machines {
		m.kill()
	}
	d.destroyed = d.now()
	d.reached.Store(d.fresh)
	for _, m := range d.fresh.machines {
		if m.process == nil { // a standby runs already
			m.start()
		}
	}
	time.Sleep(time.Second)
}

func (d *drill) restore(ctx context.Context, t tap) error {
	s := d.fresh
	_, err := backup.Restore(ctx, d.store, backup.Target{
		Cluster: s.cluster(t), Shape: api.Init{Nodes: s.Nodes, Shards: s.Shards}, ReleaseCalls: true,
		Found: func(_ context.Context, request api.Init) error {
			if s.request(http.MethodGet, s.machines[0].url()+"/v1/cluster/routes", time.Second, nil, nil) == nil {
				return api.Errorf(api.CodeAlreadyInitialized, "by an earlier try")
			}
			return s.request(http.MethodPost, s.machines[0].url()+"/v1/cluster/init", wholeWithin, request, nil)
		},
	}, backup.Options{Parallel: 2})
	return err
}

// judge restores the backup, runs the load again, and checks every promise.
func (d *drill) judge() {
	d.must(d.restore(d.Context(), func(*http.Request, []byte) {}))
	d.judgeSuccessor()
}

// judgeSuccessor is judge for a fresh cluster that has been opened.
func (d *drill) judgeSuccessor() {
	d.old.recorder.Fault(checker.Fault{Kind: "disaster", Start: d.unpaid, End: d.now(), Outage: true})
	d.must(d.fresh.awaitWhole())
	d.startLoad()
	time.Sleep(d.unloaded - d.loaded + time.Second)
	d.stopLoad()
	unsettled := d.load.Settle(d.Context())

	h := d.old.recorder.History()
	d.checkTokens(h)
	for _, key := range d.pendingCalls {
		if !resumed(h, key) { // the checker sees to it that the provider got that key
			d.Errorf("the call with key %s was pending, and never finished under it", key)
		}
	}
	if len(d.pendingCalls) == 0 {
		d.Error("no call was pending")
	}

	inDoubt := func(e checker.Exchange) bool { return e.Return >= d.began && e.Call <= d.destroyed }
	h.Reads = slices.DeleteFunc(slices.Clone(h.Reads), func(r checker.Read) bool { return inDoubt(r.Exchange) })
	h.Sends = slices.Clone(h.Sends)
	for i := range h.Sends {
		if s := &h.Sends[i]; inDoubt(s.Exchange) {
			s.Status, s.Code = 0, ""
		}
	}
	h.Debits = append(d.old.provider.Debits(), h.Debits...)
	// A message that was in doubt is not held up: it waits until the load comes round to it again.
	verdicts := slices.DeleteFunc(checker.Check(h), func(v checker.Verdict) bool { return v.Name == checker.Resumption })
	d.Log("\n", verdicts)
	d.must(errors.Join(unsettled, verdicts.Err(checker.Minority, checker.Disks)))
}

func resumed(h *checker.History, key string) bool {
	return slices.ContainsFunc(h.Finals, func(f checker.Final) bool {
		return slices.ContainsFunc(f.Turns, func(t checker.Turn) bool { return t.Exchange == key })
	})
}

func (d *drill) checkTokens(h *checker.History) {
	var highest ident.Token
	for _, s := range h.Sends {
		if s.Call <= d.destroyed {
			highest = max(highest, s.Token)
		}
	}
	repeats := 0
	for _, s := range h.Sends {
		switch {
		case s.Call <= d.destroyed || s.Status != http.StatusOK:
		case s.Duplicate && s.Token <= highest:
			repeats++
		case s.Token <= highest:
			d.Fatalf("the old cluster reached token %d, and the new one issued %d", highest, s.Token)
		}
	}
	if repeats == 0 {
		d.Error("no id of the old cluster was recognised")
	}
}
