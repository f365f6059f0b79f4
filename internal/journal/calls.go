package journal

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/codec"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/limits"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// A call is its sequel's timer, from the turn that makes it until it has a result.
//
// Whatever ends a call early only sets its Stop: a cancellation, the deadline, an operator. The host makes that the
// result once it is committed and no attempt is under way. So an answer that is on its way is never dropped for it.

// IsCall reports whether a timer is a call that has no result yet.
func IsCall(t *pb.Timer) bool { return t != nil && t.Service != "" && t.Result == nil }

// factsOf gives a call that an earlier release made the part that it lacks.
func factsOf(call *pb.Timer) *pb.Call {
	if call.Call == nil {
		call.Call = new(pb.Call)
	}
	return call.Call
}

// RetryOf is a call's policy.
func RetryOf(call *pb.Timer) app.Retry {
	c := call.Call
	return app.Retry{
		Attempts:  c.GetMostAttempts(),
		FirstWait: time.Duration(c.GetFirstWaitMs()) * time.Millisecond, LongestWait: time.Duration(c.GetLongestWaitMs()) * time.Millisecond,
	}
}

// maxError bounds the error that each failed attempt writes.
const maxError = 300

// NoteFailure records a failed attempt in its call.
func NoteFailure(call *pb.Timer, why string, nowMs int64, mayHaveActed bool) {
	c := factsOf(call)
	if c.LastError == "" {
		c.FailingSinceMs = max(nowMs, 0)
	}
	if c.LastError = limits.Cut(why, maxError); why == "" {
		c.LastError = "an error without a text"
	}
	if mayHaveActed {
		c.UnsentUnder = 0
	}
}

// StopCall keeps a call from further attempts, and says how it is to end.
func StopCall(call *pb.Timer, ending app.Result) {
	factsOf(call).Stop = &pb.Result{Ending: uint32(ending.Ending), Data: ending.Data}
	call.Parked = false
}

// MayHaveKeptTurns reports whether the shard has rows that went through a forced recovery, in this cluster or before its backup.
func (s *tenure) MayHaveKeptTurns() bool {
	return s.desc.Epoch%api.RecoveriesPerRestore != 0 || s.scan().GetRootsAt() != 0
}

// MayHaveActed reports whether a call may have reached its service, attempts under way aside.
// Only the host that has had it from its turn on can know that it has not, and only if no lost turn can have made it too.
func (s *tenure) MayHaveActed(call *pb.Timer) bool {
	return call.Call.GetUnsentUnder() != uint64(s.token) || s.Hold().AfterLoss
}

// nameMark and a named call's key are the name of a [kindSent] row: a Count that has the [app.NameUse].
// It is written by the sequel's turn. Before that, the call's own timer shows that the name is taken.
//
// A name in doubt may be used again, to ask for the same thing. An erased actor cannot know what that was,
// so for it the name is taken. The row's Position, which is that of the call, shows whether an erasure has come since.
const nameMark = "\xfa"

// turnCalls writes the calls that one turn makes and cancels. The actor's rows do not show what the draft has written, so it remembers that.
type turnCalls struct {
	d      *Draft
	t      *Turn
	counts map[string]uint64     // see [Draft.callKey]
	named  map[string]*namedCall // by key
	made   map[string]int        // by service, if the turn stands for several beats
}

type namedCall struct {
	use  app.NameUse
	call *pb.Timer // until its sequel's turn
}

// noteEnding records what has become of a name, if the turn is the sequel of its call.
func (c *turnCalls) noteEnding() {
	r := c.t.Record
	if r.Service == "" || c.t.Fired.GetCall().GetName() == "" {
		return
	}
	use := app.NameUseAfter(app.Result{Ending: app.Ending(r.Result.GetEnding()), Data: r.Result.GetData()})
	var madeAt uint64
	if use == app.NameInDoubt && r.Message == api.EraseMessage {
		use = app.NameTaken
	} else if use == app.NameInDoubt {
		var last pb.Count
		_, _ = c.d.actor.search(kindSent, nameMark+r.Exchange, &last) // an error ends the session
		if !isOldDoubt(&last) {                                       // which only an answer ends
			madeAt = c.t.Fired.SetAt
		}
	}
	c.named = map[string]*namedCall{r.Exchange: {use: use}}
	if use != app.NameFree { // which it was, or the call would have been in doubt
		c.d.show(c.d.write(kindSent, nil, []byte(nameMark+r.Exchange), codec.Encode(&pb.Count{Last: uint64(use), Position: madeAt}), false))
	}
}

func (c *turnCalls) lookUp(key string) (*namedCall, error) {
	if known := c.named[key]; known != nil {
		return known, nil
	} else if c.named == nil {
		c.named = map[string]*namedCall{}
	}
	call, err := c.d.actor.Timer(app.SequelTimer(key))
	row := pb.Count{Last: uint64(app.NameTaken)}
	if call == nil && err == nil {
		row.Last = uint64(app.NameFree)
		_, err = c.d.actor.search(kindSent, nameMark+key, &row)
	}
	if app.NameUse(row.Last) == app.NameInDoubt && err == nil {
		var erased bool
		if erased, err = c.d.actor.erasedSince(row.Position); erased {
			row.Last = uint64(app.NameTaken)
		}
	}
	c.named[key] = &namedCall{app.NameUse(row.Last), call}
	return c.named[key], err
}

