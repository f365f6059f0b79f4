package journal

import (
	"bytes"
	"cmp"
	"strconv"
	"strings"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/codec"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// This file knows where in the rows a program's values lie, and nothing else does. History and
// receipts have none: they keep only JSON, which no release decodes as a stored value.

// valueKinds have the rows with values. The row of a timer's bulk counts as a part of the timer.
var valueKinds = []kind{kindHead, kindOutbox, kindTimer, kindParked, kindItem}

// Value is a stored value, and where the program keeps such values.
type Value struct {
	// Holder is an actor type or, for a request, a service.
	Holder string
	// Place is the name of one of its [app.Place]s. It is empty for an answer on its way, whose sequel only the asker knows.
	Place string
	// State is the value. Only a state has a version.
	app.State
}

// IsMessage reports whether the value has JSON that must not change.
func (v Value) IsMessage() bool {
	return !strings.HasPrefix(v.Place, roleState) && !strings.HasPrefix(v.Place, roleItem)
}

// slot is a field of a row that holds a value.
type slot struct {
	data *[]byte
	// Its place is named by these two. Its holder is the row's actor's type, or its receiver's, if there is no service.
	role, name string
	service    string
}

// The roles begin the names of [app.Place]s.
const (
	roleState   = "state/"
	roleItem    = "collection/"
	roleMessage = "message/"
	roleResult  = "result/"
	roleRequest = "request"
)

// item is a row of a collection, as if it were a message.
type item struct {
	collection string
	value      []byte
}

func (i *item) MarshalVT() ([]byte, error) { return i.value, nil }

func (i *item) UnmarshalVT(value []byte) error { return i.UnmarshalVTUnsafe(bytes.Clone(value)) }

func (i *item) UnmarshalVTUnsafe(value []byte) error {
	i.value = value
	return nil
}

// eachSlot visits the fields of a decoded row that may have values. Most rows have none.
func eachSlot(m codec.Message, visit func(slot)) {
	replied := func(r *pb.Result, sequel string) {
		if app.Ending(r.GetEnding()) == app.Replied {
			visit(slot{data: &r.Data, role: roleResult, name: sequel})
		}
	}
	switch m := m.(type) {
	case *pb.Head:
		visit(slot{data: &m.State, role: roleState})
	case *item:
		visit(slot{data: &m.value, role: roleItem, name: m.collection})
	case *pb.Timer:
		visit(slot{data: &m.Body, role: roleMessage, name: m.Message})
		visit(slot{data: &m.Request, role: roleRequest, service: m.Service})
		replied(m.Result, m.Message)
		replied(m.Call.GetStop(), m.Message)
	case *pb.Mail:
		if m.Ending == 0 {
			visit(slot{data: &m.Body, role: roleMessage, name: m.Message})
		} else if app.Ending(m.Ending) == app.Replied {
			visit(slot{data: &m.Body})
		}
	case *pb.Stuck:
		if r := m.Record; r.GetService() != "" && r.Result == nil { // a call is parked with its request
			visit(slot{data: &r.Body, role: roleRequest, service: r.Service})
		} else if r != nil {
			visit(slot{data: &r.Body, role: roleMessage, name: r.Message})
			replied(r.Result, r.Message)
		}
	}
}

// valueRow is a decoded row with values. Its bytes are still those of the row.
type valueRow interface {
	codec.Message
	UnmarshalVTUnsafe([]byte) error
}

// openRow decodes a row without copying it. It returns nil if rows of that sort have no values, or this one is malformed.
func openRow(k kind, name, value []byte) (m valueRow) {
	switch {
	case k == kindHead:
		m = new(pb.Head)
	case k == kindOutbox:
		m = new(pb.Mail)
	case k == kindTimer, k == kindSent && bytes.HasPrefix(name, []byte(bulkMark)):
		m = new(pb.Timer)
	case k == kindParked:
		m = new(pb.Stuck)
	case k == kindItem && bytes.IndexByte(name, '/') > 0: // and not a length
		m = &item{collection: strings.TrimSuffix(app.FirstOfCollection(string(name)), "/")}
	}
	if m == nil || m.UnmarshalVTUnsafe(value) != nil {
		return nil
	}
	return m
}

// valueIn names the value in a slot of one of an actor's rows.
func (r sweptRow) valueIn(actorType string, m valueRow, s slot) Value {
	v := Value{Holder: cmp.Or(s.service, actorType), Place: s.role + s.name, State: app.State{Data: *s.data}}
	if head, ok := m.(*pb.Head); ok {
		v.Place, v.Version = s.role+strconv.FormatUint(uint64(head.StateVersion), 10), head.StateVersion
	} else if r.kind == kindOutbox {
		v.Holder = receiverOf(r.name).Type
	}
	return v
}

// receiverOf reads the name of an outbox's row.
func receiverOf(name []byte) ident.Actor {
	to, _, _ := cutActor(name)
	return to
}

// forHistory returns a turn's record as the history keeps it.
func (d *Draft) forHistory(r *pb.Record) []byte {
	d.keepForRedo(r)
	if r.Id != "" { // a client's message is JSON already
		return d.encode(r)
	}
	body, result := r.Body, r.Result
	defer func() { r.Body, r.Result = body, result }()
	if r.Body = app.Unstamped(body); app.Ending(result.GetEnding()) == app.Replied {
		r.Result = &pb.Result{Ending: result.Ending, Data: app.Unstamped(result.Data)}
	}
	return d.encode(r)
}
