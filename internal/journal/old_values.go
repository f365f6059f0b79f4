package journal

import (
	"errors"
	"fmt"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/codec"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// Rewriter gives an old value of an actor's the present form. The row is a name for it among the actor's values. An error
// leaves the value as it is, and is listed. It is [ErrEnded] if the session is over, and wraps [ErrNotYet] if it may pass.
type Rewriter func(a ident.Actor, row string, old Value) (app.State, error)

// ErrNotYet says that a value has not been looked at.
var ErrNotYet = errors.New("it will be tried again")

const untypedAnswer = "only the actor that asked knows its type, so it has to be delivered; if it is held up, see `keelhaul parked`"

// OldValuesJob rewrites the values that releases before cluster version 11 have stored.
//
// It changes nothing in a row but its values. A message keeps its JSON, from which alone calls' keys and mail's digests
// are made, and a pending call's key is its timer's name. No position moves, and no timer's due time.
//
// An old value can still be written anywhere: a timer repeats, or old mail is parked. That reopens its slice.
func OldValuesJob(rewrite Rewriter) *SweepJob {
	return &SweepJob{
		id: sweepOldValues, kinds: valueKinds, picks: hasOldValue,
		revise: func(a *Actor, rows []sweptRow, v *Visit) (Aside, error) {
			var changes []Aside
			for _, r := range rows {
				change, err := rewriteRow(a, r, v, rewrite)
				if err != nil {
					return nil, err
				} else if change != nil {
					changes = append(changes, change)
				}
			}
			if changes == nil {
				return nil, nil
			}
			return func(d *Draft) (err error) {
				d.sweeps = true
				for _, change := range changes {
					err = errors.Join(err, change(d))
				}
				return err
			}, nil
		},
	}
}

func hasOldValue(r sweptRow) (has bool) {
	m := openRow(r.kind, r.name, r.value)
	if timer, ok := m.(*pb.Timer); ok && timer.BulkApart {
		return true // it may have
	}
	eachSlot(m, func(s slot) { has = has || isOld(m, s) })
	return has
}

// isOld knows that an old binary state may have no bytes at all.
func isOld(m valueRow, s slot) bool {
	head, ok := m.(*pb.Head)
	return app.IsOld(*s.data) || ok && head.StateVersion != 0 && len(head.State) == 0
}

// rewriteRow returns nil if it has rewritten none of the row's values.
func rewriteRow(a *Actor, r sweptRow, v *Visit, rewrite Rewriter) (_ Aside, err error) {
	m, changed := openRow(r.kind, r.name, r.value), false
	if r.kind == kindTimer {
		timer, err := a.Timer(string(r.name)) // with its bulk
		if m = timer; timer == nil {
			return nil, err
		}
	}
	eachSlot(m, func(s slot) {
		if err != nil || !isOld(m, s) {
			return
		}
		old := r.valueIn(v.Actor.Type, m, s)
		if old.Place == "" {
			v.Leave(r.describe(m, s), untypedAnswer, true)
			return
		}
		switch fresh, failure := rewrite(v.Actor, string(r.name), old); {
		case errors.Is(failure, ErrEnded):
			err = failure
		case failure != nil:
			v.Leave(r.describe(m, s), failure.Error(), errors.Is(failure, ErrNotYet))
		default:
			if head, ok := m.(*pb.Head); ok {
				head.StateVersion = fresh.Version
			}
			*s.data, changed = fresh.Data, true
		}
	})
	if !changed || err != nil {
		return nil, err
	}
	return func(d *Draft) error {
		d.putRewritten(r, m)
		return nil
	}, nil
}

func (d *Draft) putRewritten(r sweptRow, m valueRow) {
	name := string(r.name)
	switch m := m.(type) {
	case *pb.Head:
		d.turn.KeepsState = false
		d.setState(app.State{Version: m.StateVersion, Data: m.State})
	case *item:
		d.items = append(d.items, &app.Row{Name: name, Value: m.value})
		d.write(kindItem, nil, r.name, m.value, false)
	case *pb.Timer:
		if m.BulkApart {
			d.putBulk(name, m)
		}
		d.putTimerRow(name, m)
	case *pb.Stuck:
		d.put(kindParked, name, m)
	case *pb.Mail: // it may since have been trimmed, or struck off as a repeat, by no turn
		d.write(kindOutbox, r.order, r.name, codec.Encode(m), false).Replaces = refOf(r.value)
	}
}

// describe names a value for an operator.
func (r sweptRow) describe(m valueRow, s slot) string {
	part := ""
	if s.role == roleRequest {
		part = "the request of "
	} else if s.role == roleResult {
		part = "the result in "
	}
	switch m := m.(type) {
	case *item:
		return fmt.Sprintf("the item %q of %q", r.name[len(m.collection)+1:], m.collection)
	case *pb.Timer:
		if m.Service != "" {
			return fmt.Sprintf("%sa call to %s, with the sequel %q", part, m.Service, m.Message)
		} else if app.ExchangeOf(string(r.name)) != "" {
			return fmt.Sprintf("%sthe sequel %q", part, m.Message)
		}
		return fmt.Sprintf("the timer %q", r.name)
	case *pb.Stuck:
		return fmt.Sprintf("%sthe parked message %s", part, IDOf(m))
	case *pb.Mail:
		if m.Ending != 0 {
			return fmt.Sprintf("an answer to %s", receiverOf(r.name))
		}
		return fmt.Sprintf("the message %q to %s", m.Message, receiverOf(r.name))
	}
	return "the state"
}
