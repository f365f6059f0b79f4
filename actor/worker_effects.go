package actor

import (
	"cmp"
	"fmt"
	"math"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/worker/shape"
)

// effect is one thing that a worker's handler has done to its turn. Times are in microseconds.
type effect struct {
	Do string `json:"do"`

	Type    string         `json:"type"`
	Key     string         `json:"key"`
	Message string         `json:"message"`
	Body    jsontext.Value `json:"body"`
	// Name is that of a timer, a collection or a service.
	Name    string `json:"name"`
	DueUs   int64  `json:"due_us"`
	EveryUs *int64 `json:"every_us"`

	// Then is a sequel, and Note its message.
	Then string         `json:"then"`
	Note jsontext.Value `json:"note"`

	CallName      *string `json:"call_name"`
	Global        bool    `json:"global"`
	Independent   bool    `json:"independent"`
	DeadlineUs    *int64  `json:"deadline_us"`
	Attempts      int     `json:"attempts"`
	FirstWaitUs   int64   `json:"first_wait_us"`
	LongestWaitUs int64   `json:"longest_wait_us"`
}

var knownOnly = json.RejectUnknownMembers(true)

// encoded is a message or a sequel that is in its stored form already.
type encoded struct {
	name string
	body []byte
}

// Apply is never called: a worker has the handler.
func (encoded) Apply(*Turn[any]) error { return nil }

// finish makes a turn's output of a worker's answer, as [run] does of a Go handler's work. It needs the turn's own
// input.
func (w *workerProgram) finish(s sentStep, a answer, state app.State, in *app.Input) (out app.Output, err error) {
	t := &Turn[any]{
		now:     s.In.Now,
		effects: effects{rand: in.Rand, collections: s.of.places, rows: app.Overlay{Below: in.Rows}},
	}
	var done []effect
	if len(a.effects) > 0 && json.Unmarshal(a.effects, &done, knownOnly) != nil {
		return out, errGarbled
	}
	for i := range done {
		t.failure = cmp.Or(t.failure, w.apply(t, s.of, &done[i]))
	}
	if err := t.spoilt(); err != nil {
		return out, err
	} else if t.ends != (state.Version == 0) {
		return out, errGarbled
	}
	out = app.Output{State: state, Sends: t.sends, Timers: t.timers, Rows: t.rows.Changes()}
	if t.ends {
		out = t.ending()
	}
	if t.ends && !t.erases {
		err = t.judgeEnd(in.Renew)
	}
	if err == nil {
		out.Index, err = s.of.indexChange(a, in.State, t.ends)
	}
	if err == nil && s.handler.reply != nil {
		out.Reply, err = s.handler.replyOf(a.reply, in.Stored)
	}
	if err = cmp.Or(err, makeRoom(&out, in, s.of)); err != nil {
		return app.Output{}, err
	}
	return out, nil
}

// spoilt says why a turn with these effects cannot be taken.
func (e *effects) spoilt() error {
	if err := cmp.Or(e.misled, e.failure); err != nil || e.refusal == nil {
		return err
	}
	return &app.Refusal{Reason: e.refusal.Error()}
}

// replyOf gives a reply the form for another actor, or else for a client.
func (h *workerHandler) replyOf(text []byte, stored bool) (reply []byte, err error) {
	var value any
	if stored {
		reply, err = h.reply.store(text, shape.Worker)
	} else if value, err = h.reply.shape.Decode(text, shape.Worker); err == nil {
		reply, err = h.reply.shape.Append(make([]byte, 0, len(text)), value, nil)
	}
	if err != nil {
		return nil, fmt.Errorf("the reply does not fit its declared type: %v", err)
	}
	return reply, nil
}

func microseconds(n int64) time.Duration {
	const most = math.MaxInt64 / 1000
	return time.Duration(min(max(n, -most), most)) * time.Microsecond
}

