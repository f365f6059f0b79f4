package standin

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// record is all there is to one actor.
type record struct {
	state   app.State
	turns   []api.Turn
	answers map[string]answer // by id
	parked  []*attempt        // until their predecessors come
	timers  map[string]*time.Timer
}

type answer struct {
	send   *api.Send
	result api.Result
}

type attempt struct {
	send *api.Send
	done func(api.Result)
}

func (c *Cluster) record(a ident.Actor) *record {
	if c.actors[a] == nil {
		c.actors[a] = &record{answers: map[string]answer{}, timers: map[string]*time.Timer{}}
	}
	return c.actors[a]
}

// IDs returns the ids of the messages that have taken an actor's turns, in order.
func (c *Cluster) IDs(a ident.Actor) (ids []string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, turn := range c.record(a).turns {
		ids = append(ids, turn.ID)
	}
	return ids
}

// at runs f under the lock at the given time.
func (c *Cluster) at(when time.Time, f func()) *time.Timer {
	return time.AfterFunc(time.Until(when), func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		f()
	})
}

// outlastRequests lets every waiting send reach its deadline, since a bubble
// must not end before its goroutines.
func (c *Cluster) outlastRequests() { time.Sleep(2 * api.DefaultTimeout) }

func (n *node) Send(sends []*api.Send, deadline time.Time, done func(int, api.Result)) {
	for i, s := range sends {
		if s != nil {
			n.send(s, deadline, func(r api.Result) { done(i, r) })
		}
	}
}

func (n *node) send(s *api.Send, deadline time.Time, done func(api.Result)) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.script.Before != nil {
		if err := n.script.Before(n.index, s); err == Hang {
			n.at(deadline, func() { done(api.Result{Err: err}) })
			return
		} else if err != nil {
			done(api.Result{Err: err})
			return
		}
	}
	r, a := n.record(s.Actor()), &attempt{s, done}
	r.parked = append(r.parked, a)
	n.unpark(r)
	if slices.Contains(r.parked, a) {
		n.at(deadline, func() {
			if i := slices.Index(r.parked, a); i >= 0 {
				r.parked = slices.Delete(r.parked, i, i+1)
				done(api.Result{Err: api.Errorf(api.CodePredecessorMissing, "%s has not come", s.After)})
			}
		})
	}
}

// unpark answers every attempt that need not wait. It takes the newest first, so
// that nothing but "after" keeps any order.
func (c *Cluster) unpark(r *record) {
	for i := len(r.parked) - 1; i >= 0; i-- {
		a := r.parked[i]
		_, repeat := r.answers[a.send.ID]
		if met, repeated := r.predecessors(a.send); repeated && !repeat {
			r.parked = slices.Delete(r.parked, i, i+1)
			a.done(api.Result{Err: api.Errorf(api.CodePredecessorRepeated, "%s is a repeat", a.send.After)})
		} else if met || repeat {
			r.parked = slices.Delete(r.parked, i, i+1)
			result := c.answer(r, a.send)
			if c.script.After != nil {
				c.script.After(a.send, &result)
			}
			a.done(result)
			i = len(r.parked)
		}
	}
}

// predecessors reports whether all that a send names have had their turns, or else whether
// it has met one that another copy has taken the turn of. See [api.Send.AfterRequests].
func (r *record) predecessors(s *api.Send) (met, repeated bool) {
	for _, p := range s.FullStamps() {
		first, known := r.answers[p.ID]
		if !known || p.Request != 0 && p.Request != first.send.Request {
			return false, known
		}
	}
	return true, false
}

func (c *Cluster) answer(r *record, s *api.Send) api.Result {
	if first, ok := r.answers[s.ID]; ok {
		if first.send.Message != s.Message || !bytes.Equal(first.send.Body, s.Body) {
			return api.Result{Err: api.Errorf(api.CodeIDReused, "%s was another message", s.ID)}
		}
		first.result.Ack.Duplicate = true
		return first.result
	}
	result := c.turn(s.Actor(), api.Turn{Message: s.Message, Body: s.Body, ID: s.ID})
	if result.Err == nil || result.Err.Code == api.CodeRefused {
		r.answers[s.ID] = answer{s, result}
	}
	return result
}

func (c *Cluster) turn(a ident.Actor, turn api.Turn) api.Result {
	r := c.record(a)
	turn.Position, turn.Token, turn.Node = ident.Position(len(r.turns)+1), 1, name(HostOf(a))
	turn.TimeMs, turn.Outcome = time.Now().UnixMilli(), api.Applied
	out, err := c.types[a.Type].Handlers[turn.Message].Run(app.Input{Actor: a, Position: turn.Position, Now: time.Now(), Body: turn.Body, Stored: turn.ID == "", State: r.state})
	turn.Body = app.Unstamped(turn.Body)
	if refusal, ok := errors.AsType[*app.Refusal](err); ok {
		turn.Outcome, turn.Reason = api.Refused, refusal.Reason
		r.turns = append(r.turns, turn)
		problem := api.Errorf(api.CodeRefused, "%s", refusal.Reason)
		problem.Position = turn.Position
		return api.Result{Err: problem}
	} else if err != nil {
		return api.Result{Err: api.Errorf(api.CodeInvalid, "%v", err)}
	}
	if c.script.Turn != nil {
		// A script gets the state as JSON, which it can change, and which the program reads as an old value.
		if out.State.Data, err = c.types[a.Type].View(out.State); err != nil {
			return api.Result{Err: api.Errorf(api.CodeHandlerFailed, "%v", err)}
		}
		c.script.Turn(turn.Message, &out)
	}
	r.state, r.turns = out.State, append(r.turns, turn)

	for _, s := range out.Sends {
		c.turn(s.To, api.Turn{Message: s.Message, Body: s.Body, From: a.String()})
	}
	for _, t := range out.Timers {
		if old := r.timers[t.Name]; old != nil {
			old.Stop()
		}
		if t.Message != "" {
			r.timers[t.Name] = c.at(time.UnixMilli(t.DueMs), func() { c.turn(a, api.Turn{Message: t.Message, Body: t.Body, Timer: t.Name}) })
		}
	}
	return api.Result{Ack: api.Ack{Position: turn.Position, Token: turn.Token, Reply: out.Reply}}
}

func (n *node) Read(a ident.Actor, _ api.Caller, _ *api.Writers, _ time.Time, done func(api.ReadResult)) {
	n.mu.Lock()
	defer n.mu.Unlock()
	r := n.record(a)
	view, err := n.types[a.Type].View(r.state)
	state := api.State{Position: ident.Position(len(r.turns)), State: view}
	if n.script.Read != nil {
		n.script.Read(&state)
	}
	if err != nil {
		done(api.ReadResult{Err: api.Errorf(api.CodeUnavailable, "%v", err)})
		return
	}
	done(api.ReadResult{State: state})
}

func (n *node) History(_ context.Context, a ident.Actor, from ident.Position, limit int) (api.History, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	turns := n.record(a).turns
	turns = turns[min(int(from)-1, len(turns)):]
	return api.History{Turns: slices.Clone(turns[:min(limit, len(turns))])}, nil
}
