package admission

import (
	"context"
	"maps"
	"runtime"
	gometrics "runtime/metrics"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/wake"
)

// gateLook is how often the first in a gate's line looks for an idle processor.
const gateLook = time.Millisecond

// Gates keeps runs of the application's code from sharing the processors until each has overrun.
//
// The [Queue] cannot do that. Its rounds end after some 10 ms even if no processor is idle, it goes by forecasts, and it
// does not see a worker's processors. So the runs themselves are counted, in the process that makes them:
//
//	A piece of code has at most one run more under way than there are processors, unless a processor is idle.
//
// Runs that sleep leave the processors idle, so any number of those go on together. The one more lets others pass a
// slow actor on a single processor. Each piece of code has a gate of its own, so none waits for another's burst, and
// those that have a line divide the places among them.
//
// A nil Gates lets everything in.
type Gates[Code comparable] struct {
	processors *cpus
	adding     sync.Mutex
	gates      atomic.Pointer[map[Code]*Gate]
}

// cpus is what a process's gates share.
type cpus struct {
	count int32
	idle  func() bool
	lines atomic.Int32 // gates at which some run waits
}

// NewGates returns nil if cores is zero.
func NewGates[Code comparable](cores int) *Gates[Code] {
	if cores == 0 {
		return nil
	}
	g := &Gates[Code]{processors: &cpus{count: int32(cores), idle: func() bool { return busyGoroutines() <= cores }}}
	g.gates.Store(&map[Code]*Gate{})
	return g
}

// busyGoroutines counts those that have a processor or wait for one, with its caller.
func busyGoroutines() int {
	runtime.Gosched() // those that need only a moment go first
	s := []gometrics.Sample{{Name: "/sched/goroutines/running:goroutines"}, {Name: "/sched/goroutines/runnable:goroutines"}}
	gometrics.Read(s)
	return int(s[0].Value.Uint64() + s[1].Value.Uint64())
}

// Of returns the gate of some code.
func (g *Gates[Code]) Of(code Code) *Gate {
	if g == nil {
		return nil
	} else if gate := (*g.gates.Load())[code]; gate != nil {
		return gate
	}
	g.adding.Lock()
	defer g.adding.Unlock()
	gates := maps.Clone(*g.gates.Load())
	if gates[code] == nil {
		gates[code] = &Gate{processors: g.processors, first: make(chan struct{}, 1), left: make(chan struct{}, 1)}
		g.gates.Store(&gates)
	}
	return gates[code]
}

// Gate is one of [Gates]. A nil Gate lets everything in.
type Gate struct {
	processors *cpus
	inside     atomic.Int32
	waiting    atomic.Int32
	first      chan struct{} // held by the first in line
	left       chan struct{} // wakes that one
}

// TryEnter takes a place if one is free. It may pass the line, or one wait would have all quick runs line up for good.
func (g *Gate) TryEnter() bool {
	if g == nil {
		return true
	}
	places := g.processors.count + 1
	if g.waiting.Load() > 0 {
		places = max(places/max(g.processors.lines.Load(), 1), 1)
	}
	if g.inside.Add(1) <= places {
		return true
	}
	g.inside.Add(-1)
	return false
}

// Enter follows a TryEnter that has failed, and waits in line. Unless it fails, it calls entering before the next in
// line can go on. So that may wait, and its idle processor is not taken for the run's.
func (g *Gate) Enter(ctx context.Context, entering func()) error {
	p := g.processors
	if g.waiting.Add(1) == 1 {
		p.lines.Add(1)
	}
	defer func() {
		if g.waiting.Add(-1) == 0 {
			p.lines.Add(-1)
		}
	}()
	select {
	case g.first <- struct{}{}:
		defer func() { <-g.first }()
	case <-ctx.Done():
		return ctx.Err()
	}
	for !g.TryEnter() {
		if p.idle() {
			g.inside.Add(1)
			break
		}
		select {
		case <-g.left:
		case <-time.After(gateLook):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	entering()
	return nil
}

// Leave gives a place back.
func (g *Gate) Leave() { g.Widen(1) }

// Widen adds places, or takes them away again.
func (g *Gate) Widen(places int32) {
	if g == nil {
		return
	}
	if g.inside.Add(-places); g.waiting.Load() > 0 {
		wake.Up(g.left)
	}
}
