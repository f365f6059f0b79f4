// Package guard is the one door to the application's code. It keeps one bad message from killing node after node.
//
// Go cannot recover from a stack overflow, from running out of memory or from os.Exit. The message that caused it is
// not consumed, so it would kill each of its shard's hosts in turn, for ever. In a worker it only fails, but a trip
// there costs more than a turn. So code runs in the node until there have been too many deaths:
//
//	A node runs the application's code itself only while it can show that the replicas of each of its shards have
//	had fewer deaths in the last hour than make a majority of them.
//
// A death is any end that was not orderly, unless the machine has rebooted since and Go has reported no crash. Nobody
// tells os.Exit from SIGKILL, or the culprit from what ran beside it, so a call leaves no trace, and a node that has no
// incidents only counts it. The loss of a zone is at most one death in each shard, and changes nothing.
// What a worker returns is used, so a needless suspicion costs only time.
//
//	guard.go    where a call runs
//	verdict.go  what follows from the incidents that a node knows of
//	ledger.go   those incidents, on its disk
//	peers.go    how they spread, and why every new host knows enough
//	term.go     whether a former host still runs a shard's code
//	overruns.go calls that the node has abandoned, and spin.go those that take its processors
//	bodies.go   clients' bodies that may do so
package guard

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/host/guard/guardpb"
	"github.com/keelhaul/keelhaul/internal/host/invoke"
	"github.com/keelhaul/keelhaul/internal/worker/goworker"
)

// Config is what a [Guard] needs.
type Config struct {
	Env     env.Env
	Program invoke.Program
	// Launch starts a worker. If it is nil, calls run in the node, and one that is known to crash does not run.
	Launch goworker.Launch
	// Always has all calls run in workers.
	Always bool
	// Executable is a digest of this program.
	Executable uint64
	// Cores, unless zero, is how many processors the node has.
	Cores int

	// Dir is the data folder. Without one the node learns nothing from its own death.
	Dir  string
	Self ident.Node
	// Shards, unless nil, gives the replicas of each shard that this node keeps.
	Shards func() [][]ident.Node
	// Ask, unless nil, calls [Guard.Answer] on a peer, and then done. Neither may block.
	Ask func(peer ident.Node, question []byte, done func(answer []byte, err error))
}

// Guard decides where each call runs.
type Guard struct {
	cfg      Config
	ledger   *ledger
	peers    *peers
	overruns *overruns
	readers  *readers // nil if bodies need no place
	gates    *admission.Gates[invoke.Code]
	// handlerGates has [Guard.gateOf] each handler, since every turn needs one.
	handlerGates map[*app.Handler]*admission.Gate

	// A handler's crash must not fail a provider's attempt. And a suspect, which is a call that goes to a worker for
	// what it or its like has done, must not hold up all others each time that it is tried.
	common, suspects pools

	calls, crashed prometheus.Counter
	complaint      rate.Sometimes

	mu      sync.Mutex
	crashes map[invoke.Code]crash // the latest that this process has seen of each
}

type pools struct{ turns, providers *goworker.Pool }

func newPools(launch goworker.Launch, crashed func()) pools {
	p := pools{goworker.NewPool(launch), goworker.NewPool(launch)}
	p.turns.Crashed, p.providers.Crashed = crashed, crashed
	return p
}

func (p pools) of(c *invoke.Call) *goworker.Pool {
	if c.Role == invoke.Provider {
		return p.providers
	}
	return p.turns
}

// crash is a call that has ended a worker of its own.
type crash struct {
	api.Crash
	at time.Time
}

