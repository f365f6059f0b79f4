// Package quarantine keeps one bad message from killing node after node.
//
// Go cannot recover from a stack overflow, from running out of memory or from os.Exit.
// The message that caused it is not consumed, so it would kill each of its shard's hosts
// in turn, for ever. That is ended in three steps:
//
//  1. Every call into the application is noted in a mapped file while it runs
//     (recorder.go). What a node finds there when it starts was running when it died.
//  2. No peer gets the node's vote before it has been told (peers.go). Once a majority of a
//     shard's replicas have died, no host can be elected without one of them, so every
//     later host knows. That is two deaths with three replicas, and three with five.
//  3. A suspect is rehearsed in a child process, the sandbox (vet.go). If it ends that, it has
//     failed like a handler that panics. If it does not, it runs in the node.
//
// So a death never convicts, and nobody has to tell os.Exit from SIGKILL, or the culprit
// from what ran beside it. To be suspected costs an innocent message a second run.
//
// A sandbox is not the node: it lacks whatever the program loads only there. So what a call
// returns in a sandbox is never used, and a kill costs sound code only time. For the same reason
// a rehearsal can miss a crash. What goes on killing although it passes is held (holds.go).
// A call that overruns in the sandbox is given minutes to crash another child, while nobody
// waits for it (inquest.go).
package quarantine

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/base/wake"
	pb "github.com/keelhaul/keelhaul/internal/host/quarantine/quarantinepb"
	"github.com/keelhaul/keelhaul/internal/host/sandbox"
)

// callID names a call, and is the same wherever and whenever that is repeated.
type callID struct{ code, call uint64 }

// Call is a call into the application.
type Call struct {
	sandbox.Call
	// Source and Number tell it from the actor's other calls of the same code. For a turn
	// they are a client's id, or a sender or a timer and the number that goes with it.
	Source string
	Number uint64
	// Crashed says that the call is known to have ended a process, and Hung that an
	// earlier try of it is still running in the node.
	Crashed, Hung bool
}

func (c *Call) id() callID {
	var buffer [256]byte
	b := appendCode(buffer[:0], c.Code)
	code := xxhash.Sum64(b)
	b = binary.AppendUvarint(appendText(appendText(b, c.Input.Actor.Key), c.Source), c.Number)
	return callID{code, max(xxhash.Sum64(b), 1)}
}

func (c *Call) isRead() bool { return c.Role == sandbox.View || c.Role == sandbox.ViewItems }

// view is the call that only reads the state which a handler's call was given.
func (c *Call) view() *Call {
	in := app.Input{Actor: c.Input.Actor, State: c.Input.State}
	return &Call{Call: sandbox.Call{Code: sandbox.Code{Role: sandbox.View, Name: c.Name}, Input: in}}
}

// reader names the code that reads the call's state: a type's Migrate functions and
// unmarshalers. It is that of the type's view, and each of its handlers runs it too.
func (c *Call) reader() uint64 {
	if c.Role != sandbox.Handler {
		return 0
	}
	return codeID(sandbox.Code{Role: sandbox.View, Name: c.Name})
}

func codeID(c sandbox.Code) uint64 {
	var buffer [128]byte
	return xxhash.Sum64(appendCode(buffer[:0], c))
}

func appendCode(b []byte, c sandbox.Code) []byte {
	return appendText(appendText(append(b, byte(c.Role)), c.Name), c.Part)
}

func appendText(b []byte, text string) []byte {
	return append(binary.AppendUvarint(b, uint64(len(text))), text...)
}

// Config is what a [Quarantine] needs.
type Config struct {
	Env     env.Env
	Program sandbox.Program
	// File is the recorder's, which no other process may be using. Without one, or without
	// Env.Map, the node learns nothing from its own death.
	File string
	// Launch starts a sandbox. If it is nil, calls run in the node until they are convicted.
	Launch sandbox.Launch
	// Executable, unless zero, is a digest of this program. No call is held for the deaths of others alone.
	Executable uint64
	// Cores, unless zero, is how many processors the node has: see [Quarantine.VetBody].
	Cores int
}

