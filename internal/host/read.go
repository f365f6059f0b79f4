package host

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/limits"
	"github.com/keelhaul/keelhaul/internal/host/invoke"
	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/internal/replication"
)

// Read gives done an actor's state, with every turn committed before the call. It
// does not activate the actor. It never blocks, and done must not either.
//
// Reads are as frequent as sends, so one has no goroutine, context or timer of its own. It
// waits for the barrier as a callback, and only then takes a worker.
func (h *Host) Read(a ident.Actor, who api.Caller, deadline time.Time, done func(api.State, error)) {
	sh := h.shardOf(a.Slice())
	if sh == nil {
		done(api.State{}, ErrNotHost)
	} else if h.Types[a.Type] == nil {
		done(api.State{}, errUnknownType(a))
	} else if held, err := h.AdmitRead(who, false); err != nil {
		done(api.State{}, err)
	} else {
		r := &stateRead{shard: sh, actor: a, deadline: deadline, held: held, views: h.views[a.Type], done: done}
		sh.session.Log.AfterBarrier(deadline, r.start)
	}
}

// stateRead is a read of an actor's state, from its admission to its answer.
type stateRead struct {
	shard    *shard
	actor    ident.Actor
	deadline time.Time
	barred   error           // why the barrier was not passed
	held     admission.Claim // what it was admitted at
	work     admission.Claim // on the workspace
	views    *views
	placed   bool // among those
	done     func(api.State, error)
}

func (r *stateRead) start(barred error) {
	if r.barred = barred; !r.shard.workers.start(r) {
		go r.answer(api.State{}, ErrNotHost)
	}
}

func (r *stateRead) perform(w *worker) bool {
	sh := r.shard
	if r.barred != nil {
		r.answer(api.State{}, readError(r.barred))
		return true
	}
	position, state, err := r.load()
	if err != nil {
		r.answer(api.State{}, err)
		return true
	}
	w.call = invoke.Call{
		Code:  invoke.Code{Role: invoke.View, Name: r.actor.Type},
		Input: app.Input{Actor: r.actor, State: state},
	}
	shown, err := w.run(sh, r)
	if err == errOverran {
		return false
	}
	r.views.note(len(state.Data), len(shown.Output.Reply))
	if err != nil && sh.session.Context().Err() != nil {
		err = ErrNotHost // the wait for a worker ends with the session
	} else {
		shown, err = sh.checkView(r.actor, "state", shown, err)
	}
	r.answer(api.State{Position: position, State: shown.Output.Reply}, err)
	return true
}

// load reads the state, and returns with room for its JSON and leave to make that.
func (r *stateRead) load() (position ident.Position, _ app.State, _ error) {
	sh := r.shard
	for {
		state, err := readWithRoom(sh.quit, r.deadline, sh.Host, &r.work, func() (state app.State, size int, err error) {
			position, state, err = sh.session.ReadApplied(r.actor)
			return state, r.views.size(len(state.Data)), err
		})
		if err != nil {
			return position, state, err
		}
		if r.placed = r.views.begin(); sh.workspace.reserve(&r.work, nil, r.views.size(len(state.Data))) {
			return position, state, nil
		}
		r.leavePlace() // the forecast has grown meanwhile
	}
}

func (r *stateRead) leavePlace() {
	r.views.end(r.placed)
	r.placed = false
}

func (r *stateRead) hangs(int, bool) {}

func (r *stateRead) takeOver(why error) {
	if why == errOverran {
		why = invoke.Failuref(invoke.Overran, "it ran for more than %v", r.shard.TurnTimeout)
	}
	_, err := r.shard.checkView(r.actor, "state", invoke.Return{}, why)
	r.answer(api.State{}, err)
	r.shard.workers.work(nil)
}

func (r *stateRead) answer(state api.State, err error) {
	r.held.Release()
	r.done(state, err)
	r.leavePlace()
	r.work.Release() // only now has the state been counted by whoever takes it on
}

// view has the application turn something of an actor's into JSON for a reader.
func (h *Host) view(c *invoke.Call, what string) (invoke.Return, error) {
	shown, err := h.Guard.Await(h.quit, c, h.TurnTimeout)
	return h.checkView(c.Input.Actor, what, shown, err)
}

// checkView passes on what a view has shown, or says to the reader why it cannot.
func (h *Host) checkView(a ident.Actor, what string, shown invoke.Return, err error) (invoke.Return, error) {
	size := len(shown.Output.Reply)
	for _, item := range shown.Items {
		size += len(item)
	}
	if size > limits.Answer { // its stored form can be far smaller
		err = fmt.Errorf("it is %d bytes as JSON, over the limit of %d: move what grows into an actor.Collection", size, limits.Answer)
	}
	code := api.CodeHandlerFailed
	switch {
	case err == nil:
		return shown, nil
	case h.quit.Err() != nil:
		return invoke.Return{}, ErrNotHost
	case invoke.Is(err, invoke.NewerState):
		return invoke.Return{}, h.errUnreadable(a, err)
	case invoke.Is(err, invoke.Overran), invoke.Is(err, invoke.Held): // as sound code may be, if starved or after kills
		code = api.CodeUnavailable
	}
	return invoke.Return{}, api.Errorf(code, "the %s of %s cannot be shown: %v", what, a, err)
}

