package worker

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

const (
	// frameBytes ends a frame, unless its first request is larger.
	frameBytes = 128 << 10
	// spares are kept ready, since a worker may take seconds to start. After an exit, one goes on and one repeats the
	// suspect.
	spares = 2
	// startLimit is how long a worker may take to say hello, and startPause follows one that has not.
	startLimit, startPause = time.Minute, time.Second
	// tidyEvery is how often memory is looked at, and surplusFor how long workers beyond the spares are kept.
	tidyEvery, surplusFor = 250 * time.Millisecond, time.Minute

	// DefaultMemory is what a worker may have.
	DefaultMemory = 512 << 20
)

// Config describes a [Pool].
type Config struct {
	Launch Launch
	// Like has the code and the manifest that every worker must have. If it is nil, those are the first one's.
	Like *Hello
	// Workers is how many take shared frames at once.
	Workers int
	// Limit is how long a step may take.
	Limit time.Duration
	// Memory is the bytes above which a worker is replaced. At twice as many it is killed.
	Memory int64
	Log    *slog.Logger
}

// Pool gives steps to workers, and keeps one actor's trouble from all the others.
//
// A frame takes all the requests that wait, and never waits to fill. So frames grow with the load, and an idle
// worker adds no delay. An actor that has held up or ended a worker is kept apart for a while: its steps
// have frames of their own, and those never take the last worker. Nor do those of a handler that is in [bursts].
//
// A step has no effect until its caller uses the answer. So it may be taken any number of times, and after any
// trouble the pool only has to decide who waits, and who fails.
type Pool struct {
	cfg   Config
	calls *suspects

	stop    context.CancelFunc
	stopped context.Context
	running sync.WaitGroup

	anyApart atomic.Bool
	trouble  atomic.Pointer[error]

	mu           sync.Mutex
	members      []*member
	shared, solo []*request
	starting     int
	enlisted     int   // so far
	startErr     error // of the last start, if it failed
	apart        map[ident.Actor]time.Time
	bursts       bursts
}

// request is a [Request] that waits or is under way. [Pool.mu] guards it until it is done.
type request struct {
	Request
	since    time.Time
	after    int  // so many workers had been enlisted when it came
	losses   int  // of later workers that had it, and that no step is blamed for
	repeated bool // its first step was in a worker as that ended
	answers  [][]byte
	err      error
	done     chan struct{}
}

func (r *request) finish(answers [][]byte, err error) {
	r.answers, r.err = answers, err
	close(r.done)
}

// keep drops all but the first n steps.
func (r *request) keep(n int) {
	_, rest := cutLines(r.Lines, n)
	r.Lines, r.Actors = r.Lines[:len(r.Lines)-len(rest)], r.Actors[:n]
}

// keepOwn drops the steps of all actors but the first.
func (r *request) keepOwn() {
	if n := slices.IndexFunc(r.Actors, func(a ident.Actor) bool { return a != r.Actors[0] }); n > 0 {
		r.keep(n)
	}
}

// Start returns once all its workers are ready, and agree on their code and their manifest.
func Start(ctx context.Context, cfg Config) (*Pool, error) {
	cfg.Workers, cfg.Memory = max(cfg.Workers, 1), cmp.Or(cfg.Memory, DefaultMemory)
	first := make([]*child, cfg.Workers+spares)
	errs := make([]error, len(first))
	if cfg.Like == nil {
		first[0], errs[0] = cfg.start(ctx)
		if errs[0] != nil {
			return nil, errs[0]
		}
		cfg.Like = &first[0].hello
	}
	p := &Pool{cfg: cfg, apart: map[ident.Actor]time.Time{}, bursts: newBursts()}
	var started sync.WaitGroup
	for i := range first {
		if first[i] == nil {
			started.Go(func() { first[i], errs[i] = cfg.start(ctx) })
		}
	}
	started.Wait()
	p.stopped, p.stop = context.WithCancel(context.Background())
	p.calls = newSuspects(p.stopped, cfg)
	p.mu.Lock()
	for _, c := range first {
		if c != nil {
			p.enlist(c)
		}
	}
	p.mu.Unlock()
	p.running.Go(p.tidy)
	if err := cmp.Or(errs...); err != nil {
		p.Close()
		if errors.Is(err, errOtherManifest) {
			err = errors.New(
				"two starts of the worker declare different types: no default may come from the clock or from chance",
			)
		} else if errors.Is(err, errOtherCode) {
			err = errors.New("two starts of the worker load different code: its files must not change as the node starts")
		}
		return nil, err
	}
	return p, nil
}

// child is a worker that has said hello.
type child struct {
	Process
	conn  *Conn
	hello Hello
}

// end kills it, and says how it has ended and in which step.
func (c *child) end() (status string, step int) {
	c.Kill()
	defer c.Close()
	return c.Wait(), c.Step()
}