// add completes the row of a call, and writes it under the call's key.
func (c *turnCalls) add(timer *app.Timer, row *pb.Timer) error {
	s, call, nowMs := c.d.actor.s, timer.Call, c.t.Record.TimeMs
	row.DueMs, row.Service, row.Request = s.AgeMs(), call.Service, call.Request
	row.Call = &pb.Call{
		Name: call.Name, Global: call.Global, MadeMs: nowMs, MadeHeld: s.Hold().covers(row.Scope), UnsentUnder: uint64(s.token),
		MostAttempts: call.Retry.Attempts, FirstWaitMs: call.Retry.FirstWait.Milliseconds(), LongestWaitMs: call.Retry.LongestWait.Milliseconds(),
	}
	row.Call.Unbegun = s.Hold().Services.Since(call.Service) != 0 && s.mayWrite(api.RetriesVersion)
	row.Call.ForSum = row.Call.MadeHeld && (row.Scope.GetOfSum() || c.sumsBeats(call.Service)) && s.mayWrite(api.RetriesVersion)
	if !call.Cancel && !call.Independent {
		var err error
		if row.Call.Doubtful, err = c.d.actor.doubtsCallsTo(call.Service); err != nil {
			return err
		}
	}
	if !call.Deadline.IsZero() {
		row.Call.DeadlineMs, row.Call.CountedMs = max(call.Deadline.UnixMilli(), 1), nowMs
	}
	if call.Name == "" {
		return c.addUnnamed(timer, row)
	}
	caller, _ := ident.ParseActor(c.d.actor.address)
	key := call.NamedKey(s.Lineage, caller)
	last, err := c.lookUp(key)
	switch {
	case err != nil:
		return err
	case call.Cancel:
		return c.cancel(app.SequelTimer(key), last)
	case last.use == app.NameTaken: // its sequel keeps the id that was drawn for it, and is due at once
		used := app.NoAnswer{Why: app.NameUsed}.Result()
		row.DueMs, row.Request, row.Call, row.Result = 0, nil, nil, &pb.Result{Ending: uint32(used.Ending), Data: used.Data}
		return c.write(timer.Name, nil, row)
	case last.use == app.NameInDoubt, call.Global: // another call may have had the key
		row.Call.UnsentUnder = 0
	}
	last.use, last.call = app.NameTaken, row
	return c.write(app.SequelTimer(key), nil, row)
}

// sumsBeats reports whether the turn has more beats than calls to a service, so that one of those may be for several.
func (c *turnCalls) sumsBeats(service string) bool {
	if !c.t.Summed {
		return false
	} else if c.made == nil {
		c.made = map[string]int{}
		for _, timer := range c.t.Output.Timers {
			if timer.Call != nil && !timer.Call.Cancel {
				c.made[timer.Call.Service]++
			}
		}
	}
	return c.made[service] < int(BeatOf(c.t.Fired, c.t.Record.TimeMs).Count)
}

func (c *turnCalls) addUnnamed(timer *app.Timer, row *pb.Timer) error {
	if row.Cause == nil {
		return c.write(timer.Name, nil, row)
	} else if c.counts == nil {
		c.counts = map[string]uint64{}
	}
	key, err := c.d.callKey(c.t, timer, row.Cause, c.counts)
	if err != nil {
		return err
	}
	// After a forced recovery the same mail may come twice. Its second call has
	// the first's key, but must not replace the first's sequel.
	if pending, err := c.d.actor.Timer(app.SequelTimer(key)); err != nil {
		return err
	} else if pending != nil {
		key, row.Call.UnsentUnder = app.Again(key, c.t.Position), 0
	}
	return c.write(app.SequelTimer(key), nil, row)
}

func (c *turnCalls) cancel(name string, named *namedCall) error {
	old := named.call
	if !IsCall(old) || old.Call.Stop != nil {
		return nil
	}
	named.call = proto.CloneOf(old)
	named.call.Request = nil // which would make the turn larger than its handler can know
	StopCall(named.call, app.NoAnswer{Why: app.Cancelled}.Result())
	err := c.write(name, old, named.call)
	named.call.Body = nil // or a turn that cancels thousands would hold them all
	return err
}

func (c *turnCalls) write(name string, old, row *pb.Timer) error {
	if c.t.Output.Erases {
		dropSequel(row)
	}
	if old == nil && row.Call.GetName() != "" && len(row.Body) >= minBulk { // so that a cancellation need not write it again
		c.d.moveBulk(name, row)
	}
	c.t.Calls = append(c.t.Calls, ListingsOf(row)...)
	return c.d.replaceTimer(name, old, row)
}