// Quarantine is the one door to the application's code.
type Quarantine struct {
	env      env.Env
	program  sandbox.Program
	pool     *sandbox.Pool // nil if there is no sandbox
	archive  archive
	recorder recorder
	writes   stallWatch    // to the recorder
	overran  chan struct{} // a call has been abandoned
	proved   chan struct{} // there is proof that peers may lack
	hung     chan struct{} // a call has been abandoned, or has returned after all

	readers *readers // nil if bodies are not vetted

	crashers  *sandbox.Pool // likewise, for other calls that are known to crash, so that no sound one is repeated behind them
	launch    sandbox.Launch
	inquiring chan struct{}   // held by the inquest that is under way
	comparing chan struct{}   // held while an idle child is watched after a stray crash
	life      context.Context // ends with Close
	end       context.CancelFunc

	firstWarning    []byte      // what there was to warn of at the start, or nil
	warned          sync.Map    // ident.Node to whether it has answered a warning; false while one is under way
	hangsUnreported atomic.Bool // a peer may have missed the news of hung calls

	isolated, crashed         prometheus.Counter
	complaint, crashComplaint rate.Sometimes

	wary     atomic.Bool // suspects.any, so that a node with no suspects takes no lock
	mu       sync.Mutex
	suspects *suspects
	overruns map[callID]int         // the abandoned calls that have not returned
	crashes  map[sandbox.Code]crash // the latest that this process has seen of each
	inquests inquests
	groups   map[groupID]*sandbox.Pool // for code that has shared a crash which no call explains
	fickle   bool                      // this program's sandboxes end by themselves, so such a crash says nothing
}

// crash is a call that has ended a sandbox of its own.
type crash struct {
	id      callID
	actor   string
	failure *sandbox.Failure
	at      time.Time
}

// Open reads what the node's last process was running when it ended.
func Open(c Config) *Quarantine {
	metrics := promauto.With(c.Env.Metrics)
	q := &Quarantine{
		env: c.Env, program: c.Program, suspects: newSuspects(), overruns: map[callID]int{}, crashes: map[sandbox.Code]crash{}, groups: map[groupID]*sandbox.Pool{},
		overran: make(chan struct{}, 1), proved: make(chan struct{}, 1), hung: make(chan struct{}, 1),
		launch: c.Launch, inquiring: make(chan struct{}, 1), comparing: make(chan struct{}, 1), inquests: inquests{settled: map[callID]int64{}, queued: map[uint64]int{}},
		complaint: rate.Sometimes{Interval: time.Minute}, crashComplaint: rate.Sometimes{Interval: time.Minute},
		isolated: metrics.NewCounter(prometheus.CounterOpts{Name: "keelhaul_sandbox_calls_total", Help: "Calls of suspect code that were rehearsed in a child process."}),
		crashed:  metrics.NewCounter(prometheus.CounterOpts{Name: "keelhaul_sandbox_crashes_total", Help: "Those of them that crashed it."}),
	}
	q.life, q.end = context.WithCancel(context.Background())
	if c.Launch != nil {
		q.pool, q.crashers = q.newPool(), q.newPool()
		q.readers = newReaders(c.Cores)
	}
	q.recorder = newRecorder(mapFile(c))
	q.archive = archive{env: c.Env, file: c.File, busy: make(chan struct{}, 1)}
	last, archived := q.recorder.load(), q.archive.load()
	deaths := slices.Concat(archived.Deaths, last.Deaths)
	d := q.recorder.running()
	d.Executable, q.suspects.executable = last.Executable, c.Executable
	q.suspects.life = last.Life // for as long as the recorder has its calls
	report, stack := lastCrash(c)
	if d.Crashed = stack != ""; d.Crashed && !inCall(stack) {
		// A call may have started that goroutine and returned.
		addCalls(d, q.recorder.returned[:])
	}
	blame(d, report, stack)
	now := c.Env.Now()
	if q.suspects.begin(now, len(d.Calls) != 0); len(d.Calls) == 0 {
		q.recorder.orderlyStart().Store(uint64(now.UnixMilli()))
	} else if ms := int64(q.recorder.orderlyStart().Load()); ms <= now.UnixMilli() {
		q.suspects.sinceMs = max(q.suspects.sinceMs, ms) // a kill does not bring back what a deploy has ended
	}
	if len(d.Calls) > 0 {
		d.Id, d.TimeMs = cmp.Or(deathID(last.Life, d), c.Env.Rand.Uint64()), c.Env.Now().UnixMilli()
		deaths = append(deaths, d)
		c.Env.Log.Warn("this node died while it ran the application's code; those calls are now suspects", "calls", len(d.Calls), "sandbox", q.pool != nil)
	}
	q.learnHistory(&pb.History{Deaths: deaths, Answered: slices.Concat(archived.Answered, last.Answered)})
	q.archive.save(q.history)
	q.firstWarning = q.warning()
	q.recorder.clear()
	q.suspects.life = c.Env.Rand.Uint64()
	q.learn() // which saves that
	return q
}