// apply returns an error for what code has made impossible, and notes a refusal for what data has.
func (w *workerProgram) apply(t *Turn[any], own *workerType, e *effect) error {
	switch e.Do {
	case "send", "ask":
		return w.send(t, own, e)
	case "call", "cancel_call":
		return w.call(t, own, e)
	case "put", "delete":
		return own.change(&t.effects, e)
	case "timer":
		m, err := w.encode(t, own.name, e.Message, e.Body, false)
		if e.EveryUs == nil {
			t.SetTimerAt(e.Name, time.UnixMicro(e.DueUs), m)
		} else {
			t.RepeatTimer(e.Name, time.UnixMicro(e.DueUs), microseconds(*e.EveryUs), m)
		}
		return err
	case "cancel_timer":
		t.CancelTimer(e.Name)
	case "end":
		t.End()
	case "erase":
		t.Erase()
	default:
		return errGarbled
	}
	return nil
}

// encode stores a message under its receiver's type, in whichever language that is.
func (w *workerProgram) encode(t *Turn[any], typ, message string, body []byte, sequel bool) (encoded, error) {
	to, err := w.inbox(typ, message)
	if err != nil {
		return encoded{}, err
	} else if to.sequel != sequel {
		return encoded{}, fmt.Errorf("%s's %q cannot serve as both a message and a sequel", typ, message)
	}
	if body, err = to.store(body); err != nil {
		return encoded{}, fmt.Errorf("the message %q does not fit its receiver, %s: %v", message, typ, err)
	}
	t.refusal = cmp.Or(t.refusal, tooLong(message, body))
	return encoded{message, body}, nil
}

func (w *workerProgram) send(t *Turn[any], own *workerType, e *effect) error {
	m, err := w.encode(t, e.Type, e.Message, e.Body, false)
	if err != nil {
		return err
	} else if !ident.ValidKey(e.Key) {
		t.refusal = fmt.Errorf("cannot send %q to the key %.40q: a key is 1 to %d bytes of UTF-8",
			e.Message, e.Key, ident.MaxKeyBytes)
	}
	mail := app.Send{To: ident.Actor{Type: e.Type, Key: e.Key}, Message: m.name, Body: m.body}
	if e.Do == "ask" {
		if to, _ := w.inbox(e.Type, e.Message); to.reply == nil {
			return fmt.Errorf("%s's %q has no reply, so it cannot be asked", e.Type, e.Message)
		}
		var then encoded
		then, err = w.encode(t, own.name, e.Then, e.Note, true)
		mail.Exchange = app.NewExchange(t.rand)
		t.await(mail.Exchange, time.UnixMicro(e.DueUs), nil, then)
	}
	t.sends = append(t.sends, mail)
	return err
}

func (w *workerProgram) call(t *Turn[any], own *workerType, e *effect) error {
	if e.Do == "cancel_call" && e.CallName != nil {
		CancelCall(t, Service[any, any](e.Name), CallName{*e.CallName, e.Global})
		return nil
	}
	options := []CallOption{Retry{e.Attempts, microseconds(e.FirstWaitUs), microseconds(e.LongestWaitUs)}}
	if e.CallName != nil {
		options = append(options, CallName{*e.CallName, e.Global})
	}
	if e.Independent {
		options = append(options, Independent())
	}
	if e.DeadlineUs != nil {
		options = append(options, Deadline(microseconds(*e.DeadlineUs)))
	}
	call := t.newCall(e.Name, options)
	then, err := w.encode(t, own.name, e.Then, e.Note, true)
	if call == nil || err != nil {
		return err
	}
	if call.Request, err = w.storeRequest(e.Name, e.Body); err != nil {
		return err
	}
	t.refusal = cmp.Or(t.refusal, tooLong(e.Name, call.Request))
	t.await(app.NewExchange(t.rand), t.now, call, then)
	return nil
}

// storeRequest uses the type of the service's provider, in whichever language that is.
func (w *workerProgram) storeRequest(service string, body []byte) (stored []byte, err error) {
	if p := w.requests[service]; p != nil {
		stored, err = p.storeSent(body)
	} else if p, ok := w.whole.requests.Load(service); ok {
		stored, err = p.(*place).storeJSON(body)
	} else {
		return nil, fmt.Errorf("the program lacks the service %q: give it a provider, and serve it too", service)
	}
	if err != nil {
		return nil, fmt.Errorf("the request does not fit the service %q: %v", service, err)
	}
	return stored, nil
}