var errOtherManifest = errors.New(
	"the worker's types have changed, and the cluster has not judged them: restart the node",
)

var errOtherCode = errors.New(
	"the worker's code has changed in a way that its library could not undo: restart the node",
)

// start is the one door by which a process becomes a worker.
func (cfg Config) start(ctx context.Context) (*child, error) {
	ctx, cancel := context.WithTimeout(ctx, startLimit)
	defer cancel()
	process, err := cfg.Launch(ctx)
	if err != nil {
		return nil, fmt.Errorf("cannot start the worker: %w", err)
	}
	c := &child{Process: process, conn: NewConn(process)}
	spare := context.AfterFunc(ctx, process.Kill)
	kind, content, err := c.conn.Receive()
	if err != nil && err != errGarbled {
		status := process.Wait() // by itself, so that it can finish saying why
		err = fmt.Errorf("it ended before it had declared its actors (%s); its own output says why", status)
	} else {
		c.hello, err = ParseHello(kind, content)
	}
	switch inTime := spare(); {
	case !inTime:
		err = fmt.Errorf(
			"cannot start the worker: it had not declared its actors within %v, or the node was stopped",
			startLimit,
		)
	case err != nil:
		err = fmt.Errorf("cannot start the worker: %w", err)
	case cfg.Like != nil && !bytes.Equal(cfg.Like.Manifest, c.hello.Manifest):
		err = errOtherManifest
	case cfg.Like != nil && cfg.Like.Code != c.hello.Code:
		err = errOtherCode
	case cfg.Memory > 0 && c.memory() > cfg.Memory:
		err = fmt.Errorf("the worker has %d MiB as it starts: raise --worker-memory", c.memory()>>20)
	}
	if err != nil {
		c.end()
		return nil, err
	}
	return c, nil
}

func (c *child) memory() int64 { return c.Memory(c.hello.PID) }

// Hello is that of its first worker.
func (p *Pool) Hello() Hello { return *p.cfg.Like }

// Trouble says why the pool has no worker and can start none, if that is so.
func (p *Pool) Trouble() error {
	if err := p.trouble.Load(); err != nil {
		return *err
	}
	return nil
}

// Close kills the workers, and fails what waits for them.
func (p *Pool) Close() {
	p.stop()
	p.mu.Lock()
	for _, m := range p.members {
		m.kill(nil)
	}
	p.dispatch()
	p.mu.Unlock()
	p.running.Wait()
	p.calls.close()
}

// Call implements [Runner].
func (p *Pool) Call(ctx context.Context, request []byte) ([]byte, error) {
	return p.calls.call(ctx, request)
}

// Run implements [Runner].
func (p *Pool) Run(given Request) ([][]byte, error) {
	r := &request{Request: given, done: make(chan struct{})}
	p.mu.Lock()
	r.after = p.enlisted
	if p.isApart(r.Actors[0]) {
		r.keepOwn()
		r.since, p.solo = time.Now(), append(p.solo, r)
	} else {
		p.shared = append(p.shared, r)
	}
	p.dispatch()
	p.mu.Unlock()
	<-r.done
	return r.answers, r.err
}

