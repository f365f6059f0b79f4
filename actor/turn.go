package actor

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/values/clientjson"
)

// Turn is one actor's handling of one message. It is valid until the handler
// returns, and is not for use by several goroutines.
type Turn[S any] struct {
	// State is the handler's own copy, to change as it likes.
	State S

	key      Key[S]
	position ident.Position
	now      time.Time
	result   app.Result // for a sequel
	beat     app.Beat   // for a timer

	afterLoss bool
	effects
}

// effects collects what a turn does beyond its state. An effect that cannot be
// recorded spoils the turn, which spares handlers an error check on every line.
// What came from data, such as a bad key, refuses the message, since no retry
// would help. What came from code fails the turn, so that the message is still
// there when the code is mended.
type effects struct {
	program     *program
	own         reflect.Type // of the actor's state
	rand        *rand.Rand
	sends       []app.Send
	timers      []app.Timer
	timerAt     map[string]int // by name, without the sequels
	collections map[string]*place
	rows        app.Overlay
	ends        bool
	erases      bool

	refusal error // an effect that data made impossible
	failure error // an effect that code made impossible
	misled  error // see misread
}

// Key is the key of the actor that is taking the turn.
func (t *Turn[S]) Key() Key[S] { return t.key }

// Position is the turn's number in the actor's history, counted from 1.
func (t *Turn[S]) Position() uint64 { return uint64(t.position) }

// Now is the hosting node's clock just before the turn, and after its message came. Turns that
// run within a few milliseconds may share one reading. If most of the cluster's
// machines contradict that clock, it is their time instead.
func (t *Turn[S]) Now() time.Time { return t.now }

// Due is when the timer that this turn is for was due, or zero if the turn is no timer's.
// If the turn stands for several [Turn.Beats], it is the due time of the first.
func (t *Turn[S]) Due() time.Time {
	if t.beat.Count == 0 {
		return time.Time{}
	}
	return t.beat.Due.In(t.now.Location())
}

// Beats is how many of a timer's due times this turn stands for, or 0 if the turn is no timer's. It is 1 unless
// the timer repeats and is an interval or more late. Each due time is counted by exactly one turn, so charge by this.
//
// Make one call or message for each beat, and not one for their sum: a restore or a recovery groups the beats anew.
func (t *Turn[S]) Beats() int { return t.beat.Count }

// AfterLoss reports whether the cluster has ever had a restore or a recovery. Any call may then repeat one whose
// turn was lost, so a service may have done more, or less, under its name than it asks for now.
func (t *Turn[S]) AfterLoss() bool { return t.afterLoss }

// Send sends m to another actor, or to this one, once the turn is saved. The
// message is applied exactly once, and after all that this actor sent there
// before. It is encoded at once, so later changes to m do not travel.
//
// If the key is not [Key.Valid], the turn's own message is refused.
func Send[S, T any](t *Turn[S], to Key[T], m Message[T]) { send(&t.effects, to, m, "") }

func send[T any](e *effects, to Key[T], m any, exchange string) {
	if !to.Valid() {
		e.refusal = fmt.Errorf("cannot send %T to the key %.40q: a key is 1 to %d bytes of UTF-8", m, to, ident.MaxKeyBytes)
		return
	}
	typ, err := e.program.names.Type(reflect.TypeFor[T]())
	if err != nil {
		e.failure = err
		return
	}
	if name, body, ok := e.encode(reflect.TypeFor[T](), m, false); ok {
		e.sends = append(e.sends, app.Send{To: ident.Actor{Type: typ, Key: string(to)}, Message: name, Body: body, Exchange: exchange})
	}
}

// SetTimer is [Turn.SetTimerAt], counted from [Turn.Now].
func (t *Turn[S]) SetTimer(name string, after time.Duration, m Message[S]) {
	t.SetTimerAt(name, t.now.Add(after), m)
}

// SetTimerAt has m delivered to this actor once, at or after the due time,
// whatever restarts in between. It replaces any timer of the same name.
//
// If the name is not 1 to 256 bytes of UTF-8, the turn's own message is refused.
func (t *Turn[S]) SetTimerAt(name string, due time.Time, m Message[S]) { t.setTimer(name, due, 0, m) }

// RepeatTimer is [Turn.SetTimerAt] for a timer that is due again at every interval
// after the first time, until it is cancelled or replaced. It is never early and
// does not drift, whatever the interval, and a refusal does not stop it. If the actor
// could not be run for several intervals, the timer fires once for them all: see [Turn.Beats]. A first
// time before 1970 counts as the start of that year.
//
// If the interval is under a millisecond, the turn's own message is refused.
func (t *Turn[S]) RepeatTimer(name string, first time.Time, every time.Duration, m Message[S]) {
	if every < time.Millisecond {
		t.refusal = fmt.Errorf("cannot repeat the timer %.40q every %v: the least is 1ms", name, every)
		return
	}
	t.setTimer(name, first, every, m)
}

