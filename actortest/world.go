package actortest

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/limits"
	"github.com/keelhaul/keelhaul/internal/values"
	"github.com/keelhaul/keelhaul/internal/values/clientjson"
	"github.com/keelhaul/keelhaul/internal/values/gate"
)

// maxTurns is how many turns may follow one another with the clock standing
// still before the actors are taken to be in a loop.
const maxTurns = 100_000

// World is a set of actors and a clock. It is not safe for concurrent use.
type World struct {
	t         testing.TB
	types     app.Registry
	names     app.Names
	providers []actor.Provider
	services  app.Services
	schemas   gate.Record // of every release so far
	rand      *rand.Rand

	now    time.Time
	actors map[ident.Actor]stored
	mail   []delivery // in the order sent
	timers []alarm    // by due time, and then in the order set

	delayed map[ident.Actor]bool
	mayPark bool
	parked  []*Parked

	callsHeld bool
	afterLoss bool // calls have been held
	callNames map[usedName]app.NameUse
}

// delivery is a message on its way.
type delivery struct {
	to          ident.Actor
	message     string
	body        []byte
	from, timer string
	exchange    string     // of a question, an answer or a sequel
	result      app.Result // of the last two
}

// answers reports whether the delivery is another actor's answer to a question.
func (d delivery) answers() bool { return d.result.Ending != 0 && d.timer == "" }

// alarm is a delivery and, if it comes from a timer, that timer's settings.
type alarm struct {
	delivery
	due  time.Time
	set  app.Timer // as its turn set it
	call *pendingCall
}

// New returns a world with no state, whose clock stands at midnight UTC on
// 1 January 2000.
func New(t testing.TB, types ...actor.Definition) *World {
	t.Helper()
	w := &World{t: t, now: time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC), actors: map[ident.Actor]stored{}}
	w.rand, w.delayed = rand.New(rand.NewPCG(0, 0)), map[ident.Actor]bool{}
	w.callNames = map[usedName]app.NameUse{}
	w.Deploy(types...)
	return w
}

// Deploy replaces the code and keeps the state and timers, as a release does.
// Use it to test an [actor.Migrate]. Parked messages are tried again. It fails the
// test if a cluster would refuse the types, as unable to read an earlier release's.
func (w *World) Deploy(types ...actor.Definition) {
	w.t.Helper()
	registry, err := actor.Registry(types...)
	w.must(err)
	w.admit(gate.ReleaseOf(registry, nil, ""))
	w.types, w.names = registry, registry.Names()
	w.Provide(w.providers...)
	for _, p := range w.Parked() {
		if slices.Contains(w.parked, p) { // an earlier one may have cancelled its timer
			w.Retry(p)
		}
	}
}

// admit does what a cluster's gate would.
func (w *World) admit(release gate.Release) {
	w.t.Helper()
	w.schemas.Swept = true
	w.must(w.schemas.Judge(release).Err(""))
	w.schemas = w.schemas.With(release)
}

// ForgetSchemas is "keelhaul schema forget --force" for every schema so far. The next
// Deploy is then admitted whatever it changes, and what it cannot read waits.
func (w *World) ForgetSchemas() { w.schemas = gate.Record{} }

// Now reads the clock, which moves only in [World.Advance] and [World.Outage].
func (w *World) Now() time.Time { return w.now }

// Advance moves the clock on, stopping at each timer's due time to fire it.
func (w *World) Advance(d time.Duration) {
	w.t.Helper()
	if d < 0 {
		w.t.Fatalf("actortest: cannot advance by %v: the clock only moves forward", d)
	}
	end := w.now.Add(d)
	for more := true; more; more = w.now.Before(end) {
		if w.now = end; len(w.timers) > 0 && w.timers[0].due.Before(end) {
			w.now = w.timers[0].due
		}
		w.settle()
	}
}

// Outage moves the clock on while nothing runs, and then fires what is overdue. A timer that repeats
// fires once, for all its [actor.Turn.Beats]. It ends with a [World.Failover].
func (w *World) Outage(d time.Duration) {
	w.t.Helper()
	if d < 0 {
		w.t.Fatalf("actortest: an outage cannot last %v", d)
	}
	w.now = w.now.Add(d)
	w.Failover()
	w.settle()
}