var shownOutcomes = map[pb.Outcome]api.Outcome{
	pb.Outcome_APPLIED: api.Applied, pb.Outcome_REFUSED: api.Refused, pb.Outcome_SKIPPED: api.Skipped,
}

// History returns a page of an actor's committed turns.
func (h *Host) History(ctx context.Context, a ident.Actor, from ident.Position, limit int) (api.History, error) {
	return readFrom(ctx, h, a.Slice(), func(s *journal.Session) (_ api.History, size int, _ error) {
		// The page is read last. Each read waits its turn, and a page counts as memory only once it is returned.
		erasure, err := journal.LastErasure(s, a)
		if err != nil {
			return api.History{}, 0, err
		}
		past, err := s.History(ctx, a, from, limit)
		turns := make([]api.Turn, len(past))
		for i, p := range past {
			turns[i], size = showTurn(p.Position, p.Record), size+p.SizeVT()
		}
		return api.History{Turns: turns, Full: journal.Full(past), LastErasure: erasure}, size, err
	})
}

func showTurn(position ident.Position, r *pb.Record) api.Turn {
	t := api.Turn{
		Position: position, Token: ident.Token(r.Token), Node: r.Node, TimeMs: r.TimeMs,
		Message: r.Message, Body: app.Unstamped(r.Body), Outcome: shownOutcomes[r.Outcome], Reason: r.Reason,
		ID: r.Id, SentBy: r.SentBy, From: r.From, Timer: r.Timer, Exchange: r.Exchange, Erased: r.Erased, Erases: r.Erases,
		Build: showBuild(r.Build), RedoOf: ident.Position(r.RedoOf),
	}
	switch {
	case r.Service != "":
		t.From = "service/" + r.Service
	case r.Exchange != "" && r.From == "":
		t.Timer = "ask/" + r.Exchange
	}
	switch app.Ending(r.Result.GetEnding()) {
	case app.Replied:
		t.Result = &api.Resumed{Outcome: "replied", Reply: app.Unstamped(r.Result.Data)}
	case app.Refused:
		t.Result = &api.Resumed{Outcome: "refused", Reason: string(r.Result.Data)}
	case app.TimedOut:
		t.Result = &api.Resumed{Outcome: "timed_out"}
	case app.Unanswered:
		none := app.NoAnswerOf(r.Result.Data)
		t.Result = &api.Resumed{Outcome: "unanswered", Reason: string(none.Why), MayHaveActed: &none.MayHaveActed}
	}
	return t
}

// readFrom runs a read on the session that holds a slice, and has what it finds counted until ctx ends.
func readFrom[T any](ctx context.Context, h *Host, slice ident.Slice, read func(*journal.Session) (found T, size int, err error)) (found T, err error) {
	sh := h.shardOf(slice)
	if sh == nil {
		return found, ErrNotHost
	}
	deadline, ok := ctx.Deadline()
	if !ok {
		deadline = time.Now().Add(api.DefaultTimeout)
	}
	var work admission.Claim
	found, err = readWithRoom(ctx, deadline, h, &work, func() (T, int, error) { return read(sh.session) })
	keep(ctx, work)
	return found, err
}

// readWithRoom has a claim count what a read finds. If there is no room for that, it drops it,
// waits, and reads again. After an error the claim is empty.
func readWithRoom[T any](ctx context.Context, deadline time.Time, h *Host, work *admission.Claim, read func() (found T, size int, err error)) (T, error) {
	var nothing T
	for {
		found, size, err := read()
		if err != nil {
			work.Release()
			return nothing, readError(err)
		}
		if h.workspace.reserve(work, nil, size) {
			if size > covered {
				paying, cancel := context.WithDeadline(ctx, deadline)
				h.charge(paying, admission.Client, size)
				cancel()
			}
			return found, nil
		}
		// It waits for half of the time that it has, so that it can still be served, or told why not.
		patience, cancel := context.WithTimeout(ctx, time.Until(deadline)/2)
		room := h.workspace.wait(patience, admission.Client, work, nil, shortage{size: size})
		if cancel(); !room {
			return nothing, h.shed()
		}
	}
}

func readError(err error) error {
	if errors.Is(err, journal.ErrEnded) || errors.Is(err, replication.ErrLeadOver) {
		return ErrNotHost
	}
	return api.Errorf(api.CodeUnavailable, "the actor's host could not reach a majority of its replicas in time; retry")
}
