package sandbox

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/wake"
)

const (
	// maxRepeating children at a time repeat calls after a crash. Any of them may use all
	// the memory that it is allowed.
	maxRepeating = 2
	// settleTime is how long a child must last with no call, for its end to be a call's doing.
	settleTime = time.Second
	// maxKills is how often in a row a call's child must be singled out by SIGKILL, for that to be its doing.
	// killPause follows each, and lets whoever kills all children get to the idle one.
	maxKills, killPause = 4, 250 * time.Millisecond
	// keepIdle spares a trickle of calls the start of a process each.
	keepIdle = 10 * time.Second
)

// Pool rehearses calls in child processes, and finds out which call ends one.
//
// Most suspects are innocent, so they share one child. If that dies, the calls that were
// in it are repeated in ever smaller groups, and only one that ends a child of its own has
// crashed. Repeating is safe: a handler's run has no effect there,
// and a provider gets the same key. The same goes for calls that overrun in a child that one of them has seized up.
//
// Some crashes are no one call's: they take two calls at once, or come from a goroutine
// that a call has left behind. Those are told to Unexplained.
type Pool struct {
	// Crashed, if it is set before the first call, is told whenever the shared child has
	// ended by itself, with all the code that it ran, and how it ended.
	Crashed func([]Code, *Failure)
	// Unexplained is told next, if the child was not killed, and no call that was in it crashes
	// another. It gets the child's age. Those calls do not return before it has.
	// crowded says that it ran out of memory, and had taken calls at once that will now begin one by one.
	Unexplained func(ran []Code, age time.Duration, crowded bool)

	launch    Launch
	repeating chan struct{}
	watching  chan struct{} // a place for each idle child of runWatched

	testing   chan struct{} // held for the test of an idle child, and guards sound
	sound     bool          // one has passed it
	testAhead sync.Once

	mu      sync.Mutex
	shared  *sharedChild // nil if there is none that takes calls
	unready bool         // the last one ended before it could take any

	turnstiles map[Code]chan struct{} // guarded by mu, and kept until the pool is idle
}

type sharedChild struct {
	*child
	users  int
	ran    map[Code]bool
	killed bool // by the pool
	idle   *time.Timer
	split  split
	born   time.Time

	unsettled int           // its calls that have not yet had their last repeat
	crowded   bool          // one has joined others without a turnstile
	explained bool          // one of them has crashed again, or was not seen to its end
	settled   chan struct{} // signals a change to those two
	judged    chan struct{} // closed once it has ended, and all have been told what that means
}

// NewPool starts no process until it is used.
func NewPool(launch Launch) *Pool {
	return &Pool{launch: launch, repeating: make(chan struct{}, maxRepeating), watching: make(chan struct{}, maxRepeating), testing: make(chan struct{}, 1), turnstiles: map[Code]chan struct{}{}}
}

