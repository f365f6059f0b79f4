// Package hostile is the workload that package workload is too polite to be. It
// sends things at and past every limit, and bytes that look like Keelhaul's own
// disk and wire formats, to the handlers of package rogue, which refuse, panic,
// hang, die, fan out and grow. It also plays the operator who deals with what gets parked.
//
// The load is a stream of plots. A plot has actors of its own, sends them one hostile
// message by one of the routes that a message can take, and then checks on their
// neighbours. Each message is a [checker.Trial], which says beforehand what the
// documents promise of it, so this package judges nothing itself.
//
// A run calls [Load.Exercise] while the faults go on, and then [checker.Check]. Fatal
// messages are not part of the stream, since they are faults too: see [Load.Poison].
package hostile

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/ops/chaos/checker"
	"github.com/keelhaul/keelhaul/internal/ops/chaos/workload"
)

const (
	// maxPlots bounds those that are still sending. Past it new ones are dropped.
	maxPlots = 32
	// settleWithin is the time allowed for the sends to drain, and again for what they
	// released. The last message to fail has all the wait for its parking still before it.
	settleWithin = 4 * checker.ResumeWithin
)

// The random streams of a seed, apart from those of the polite workload and the faults.
const (
	plotStream = 1<<21 + iota
	poisonStream
	operatorStream
	auditStream
)

// Config describes a load. The nodes must run package rogue's actors and provider.
type Config struct {
	Nodes    []workload.Node
	Recorder *checker.Recorder
	// Dial connects to a node's API. Nil means the machine's own network.
	Dial func(ctx context.Context, addr string) (net.Conn, error)
	// Credentials are an admin's, for a cluster that has keys.
	Credentials api.Credentials
	// Seed fixes the sequence of plots, and is part of every key.
	Seed uint64
	// Every is the time between plots.
	Every time.Duration
	// LargeOneIn is how rare the plots are that move megabytes or take a thousand turns.
	LargeOneIn int
	// Huge lets some of those save as much as a turn may. Without it they go past that
	// limit, and to every other, but save about a megabyte at most.
	Huge bool
	// FullTurns makes every large plot one that tries how much a turn may save.
	FullTurns bool
	// ParkAfter is how long a message must fail on these nodes to be parked.
	ParkAfter time.Duration
	// Upgrades says that every node will run rogue's second release before the load
	// ends. Messages that only that release can handle are then added.
	Upgrades bool
}

// Load is one run's hostile load.
type Load struct {
	config   Config
	client   *client
	script   *script
	operator *operator
	poisons  *rand.Rand

	working context.Context // ends the plots
	abandon context.CancelFunc
	plots   sync.WaitGroup
}

// New prepares a load.
func New(c Config) *Load {
	transport := &http.Transport{MaxIdleConnsPerHost: maxPlots, DisableCompression: true}
	if c.Dial != nil {
		transport.DialContext = func(ctx context.Context, _, addr string) (net.Conn, error) { return c.Dial(ctx, addr) }
	}
	l := &Load{
		config: c, script: newScript(), poisons: env.Seeded(c.Seed, poisonStream),
		client: &client{http: c.Credentials.Client(transport), nodes: c.Nodes, now: c.Recorder.Now},
	}
	l.working, l.abandon = context.WithCancel(context.Background())
	l.operator = newOperator(l.client, l.script, env.Seeded(c.Seed, operatorStream))
	return l
}

// Exercise begins plots until ctx ends, by when all faults must be healed. It then lets
// them settle, and records every trial and every actor, even if it returns an error.
func (l *Load) Exercise(ctx context.Context) error {
	var operating sync.WaitGroup
	operating.Go(func() { l.operator.run(l.working) })
	l.run(ctx)
	audits, err := l.settle()
	l.abandon()
	operating.Wait()
	l.client.http.CloseIdleConnections()
	l.config.Recorder.Hostile(l.script.trials(), audits)
	return err
}

func (l *Load) run(ctx context.Context) {
	seeds := env.Seeded(l.config.Seed, plotStream)
	underWay := make(chan struct{}, maxPlots)
	for n, large := 0, seeds.IntN(l.config.LargeOneIn); sleep(ctx, l.config.Every); n++ {
		p := l.newPlot(fmt.Sprint("h", n), seeds)
		p.large = n%l.config.LargeOneIn == large
		if len(underWay) == cap(underWay) {
			continue
		}
		underWay <- struct{}{}
		l.plots.Go(func() {
			defer func() { <-underWay }()
			p.play()
		})
	}
}

// Poison sends one message whose handler or provider ends its process, and returns
// once the cluster has contained it: a client has had its 500, or it is parked. It
// then stays parked until the load ends, so that later faults give it new hosts to kill.
//
// The caller must restart the nodes that die, and record each death as a fault whose
// Culprit is name, which must be new to the load. One Poison may be under way at a time,
// and only during Exercise.
func (l *Load) Poison(ctx context.Context, name string) error {
	p := l.newPlot(name, l.poisons)
	ctx, cancel := context.WithTimeout(ctx, settleWithin)
	defer cancel()
	defer context.AfterFunc(l.working, cancel)()
	p.ctx = ctx
	if fatal := p.poison(); ctx.Err() != nil {
		return fmt.Errorf("the fatal message %s (%s) was not contained within %v", fatal.Name, fatal.Kind, settleWithin)
	}
	return nil
}

// settle waits for the plots and for all that they released, and has what is still parked skipped.
func (l *Load) settle() (audits []checker.Audit, err error) {
	l.operator.clearUp()
	overdue := time.AfterFunc(settleWithin, l.abandon)
	if l.plots.Wait(); !overdue.Stop() {
		err = fmt.Errorf("some hostile sends were still unanswered %v after the heal", settleWithin)
	}
	ctx, cancel := context.WithTimeout(context.Background(), settleWithin)
	defer cancel()
	return auditAll(ctx, l.client, l.script.cast(), env.Seeded(l.config.Seed, auditStream)), err
}

// sleep waits, and reports whether ctx is still live.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}

func pick[T any](r *rand.Rand, from ...T) T { return from[r.IntN(len(from))] }

func upTo(r *rand.Rand, d time.Duration) time.Duration { return time.Duration(r.Int64N(int64(d))) }