// Open finds out how the node's last process has ended, and notes that this one runs.
func Open(c Config) *Guard {
	if c.Shards == nil {
		c.Shards = func() [][]ident.Node { return nil }
	}
	metrics := promauto.With(c.Env.Metrics)
	g := &Guard{
		cfg: c, ledger: openLedger(c), overruns: newOverruns(), crashes: map[invoke.Code]crash{},
		gates: admission.NewGates[invoke.Code](c.Cores), complaint: rate.Sometimes{Interval: time.Minute},
		calls: metrics.NewCounter(prometheus.CounterOpts{
			Name: "keelhaul_worker_calls_total", Help: "Calls of Go code that ran in a worker.",
		}),
		crashed: metrics.NewCounter(prometheus.CounterOpts{
			Name: "keelhaul_worker_crashes_total", Help: "Those of them that crashed it.",
		}),
	}
	metrics.NewGaugeFunc(
		prometheus.GaugeOpts{Name: "keelhaul_in_workers", Help: "1 while all Go code runs in workers."},
		func() float64 {
			if c.Launch != nil && g.ledger.verdict.Load().coversAll() {
				return 1
			}
			return 0
		},
	)
	g.handlerGates = map[*app.Handler]*admission.Gate{}
	for _, typ := range c.Program.Types {
		for message, handler := range typ.Handlers {
			g.handlerGates[handler] = g.gateOf(invoke.Code{Role: invoke.Handler, Name: typ.Name, Part: message})
		}
	}
	g.peers = &peers{ledger: g.ledger, self: c.Self, shards: c.Shards, ask: c.Ask}
	g.common = newPools(c.Launch, func() { g.ledger.note(&pb.Incident{Kind: pb.Incident_CRASH}) })
	g.suspects = newPools(c.Launch, nil)
	if c.Launch != nil {
		g.readers = newReaders(c.Cores)
	}
	return g
}

// Close notes that the node has stopped in order.
func (g *Guard) Close() {
	for _, p := range []pools{g.common, g.suspects} {
		p.turns.Close()
		p.providers.Close()
	}
	g.ledger.close()
}

// Executable is [Config.Executable].
func (g *Guard) Executable() uint64 { return g.cfg.Executable }

// ErrHere is [Guard.Divert]'s word that the call is for the node.
var ErrHere = errors.New("the call is to run in the node")

// Divert makes a call in a worker, if it must not run in the node. Otherwise it returns [ErrHere], and the caller
// must go on to [Guard.Run]. timeout is what the call is allowed there. Any other error is that of
// [invoke.Program.Run], or of ctx.
func (g *Guard) Divert(ctx context.Context, c *invoke.Call, timeout time.Duration) (invoke.Return, error) {
	if p := g.poolsFor(c); p != nil {
		return g.runIn(ctx, *p, c, timeout)
	} else if !g.readers.admit(ctx, g.cfg.Program, c) {
		return g.runIn(ctx, g.suspects, c, timeout)
	}
	return invoke.Return{}, ErrHere
}

// Pace comes before [Guard.Divert], and has a call that is for the node wait at its code's gate. It returns the gate
// that must be left after the call, which may be nil, and how long it has waited. It fails only with ctx.
func (g *Guard) Pace(ctx context.Context, c *invoke.Call) (_ *admission.Gate, waited time.Duration, _ error) {
	gate, known := g.handlerGates[c.Handler]
	if !known {
		gate = g.gateOf(c.Code)
	}
	if gate == nil || g.cfg.Launch != nil && g.poolsFor(c) != nil {
		return nil, 0, nil
	} else if gate.TryEnter() {
		return gate, 0, nil
	}
	began := time.Now()
	if err := gate.Enter(ctx, func() {}); err != nil {
		return nil, time.Since(began), err
	}
	if g.cfg.Launch != nil && g.poolsFor(c) != nil { // one before it has overrun
		gate.Leave()
		gate = nil
	}
	return gate, time.Since(began), nil
}

// gateOf returns nil for code that needs none here.
func (g *Guard) gateOf(code invoke.Code) *admission.Gate {
	if g.cfg.Program.InWorker(code) {
		return nil
	}
	return g.gates.Of(code)
}

// poolsFor returns nil if the call's code may run in the node.
func (g *Guard) poolsFor(c *invoke.Call) *pools {
	verdict := g.ledger.verdict.Load()
	calm := verdict == nil && !c.Crashed && !c.Hung && !g.overruns.any()
	switch {
	case !calm && g.cfg.Program.InWorker(c.Code):
	case !calm && (c.Crashed || c.Hung || verdict.singlesOut(c)):
		return &g.suspects
	case verdict.coversAll():
		return &g.common
	case !calm && g.overruns.of(c.Code) > 0:
		return &g.suspects
	}
	return nil
}

var errNoLaunch = errors.New("the program has not set Node.Isolate")

