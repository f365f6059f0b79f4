// Package workload keeps a Parcelwise cluster busy and records all that it sees,
// for package checker to judge.
//
// It speaks plain HTTP rather than using the Go client, because it has to do
// what a good client never would: ask nodes that are cut off, repeat and reuse
// ids, race itself, and walk away from a send whose outcome it does not know.
// It needs nothing but a dialer, so it also runs under testing/synctest.
//
// A run has three steps: [Workload.Run] while the faults go on, then
// [Workload.Settle] once they are healed, then [checker.Check].
package workload

import (
	"cmp"
	"context"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/ops/chaos/checker"
)

// maxJobs bounds the jobs in flight. Past it new ones are dropped, so that an
// outage costs neither unbounded memory nor unbounded sockets.
const maxJobs = 512

// Node is a node that the workload may ask.
type Node struct{ Name, URL string }

// Config describes a workload.
type Config struct {
	Nodes    []Node
	Recorder *checker.Recorder
	// Dial connects to a node's API. Nil means the machine's own network.
	Dial func(ctx context.Context, addr string) (net.Conn, error)
	// Credentials are for a cluster that has keys.
	Credentials api.Credentials
	// Seed fixes the sequence of jobs. It is also part of every key, so runs with
	// different seeds can share a cluster.
	Seed uint64
	// Rate is the jobs begun a second, 200 by default. A job makes three requests or so.
	Rate int
	// Shipments and Accounts are the numbers of actors, 200 and 10 by default.
	Shipments, Accounts int
	// Provider, if set, is the one that the nodes call. Settles and bookings are then added to the load.
	Provider *Provider
	// Probes adds watchers, and sends that aim at a host that has been replaced.
	Probes bool
	// Desks says that the nodes have package desk's type. Messages that get parked
	// are then added, and an operator. The credentials must be an admin's.
	Desks bool
	// Keys, if given, are those of the first shipments, the busiest first. With
	// them a run can aim at certain shards. They must be new to the cluster.
	Keys []string
}

// Workload is one run's load.
type Workload struct {
	Config
	client *http.Client

	jobs    sync.WaitGroup
	probes  sync.WaitGroup
	working context.Context // ends the jobs
	abandon context.CancelFunc

	bookings int // how many have been used

	mu      sync.Mutex
	waiting map[int]time.Duration // when each job in flight began
}

// New prepares a workload. The caller must Close it.
func New(c Config) *Workload {
	c.Rate, c.Shipments, c.Accounts = cmp.Or(c.Rate, 200), cmp.Or(c.Shipments, 200), cmp.Or(c.Accounts, 10)
	transport := &http.Transport{MaxIdleConnsPerHost: 128, DisableCompression: true}
	if c.Dial != nil {
		transport.DialContext = func(ctx context.Context, _, addr string) (net.Conn, error) { return c.Dial(ctx, addr) }
	}
	w := &Workload{Config: c, client: c.Credentials.Client(transport), waiting: map[int]time.Duration{}}
	w.working, w.abandon = context.WithCancel(context.Background())
	return w
}

// Run begins jobs until ctx ends. Those still in flight then carry on retrying
// until Settle or Close.
func (w *Workload) Run(ctx context.Context) {
	w.startProbes(ctx)
	if w.Provider != nil {
		var workflows sync.WaitGroup
		defer workflows.Wait()
		workflows.Go(func() { w.runWorkflows(ctx) })
	}
	seeds := rand.New(rand.NewPCG(w.Seed, 0))
	tick := time.NewTicker(time.Second / time.Duration(w.Rate))
	defer tick.Stop()
	for n := 0; ; n++ {
		select {
		case <-ctx.Done():
			return
		case <-tick.C:
		}
		j := &job{Workload: w, number: n, rand: rand.New(rand.NewPCG(seeds.Uint64(), 0))}
		if w.admit(n) {
			w.jobs.Go(func() {
				defer w.finish(n)
				j.run()
			})
		}
	}
}

// Oldest returns when the oldest job in flight began, on the recorder's clock.
// Once that is later than a fault, all that the fault held up has got through.
func (w *Workload) Oldest() time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	oldest := w.Recorder.Now()
	for _, began := range w.waiting {
		oldest = min(oldest, began)
	}
	return oldest
}

func (w *Workload) admit(n int) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.waiting) == maxJobs {
		return false
	}
	w.waiting[n] = w.Recorder.Now()
	return true
}

func (w *Workload) finish(n int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	delete(w.waiting, n)
}

// Close ends the jobs and the connections. Run must have returned.
func (w *Workload) Close() {
	w.abandon()
	w.jobs.Wait()
	w.probes.Wait()
	w.client.CloseIdleConnections()
}

// sleep waits, and reports whether ctx is still live.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}