func (w *World) send(to ident.Actor, m any) (reply []byte, refusal error) {
	w.t.Helper()
	name, err := w.names.Message(w.types[to.Type].State, m)
	w.must(err)
	body, err := clientjson.EncodeRequest(m)
	w.must(err)
	return w.sendBody(to, name, body)
}

func (w *World) sendBody(to ident.Actor, name string, body []byte) (reply []byte, refusal error) {
	w.t.Helper()
	if len(body) > limits.Body {
		w.t.Fatalf("actortest: %q is %d bytes, and a node takes at most %d from a client", name, len(body), limits.Body)
	}
	a := alarm{delivery: delivery{to: to, message: name, body: body}}
	out, err := w.run(a)
	if errors.Is(err, ErrNotYet) {
		return nil, err
	} else if failed(err) {
		w.t.Fatalf("actortest: %q to %v failed: %v", name, to, err)
	}
	w.commit(a, out, err)
	w.settle()
	return out.Reply, err
}

// settle takes turns until no mail can be delivered and no timer is due.
func (w *World) settle() {
	w.t.Helper()
	var next alarm
	for range maxTurns {
		switch i := slices.IndexFunc(w.mail, func(d delivery) bool { return !w.holds(d) }); {
		case i >= 0:
			next = alarm{delivery: w.mail[i]}
			copy(w.mail[1:], w.mail[:i]) // unlike slices.Delete, this moves nothing for the first
			w.mail = w.mail[1:]
		case len(w.timers) > 0 && !w.timers[0].due.After(w.now) && w.answerIsHeld(w.timers[0]):
			w.callOffTimeout(w.timers[0].exchange)
			continue
		case len(w.timers) > 0 && !w.timers[0].due.After(w.now):
			next, w.timers = w.timers[0], w.timers[1:]
		case w.takeEarly(&next):
		default:
			return
		}
		w.deliver(next)
	}
	w.t.Fatalf("actortest: still busy after %d turns, the last %q to %v: are actors or timers in a loop?", maxTurns, next.message, next.to)
}

// deliver deals with mail or a timer. Nobody waits for it, and a refusal is in the history.
func (w *World) deliver(a alarm) {
	w.t.Helper()
	if a.call != nil {
		w.attempt(a)
		return
	} else if a.message == api.EraseMessage {
		w.commit(a, app.Output{}, ErrSkipped)
		return
	}
	if a.answers() && !w.claim(&a.delivery) {
		return
	}
	switch out, err := w.run(a); {
	case !failed(err):
		w.commit(a, out, err)
	case w.mayPark || errors.Is(err, ErrNotYet):
		if a.answers() {
			w.callOffTimeout(a.exchange)
		}
		w.parked = append(w.parked, &Parked{To: a.to.String(), Message: a.message, Failure: err, alarm: a, after: len(w.actors[a.to].history), at: w.now})
	default:
		w.t.Fatalf("actortest: %q to %v failed: %v", a.message, a.to, err)
	}
}

// failed reports whether a handler's error is something other than a refusal.
func failed(err error) bool {
	_, refused := errors.AsType[*app.Refusal](err)
	return err != nil && !refused
}

func (w *World) run(d alarm) (out app.Output, err error) {
	typ := w.types[d.to.Type]
	if typ == nil || typ.Handlers[d.message] == nil {
		return out, errors.New("the deployed code does not take it: keep it registered while any may be on its way")
	}
	asked := d.exchange != "" && d.result.Ending == 0
	if asked && typ.Handlers[d.message].Reply == nil {
		return out, errors.New("the deployed code gives it no reply: keep it an actor.OnQuestion while any may be asked")
	}
	defer w.guard(&err)
	a := w.actors[d.to]
	in := app.Input{
		AfterLoss: w.afterLoss,
		Actor:     d.to, Position: ident.Position(len(a.history) + 1), Now: w.now, Body: d.body, Stored: d.from != "" || d.timer != "", State: a.state,
		Rows: &a.rows, Result: d.result, Rand: w.rand,
	}
	if d.timer != "" && d.exchange == "" {
		in.Beat = d.set.Beat(w.now.UnixMilli())
	}
	if out, err = typ.Handlers[d.message].Run(in); err == nil && typ.Remote == nil { // a worker gets the time in one form only
		if err := tryWithNodeClock(typ.Handlers[d.message], in); err != nil {
			return app.Output{}, err
		}
	}
	written := out
	if out.Ends {
		written.Timers = append(w.cancellations(d.to), out.Timers...)
	}
	if written.Size() > limits.Output {
		return app.Output{}, written.TooLarge()
	} else if asked && app.Counted(out.Reply) > limits.Body {
		return app.Output{}, app.ErrLongReply
	}
	if refusal, ok := errors.AsType[*app.Refusal](err); ok {
		refusal.Reason = limits.Cut(refusal.Reason, limits.Reason) // as the journal does
	} else if _, early := errors.AsType[*app.NotYet](err); early {
		err = fmt.Errorf("%w: %v", ErrNotYet, err)
	}
	return out, err
}