func (g *Guard) runIn(ctx context.Context, p pools, c *invoke.Call, timeout time.Duration) (invoke.Return, error) {
	if g.cfg.Launch == nil {
		return invoke.Return{}, g.withoutWorker(c, errNoLaunch)
	}
	if c.Role == invoke.Handler {
		timeout *= 2 // a message that is eating memory is given the time to show it, so that it is parked as a crash
	}
	r, err := p.of(c).Run(ctx, c, timeout)
	if errors.Is(err, goworker.ErrUnavailable) {
		return r, g.withoutWorker(c, err)
	}
	g.calls.Inc()
	if failure, ok := err.(*invoke.Failure); ok && failure.Kind == invoke.Crashed {
		g.noteCrash(c, failure)
	} else if ok && failure.Kind == invoke.Overran {
		g.ledger.note(&pb.Incident{Kind: pb.Incident_OVERRUN, Actor: actorDigest(c)})
	}
	return r, err
}

// withoutWorker decides on a call for which there is none. A suspicion must not stop sound actors for an hour.
func (g *Guard) withoutWorker(c *invoke.Call, why error) error {
	g.complaint.Do(func() {
		g.cfg.Env.Log.Error("code that may crash this node cannot be run in a worker", "code", c.Code.String(), "err", why)
	})
	switch {
	case c.Hung:
		return invoke.Failuref(invoke.Overran, "it is still running from an earlier try, and %v", why)
	case c.Crashed:
		return invoke.Failuref(invoke.Held, "it has crashed this program before, and %v", why)
	case g.overruns.refuse(c.Code):
		return invoke.Failuref(invoke.Held, "too many of its calls have never returned, and %v", why)
	}
	return ErrHere
}

func (g *Guard) noteCrash(c *invoke.Call, failure *invoke.Failure) {
	g.crashed.Inc()
	if !c.Crashed { // or the journal remembers
		g.ledger.note(&pb.Incident{Kind: pb.Incident_FATAL, Actor: actorDigest(c)})
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.crashes[c.Code] = crash{
		api.Crash{Code: c.Code.String(), Actor: c.Input.Actor.String(), Reason: failure.ForLog}, time.Now(),
	}
}

// Crashes lists the code that this process has lately seen to crash a worker.
func (g *Guard) Crashes() (crashes []api.Crash) {
	g.mu.Lock()
	defer g.mu.Unlock()
	maps.DeleteFunc(g.crashes, func(_ invoke.Code, c crash) bool { return time.Since(c.at) > quietHour })
	for _, c := range g.crashes {
		crashes = append(crashes, c.Crash)
	}
	slices.SortFunc(crashes, func(a, b api.Crash) int { return cmp.Compare(a.Code, b.Code) })
	return crashes
}

// Await makes a call wherever it must run, and gives up on it after the timeout. It costs
// a goroutine, which a turn avoids by using [Guard.Divert] and [Guard.Run] itself.
func (g *Guard) Await(ctx context.Context, c *invoke.Call, timeout time.Duration) (invoke.Return, error) {
	if r, err := g.Divert(ctx, c, timeout); err != ErrHere {
		return r, err
	}
	var (
		r        invoke.Return
		err      error = invoke.ErrGoexit // unless the call returns
		returned       = make(chan struct{})
	)
	go func() {
		defer close(returned)
		ctx := ctx
		if c.Role == invoke.Provider {
			var cancel context.CancelFunc
			ctx, cancel = g.cfg.Program.AttemptContext(ctx, c.Code, time.Time{})
			defer cancel()
		}
		r, err = g.Run(ctx, c)
	}()
	overrun := time.NewTimer(timeout)
	defer overrun.Stop()
	select {
	case <-returned:
		return r, err
	case <-overrun.C:
		return invoke.Return{}, g.giveUp(c, returned, timeout)
	}
}

// Abandon counts a call that has overrun in the node, or with -1 one that has returned after all.
//
// A death can be slow: a starved node may take a minute to overflow its stack. It loses its shards long before that,
// and each later host would begin to die of the same call. So peers are told at once.
func (g *Guard) Abandon(c *invoke.Call, delta int) {
	if g.overruns.count(c, delta); delta > 0 {
		g.ledger.note(&pb.Incident{Kind: pb.Incident_HANG, Code: codeDigest(c.Code), Actor: actorDigest(c)})
	}
}