// deathID is the same each time that one record is read, as it is again from an old copy of a disk.
// It is zero if the record does not say whose it is.
func deathID(life uint64, d *pb.Death) uint64 {
	if life == 0 {
		return 0
	}
	return xxhash.Sum64(fmt.Appendln(nil, life, d.Crashed, d.Calls))
}

// mapFile never unmaps, since an abandoned call may return at any time and free its slot.
func mapFile(c Config) []byte {
	if c.File != "" && c.Env.Map != nil {
		memory, _, err := c.Env.Map(c.File, fileBytes)
		if err == nil {
			return memory
		}
		c.Env.Log.Error("if a handler crashes this node, the node will not know which", "err", err)
	}
	return make([]byte, fileBytes)
}

// Close notes that the node has ended in good order.
func (q *Quarantine) Close() {
	q.end()
	q.recorder.clear()
	q.archive.close()
	q.mu.Lock()
	q.suspects.hangs.stop()
	for _, pool := range q.groups {
		pool.Close()
	}
	q.mu.Unlock()
	if q.pool != nil {
		q.pool.Close()
		q.crashers.Close()
	}
}

func (q *Quarantine) learn(deaths ...*pb.Death) { q.learnHistory(&pb.History{Deaths: deaths}) }

func (q *Quarantine) learnHistory(h *pb.History) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.suspects.learn(h.Deaths, q.env.Now())
	q.suspects.noteAnswered(h.Answered...)
	q.recorder.save(q.suspects.history)
	q.closeEmptyGroups()
	q.wary.Store(q.suspects.any())
}

// A Note says in the recorder that a call is running. To make it and to end it may wait for
// the disk, so neither must count toward the call's time, or sound code would be blamed for a stall.
type Note struct {
	q    *Quarantine
	call *Call
	id   callID
	slot *slot
}

// Note is for a call that [Quarantine.Vet] has passed. The caller runs it, and then ends it.
func (q *Quarantine) Note(c *Call) Note {
	defer q.writes.end(q.writes.begin())
	id := c.id()
	return Note{q, c, id, q.recorder.enter(id)}
}

// End takes the note back.
func (n Note) End() {
	defer n.q.writes.end(n.q.writes.begin())
	n.q.recorder.leave(n.slot, n.id)
}

// Run makes the call in the node, on this goroutine, as [sandbox.Program.Run] does.
func (n Note) Run(ctx context.Context) (sandbox.Return, error) {
	q, c, id := n.q, n.call, n.id
	r, err := q.runSigned(ctx, c, [2]uint64{id.code, id.call})
	if q.wary.Load() {
		q.mu.Lock()
		defer q.mu.Unlock()
		q.suspects.breakers[id.code].reset()
		if err == nil && c.Role == sandbox.Provider && q.suspects.noteAnswered(id.call) {
			q.spread()
		}
	}
	return r, err
}

// Abandon counts a call that has overrun in the node, or with -1 one that has returned after all.
func (q *Quarantine) Abandon(c *Call, delta int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.noteHang(c.id(), delta)
	if q.overruns[c.id()] += delta; q.overruns[c.id()] == 0 {
		delete(q.overruns, c.id())
	}
	if q.suspects.abandon(c.id().code, delta); delta > 0 {
		wake.Up(q.overran)
	}
	q.wary.Store(q.suspects.any())
}