// Run rehearses a call in a child. It returns nil if the call has returned there, be it with a
// refusal, and otherwise a [*Failure], [ErrUnavailable] or ctx's error.
func (p *Pool) Run(ctx context.Context, call *Call, timeout time.Duration) error {
	shared, err := p.join()
	if err != nil {
		return err
	}
	if call.Linger {
		// A later crash must be reported at once, since the node that runs the call follows a moment after it.
		p.testAhead.Do(func() { go p.checkSound(context.Background()) })
	}
	p.mu.Lock()
	shared.ran[call.Code] = true
	shared.unsettled++
	turnstile := p.turnstiles[call.Code]
	shared.crowded = shared.crowded || turnstile == nil && shared.unsettled > 1
	p.mu.Unlock()
	err = shared.run(ctx, call, timeout, turnstile)
	p.leave(shared, Is(err, Overran) || ctx.Err() != nil)
	crashed := Is(err, Crashed)
	if shared.spoiled(err) {
		err = p.repeat(ctx, shared, call, timeout)
	}
	harmless := err == nil || ranToItsEnd(err)
	p.mu.Lock()
	shared.unsettled--
	shared.explained = shared.explained || !harmless
	p.mu.Unlock()
	wake.Up(shared.settled)
	if crashed && harmless {
		// Two calls that crash only together each pass alone. They must not go on to meet in the node.
		select {
		case <-shared.judged:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return err
}

// repeat makes a call again in ever smaller groups, until it has an outcome of its own.
func (p *Pool) repeat(ctx context.Context, shared *sharedChild, call *Call, timeout time.Duration) error {
	for from := &shared.split; ; {
		g := p.enlist(from)
		err := g.run(ctx, call, timeout)
		switch alone := p.discharge(g); {
		case Is(err, Overran) && !alone && g.child.spoiled(err):
		case !Is(err, Crashed):
			return err
		case alone && wasKilled(err):
			return p.runWatched(ctx, call, timeout)
		case alone:
			return cmp.Or(p.checkSound(context.Background()), err)
		}
		from = &g.split
	}
}

func wasKilled(err error) bool {
	f, ok := err.(*Failure)
	return ok && f.Killed
}

// runWatched repeats a call whose own child was killed. That may be the kernel's answer to the call's
// hunger, or anybody's doing. So each repeat has an idle child beside it, and the call has crashed only
// if its child is killed again and again while that one is spared.
func (p *Pool) runWatched(ctx context.Context, call *Call, timeout time.Duration) error {
	for strikes := 0; ; {
		select {
		case p.watching <- struct{}{}:
		case <-ctx.Done():
			return ctx.Err()
		}
		idle, err := start(p.launch)
		if err != nil {
			<-p.watching
			return err
		}
		g := p.enlist(new(split))
		err = g.run(ctx, call, timeout)
		p.discharge(g)
		if wasKilled(err) && !wake.After(ctx, killPause) {
			err = ctx.Err()
		}
		spared := !closed(idle.ended) || !idle.exit.Killed
		idle.process.Kill()
		<-p.watching
		switch {
		case !Is(err, Crashed):
			return err
		case !spared && wasKilled(err):
			strikes = 0
		case !wasKilled(err), strikes == maxKills-1:
			return cmp.Or(p.checkSound(context.Background()), err)
		default:
			strikes++
		}
	}
}

// ErrStarting means that a child is still in the program's set-up.
var ErrStarting = errors.New("the sandbox is still starting")

// Ready starts the shared child if there is none, and waits for it until patience has passed since its launch.
// Then it returns [ErrStarting], or [ErrUnavailable] if the last child never got ready either.
func (p *Pool) Ready(ctx context.Context, patience time.Duration) error {
	s, err := p.join()
	if err != nil {
		return err
	}
	defer p.leave(s, false)
	if closed(s.ready) {
		return nil
	}
	p.mu.Lock()
	unready := p.unready
	p.mu.Unlock()
	if unready {
		return ErrUnavailable
	}
	left := patience - time.Since(s.born)
	if left <= 0 {
		return ErrStarting
	}
	select {
	case <-s.ready:
		return nil
	case <-s.ended:
		return ErrUnavailable
	case <-time.After(left):
		return ErrStarting
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Lasts reports whether a child with no call in it lives for somewhat longer than d. One that is killed
// counts as if it had, or whoever kills children could keep any crash from being believed.
func (p *Pool) Lasts(ctx context.Context, d time.Duration) bool {
	idle, err := start(p.launch)
	if err != nil {
		return false
	}
	defer idle.process.Kill()
	select {
	case <-time.After(d + d/8):
		return true
	case <-idle.ended:
		return idle.exit.Killed
	case <-ctx.Done():
		return false
	}
}

// checkSound fails if a child ends with no call in it, as it does when the program's set-up
// goes on in the background to open a port that the node has.
func (p *Pool) checkSound(ctx context.Context) error {
	select {
	case p.testing <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	defer func() { <-p.testing }()
	if p.sound {
		return nil
	}
	idle, err := start(p.launch)
	if err != nil {
		return err
	}
	defer idle.process.Kill()
	select {
	case <-idle.ready:
	case <-idle.ended:
	case <-ctx.Done():
		return ctx.Err()
	}
	select {
	case <-time.After(settleTime):
		p.sound = true
		return nil
	case <-idle.ended:
		return fmt.Errorf("%w: with no call in it, %s", ErrUnavailable, idle.exit.Text)
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (p *Pool) join() (*sharedChild, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.shared == nil || closed(p.shared.ended) {
		c, err := start(p.launch)
		if err != nil {
			return nil, err
		}
		s := &sharedChild{child: c, ran: map[Code]bool{}, born: time.Now(), settled: make(chan struct{}, 1), judged: make(chan struct{})}
		s.idle = time.AfterFunc(keepIdle, func() { p.retireIfIdle(s) })
		p.shared = s
		go p.watch(s)
	}
	p.shared.users++
	return p.shared, nil
}

// watch reports a shared child's crash, unless children end with no call in them too.
func (p *Pool) watch(s *sharedChild) {
	defer close(s.judged)
	select {
	case <-s.ready:
		s.idle.Reset(keepIdle)
	case <-s.ended:
	}
	<-s.ended
	age := time.Since(s.born)
	p.mu.Lock()
	killed, ran := s.killed, slices.Collect(maps.Keys(s.ran))
	p.unready = !killed && !closed(s.ready)
	p.mu.Unlock()
	if !killed && p.Crashed != nil && len(ran) > 0 && closed(s.ready) && p.checkSound(context.Background()) == nil {
		p.Crashed(ran, s.exit)
		if p.Unexplained != nil && !s.exit.Killed && !p.explains(s) {
			p.Unexplained(ran, age, p.noteStray(s, ran))
		}
	}
}

// explains waits for the repeats of a crashed child's calls, and reports whether one may have been the cause.
func (p *Pool) explains(s *sharedChild) bool {
	for ; ; <-s.settled {
		p.mu.Lock()
		explained, unsettled := s.explained, s.unsettled
		p.mu.Unlock()
		if explained || unsettled == 0 {
			return explained
		}
	}
}

// leave ends a call's use of a child. If the call is still running there, the only way
// to stop it is to retire the child.
func (p *Pool) leave(s *sharedChild, stillRunning bool) {
	p.mu.Lock()
	s.users--
	s.idle.Reset(keepIdle)
	retired := p.shared != s
	p.mu.Unlock()
	if retired || stillRunning {
		p.retire(s)
	}
}

// retireIfIdle spares a child that is in use, or is still starting. The end of either sets its timer again.
func (p *Pool) retireIfIdle(s *sharedChild) {
	p.mu.Lock()
	idle := s.users == 0 && closed(s.ready)
	if idle && p.shared == s && !closed(s.ended) {
		clear(p.turnstiles)
	}
	p.mu.Unlock()
	if idle {
		p.retire(s)
	}
}

// retire gives a child no more calls, and kills it once nobody waits for it.
func (p *Pool) retire(s *sharedChild) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.shared == s {
		p.shared = nil
	}
	if s.users == 0 {
		s.killed = s.killed || !closed(s.ended)
		s.idle.Stop()
		s.process.Kill()
	}
}

// Close leaves no child running once the calls under way have returned.
func (p *Pool) Close() {
	p.mu.Lock()
	s := p.shared
	p.mu.Unlock()
	if s != nil {
		p.retire(s)
	}
}