func (t *Turn[S]) setTimer(name string, due time.Time, every time.Duration, m Message[S]) {
	if !ident.ValidKey(name) {
		t.refusal = fmt.Errorf("cannot set the timer %.40q: a name is 1 to %d bytes of UTF-8", name, ident.MaxKeyBytes)
		return
	}
	if message, body, ok := t.encode(t.own, m, false); ok {
		t.putTimer(app.Timer{Name: name, Every: every, Message: message, Body: body}.At(due))
	}
}

// CancelTimer cancels the timer of that name, if there is one. Once the turn is
// saved the timer will not fire, even if it is overdue.
func (t *Turn[S]) CancelTimer(name string) {
	if ident.ValidKey(name) {
		t.putTimer(app.Timer{Name: name})
	}
}

func (e *effects) putTimer(timer app.Timer) {
	if i, set := e.timerAt[timer.Name]; set {
		e.timers[i] = timer
		return
	} else if e.timerAt == nil {
		e.timerAt = map[string]int{}
	}
	e.timerAt[timer.Name] = len(e.timers)
	e.timers = append(e.timers, timer)
}

// encode names and encodes a message for the actors whose state has the Go type to.
func (e *effects) encode(to reflect.Type, m any, sequel bool) (name string, body []byte, ok bool) {
	if ready, is := m.(encoded); is {
		return ready.name, ready.body, true
	}
	name, err := e.program.names.Message(to, m)
	if err == nil && sequel != e.program.sequels[[2]reflect.Type{to, app.TypeOf(m)}] {
		err = fmt.Errorf("%T serves as both a message and a sequel: give the sequel a type of its own, and register that with actor.OnAnswer", m)
	}
	if err != nil {
		e.failure = err
		return "", nil, false
	}
	body, ok = e.marshal(m, e.program.sent[[2]reflect.Type{to, app.TypeOf(m)}].encodeMessage)
	return name, body, ok
}

func (e *effects) marshal(m any, encode func(any) ([]byte, error)) (body []byte, ok bool) {
	body, err := encode(m)
	switch {
	case err != nil:
		e.failure = fmt.Errorf("cannot encode the message %T: %w", m, err)
	case app.Counted(body) > api.MaxBodyBytes:
		e.refusal = fmt.Errorf("the message %T would be %d bytes, over the limit of %d: send it in parts, or send a reference", m, app.Counted(body), api.MaxBodyBytes)
	default:
		return body, true
	}
	return nil, false
}

// run takes one turn, from bytes to bytes. The state is decoded afresh each
// time, which is what lets a refusal or a panic leave no trace.
func run[M, S any](k *kind[S], m M, handler func(M, *Turn[S]) (any, error), in app.Input) (app.Output, error) {
	t := &Turn[S]{
		key: Key[S](in.Actor.Key), position: in.Position, now: in.Now, result: in.Result, beat: in.Beat, afterLoss: in.AfterLoss,
		effects: effects{program: k.program, own: reflect.TypeFor[S](), rand: in.Rand, collections: k.collections, rows: app.Overlay{Below: in.Rows}},
	}
	reuse, err := k.state.loadForTurn(in.State, &t.State)
	if err != nil {
		return app.Output{}, err
	}
	defer reuse.Release()
	renewFor(in.State.Data, in)

	indexed := k.indexes.before(in.State, &t.State)
	reply, err := handler(m, t)
	switch {
	case t.misled != nil:
		return app.Output{}, t.misled
	case t.failure != nil: // the handler may have refused only for lack of the effect that failed
		return app.Output{}, t.failure
	case err != nil:
		return app.Output{}, verdictOf(err)
	case t.refusal != nil:
		return app.Output{}, &app.Refusal{Reason: t.refusal.Error()}
	case in.MayEncode != nil && !in.MayEncode():
		return app.Output{}, nil
	}

	out := app.Output{Sends: t.sends, Timers: t.timers, Rows: t.rows.Changes()}
	if t.erases { // whether or not this release could read the items
		out = t.ending()
	} else if t.ends {
		out, err = t.ending(), t.judgeEnd(in.Renew)
	} else {
		out.State, err = k.state.store(&t.State, reuse)
	}
	if err == nil {
		out.Index, err = k.indexes.after(indexed, out, &k.state)
	}
	if err != nil {
		return app.Output{}, err
	}
	if reply != nil {
		if in.Stored { // an actor asked, whose sequel will read the reply back
			out.Reply, err = k.program.replies[app.TypeOf(reply)].encodeMessage(reply)
		} else {
			out.Reply, err = clientjson.Show(reply)
		}
		if err != nil {
			return app.Output{}, fmt.Errorf("cannot encode the reply to %T: %w", m, err)
		}
	}
	if err := makeRoom(&out, &in, k); err != nil {
		return app.Output{}, err
	}
	return out, nil
}