func (q *Quarantine) convict(c *Call, failure *sandbox.Failure) {
	id := c.id()
	q.crashed.Inc()
	// A known crasher has not run in a node since, so a fresh proof of it would explain deaths that are another's.
	if !c.Crashed || !q.provedLately(id.code) {
		q.prove(id)
	}
	if failure.Late {
		q.prove(callID{code: id.code})
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	q.crashes[c.Code] = crash{id, c.Input.Actor.String(), failure, time.Now()}
}

// provedLately reports whether some code has a proof that names a call, and is far from lapsing.
func (q *Quarantine) provedLately(code uint64) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return slices.ContainsFunc(q.suspects.codes[code], func(d *pb.Death) bool {
		return d.Proven && d.Id == code && q.suspects.bears(d) && age(d, q.env.Now()) < recently/2
	})
}

// tryReader finds out whether a handler's crash came of reading its state. If so, each of
// the type's other messages, and each read, would otherwise have deaths of its own.
func (q *Quarantine) tryReader(ctx context.Context, c *Call, timeout time.Duration) {
	q.mu.Lock()
	known := q.suspects.shown(c.reader(), q.env.Now())
	q.mu.Unlock()
	if known || c.Role != sandbox.Handler || c.Input.State.Version == 0 {
		return
	}
	view := c.view()
	if err := q.pool.Run(ctx, &view.Call, 2*timeout); sandbox.Is(err, sandbox.Crashed) {
		q.prove(view.id())
	}
}

// prove records that some code is deadly. The history keeps only the latest proof for each
// that names a call, and the latest that names none, which is of a stray crash (holds.go).
func (q *Quarantine) prove(id callID) {
	proof := id.code
	if id.call == 0 {
		proof = strayID(id.code)
	}
	q.tell(&pb.Death{Id: proof, TimeMs: q.env.Now().UnixMilli(), Proven: true, Codes: []uint64{id.code}, Calls: []uint64{id.call}})
}

// tell adds a finding of this node's to the history, and has peers warned.
func (q *Quarantine) tell(finding *pb.Death) {
	q.learn(finding)
	q.spread()
}

// spread has the history sent to peers, and archived.
func (q *Quarantine) spread() { wake.Up(q.proved) }

// Await makes a call if it may run, and gives up on it after the timeout. It costs
// a goroutine, which a turn avoids by using [Quarantine.Vet] and [Quarantine.Note] itself.
func (q *Quarantine) Await(ctx context.Context, c *Call, timeout time.Duration) (sandbox.Return, error) {
	if err := q.Vet(ctx, c, timeout); err != nil {
		return sandbox.Return{}, err
	}
	var (
		r        sandbox.Return
		err      error = sandbox.ErrGoexit // unless the call returns
		returned       = make(chan struct{})
	)
	note := q.Note(c)
	go func() {
		defer note.End()
		defer close(returned)
		ctx := ctx
		if c.Role == sandbox.Provider {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, q.program.Services[c.Name].Timeout)
			defer cancel()
		}
		r, err = note.Run(ctx)
	}()
	overrun := time.NewTimer(timeout)
	defer overrun.Stop()
	select {
	case <-returned:
		return r, err
	case <-overrun.C:
		return sandbox.Return{}, q.giveUp(c, returned, timeout)
	}
}

// Crashes lists the code that this process has lately seen to crash a sandbox.
func (q *Quarantine) Crashes() (crashes []api.Crash) {
	q.mu.Lock()
	defer q.mu.Unlock()
	maps.DeleteFunc(q.crashes, func(_ sandbox.Code, c crash) bool { return time.Since(c.at) > recently })
	for code, c := range q.crashes {
		crashes = append(crashes, api.Crash{Code: code.String(), Actor: c.actor, Reason: c.failure.ForLog})
	}
	slices.SortFunc(crashes, func(a, b api.Crash) int { return cmp.Compare(a.Code, b.Code) })
	return crashes
}