// Apart implements [Runner].
func (p *Pool) Apart(a ident.Actor) bool {
	if !p.anyApart.Load() {
		return false
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.isApart(a)
}

func (p *Pool) isApart(a ident.Actor) bool {
	until, found := p.apart[a]
	return found && time.Now().Before(until)
}

func (p *Pool) setApart(a ident.Actor, d time.Duration) {
	if until := time.Now().Add(d); until.After(p.apart[a]) {
		p.apart[a] = until
	}
	p.anyApart.Store(true)
}

// slowPlaces bounds the solo frames, and likewise the stalled ones.
func (p *Pool) slowPlaces() int { return max(p.cfg.Workers, 2) }

func (p *Pool) count(match func(*member) bool) (n int) {
	for _, m := range p.members {
		if match(m) {
			n++
		}
	}
	return n
}

func (p *Pool) doing(d duty) int { return p.count(func(m *member) bool { return m.duty == d }) }

// idle prefers the same few workers, whose caches are warm.
func (p *Pool) idle() *member {
	if i := slices.IndexFunc(p.members, func(m *member) bool { return m.duty == idle }); i >= 0 {
		return p.members[i]
	}
	return nil
}

// dispatch does whatever the pool's state asks for. It follows every change, under the lock.
func (p *Pool) dispatch() {
	if err := p.reviewTrouble(); err != nil {
		for _, r := range slices.Concat(p.shared, p.solo) {
			r.finish(nil, err)
		}
		p.shared, p.solo = nil, nil
	}
	for _, m := range p.members {
		if m.bloated && m.duty == idle && p.count((*member).sound) > 0 {
			m.kill(nil)
		}
	}
	p.handOut()
	for p.stopped.Err() == nil && p.count((*member).sound)+p.starting < p.cfg.Workers+spares {
		if p.startErr != nil && p.starting > 0 { // one at a time is enough to find out whether it is mended
			break
		}
		p.starting++
		p.running.Go(p.startOne)
	}
}

// handOut gives frames to idle workers.
func (p *Pool) handOut() {
	safe, risky := p.bursts.part(p.shared)
	if len(risky) > 0 && p.whole() {
		p.giveSolos() // or a busy handler would keep them waiting for good. While workers are short, suspects come last.
	}
	// If no worker can be started, the last one is all that the risky steps have to wait for.
	for len(risky) > 0 && p.doing(venturing) < p.cfg.Workers && (p.doing(idle) > 1 || p.startErr != nil && p.idle() != nil) {
		risky = p.idle().giveShared(venturing, risky)
	}
	for len(safe) > 0 && p.doing(sharing) < p.cfg.Workers && p.idle() != nil {
		safe = p.idle().giveShared(sharing, safe)
	}
	p.shared = append(safe, risky...)
	p.giveSolos()
}

func (p *Pool) whole() bool { return p.count((*member).sound) >= p.cfg.Workers+spares }

func (p *Pool) giveSolos() {
	for p.doing(solo) < p.slowPlaces() && p.idle() != nil && p.doing(idle)+p.doing(sharing) > 1 {
		// A step that has just ended one worker may end the next, and be the first of many. So it gives the spares a
		// moment to be replaced.
		whole := p.whole()
		i := slices.IndexFunc(p.solo, func(r *request) bool {
			return whole || !r.repeated || time.Since(r.since) >= p.cfg.Limit/2
		})
		if i < 0 || p.bursts.underWay() && p.doing(idle) == 1 {
			return
		}
		p.idle().give(solo, slices.Clone(p.solo[i:i+1]))
		p.solo = slices.Delete(p.solo, i, i+1)
	}
}

// reviewTrouble returns the error for all that waits, if nothing can be run. Workers that still live keep the
// node hosting, or new files on every machine and one exit on each would stop the cluster.
func (p *Pool) reviewTrouble() error {
	why := p.stopped.Err()
	if why == nil && len(p.members) == 0 {
		why = p.startErr
	}
	if why == nil {
		p.trouble.Store(nil)
		return nil
	}
	p.trouble.Store(new(why))
	return fmt.Errorf("%w: %v", app.ErrNoWorker, why)
}

func (p *Pool) startOne() {
	c, err := p.cfg.start(p.stopped)
	p.mu.Lock()
	defer p.mu.Unlock()
	if err != nil && p.stopped.Err() == nil && (p.startErr == nil || p.startErr.Error() != err.Error()) {
		p.cfg.Log.Error("a worker cannot be replaced; without any, this node stops hosting", "err", err)
	}
	p.startErr = err
	if err == nil {
		p.enlist(c)
	} else { // It still counts as starting, so that no other does.
		p.dispatch()
		p.mu.Unlock()
		select {
		case <-time.After(startPause):
		case <-p.stopped.Done():
		}
		p.mu.Lock()
	}
	p.starting--
	p.dispatch()
}

// tidy sees to all that only time changes.
func (p *Pool) tidy() {
	tick := time.NewTicker(tidyEvery)
	defer tick.Stop()
	for {
		select {
		case <-p.stopped.Done():
			return
		case <-tick.C:
		}
		p.mu.Lock()
		members := slices.Clone(p.members)
		p.mu.Unlock()
		sizes := make([]int64, len(members))
		for i, m := range members {
			sizes[i] = m.memory()
		}
		p.calls.tidy()

		p.mu.Lock()
		for i, m := range members {
			p.judgeMemory(m, sizes[i])
		}
		p.expire(time.Now())
		p.dispatch()
		p.mu.Unlock()
	}
}

var errCrowded = fmt.Errorf(
	"%w: its actor has lately held up or ended a worker, and others like it have all the spare ones",
	app.ErrNoWorker,
)

func (p *Pool) expire(now time.Time) {
	maps.DeleteFunc(p.apart, func(_ ident.Actor, until time.Time) bool { return !now.Before(until) })
	p.anyApart.Store(len(p.apart) > 0)
	p.bursts.expire(now)
	p.solo = slices.DeleteFunc(p.solo, func(r *request) bool {
		late := now.Sub(r.since) > 2*p.cfg.Limit
		if late {
			r.finish(nil, errCrowded)
		}
		return late
	})
	for _, m := range slices.Backward(p.members) {
		if m.duty == idle && now.Sub(m.used) > surplusFor && p.count((*member).sound) > p.cfg.Workers+spares {
			m.kill(nil)
		}
	}
}