// tryWithNodeClock runs a handler once more, and drops what it does. The world's clock is easy to write tests for, and
// just as easy to save. A node's is in the local zone and has nanoseconds, which a value may fail to keep.
// The zone here is that of a node whose machine is set to UTC, so that no test depends on its own machine.
func tryWithNodeClock(handler *app.Handler, in app.Input) error {
	in.Now, in.Rand = in.Now.Add(1_001_001).In(values.NodeZone), rand.New(rand.NewPCG(0, 1))
	if _, err := handler.Run(in); failed(err) {
		return fmt.Errorf("with a clock like a node's, which is in the local zone and has nanoseconds: %w", err)
	}
	return nil
}

// cancellations is what the end of an actor writes for its timers.
func (w *World) cancellations(owner ident.Actor) (timers []app.Timer) {
	for _, a := range w.timers {
		if a.to == owner && a.exchange == "" {
			timers = append(timers, app.Timer{Name: a.timer})
		}
	}
	return timers
}

// commit saves a turn. A refused one has no output.
func (w *World) commit(d alarm, out app.Output, refusal error) {
	a := w.actors[d.to]
	if refusal == nil {
		w.checkIndexes(d.to, a.state, out)
		w.keep(d.to, &a, out)
	}
	var body bytes.Buffer
	_ = json.Compact(&body, app.Unstamped(d.body)) // as a node's history shows it
	turn := Turn{Time: w.now, Message: d.message, Body: body.String(), From: d.from, Refusal: refusal, Erased: d.message == api.EraseMessage}
	if d.exchange == "" {
		turn.Timer = d.timer
	} else if d.from == "" {
		turn.Timer = "ask/" + d.exchange
	}
	a.history = append(a.history, turn)
	w.actors[d.to] = a
	w.conclude(d, &out, refusal)
	if w.release(d.to, out); out.Erases {
		w.erase(d.to)
	}
}

// release queues a turn's mail, and sets or cancels its timers.
func (w *World) release(from ident.Actor, out app.Output) {
	for _, s := range out.Sends {
		d := delivery{to: s.To, message: s.Message, body: s.Body, from: from.String(), exchange: s.Exchange}
		if s.Ending != 0 {
			d.result = app.Result{Ending: s.Ending, Data: s.Body}
		}
		w.mail = append(w.mail, d)
	}
	for _, t := range out.Timers {
		w.cancel(from, t.Name)
		d := delivery{to: from, message: t.Message, body: t.Body, timer: t.Name, exchange: app.ExchangeOf(t.Name)}
		if d.exchange != "" {
			d.result.Ending = app.TimedOut // unless an answer or a call's result comes first
		}
		if a := (alarm{delivery: d, due: time.UnixMilli(t.DueMs).UTC(), set: t}); t.Call != nil {
			w.begin(a, t.Call)
		} else if t.Message != "" {
			w.set(a)
		}
	}
}

func (w *World) set(a alarm) {
	i := sort.Search(len(w.timers), func(i int) bool { return w.timers[i].due.After(a.due) })
	w.timers = slices.Insert(w.timers, i, a)
}

func (w *World) cancel(owner ident.Actor, timer string) {
	w.cancelIf(func(a alarm) bool { return a.to == owner && a.timer == timer })
}

// cancelIf deletes timers, whether they are waiting or parked.
func (w *World) cancelIf(match func(alarm) bool) {
	w.timers = slices.DeleteFunc(w.timers, match)
	w.parked = slices.DeleteFunc(w.parked, func(p *Parked) bool { return match(p.alarm) })
}

func (w *World) must(err error) {
	w.t.Helper()
	if err != nil {
		w.t.Fatalf("actortest: %v", err)
	}
}
