package journal

import (
	"sync/atomic"

	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// A busy actor's turns are serial, and a third of each goes to finding that its id is new, or its sender a stranger.
// So another goroutine looks for those rows beforehand.
//
// A row is listed in [Actor.ahead] before it is looked for, and is struck off by any draft that writes it. So while
// it is listed, no turn has written it since the look began, and the look has seen what all earlier turns wrote.

// maxAhead bounds the list, on which the rows of messages that take no turn stay.
const maxAhead = 2048

type rowName struct {
	kind kind
	name string
}

type rowAhead struct {
	rowName
	absent atomic.Bool
}

// LookAhead is rows that an actor's next turns will look for.
type LookAhead struct {
	actor *Actor
	rows  []rowAhead
}

// LookAhead begins a list of up to n rows.
func (a *Actor) LookAhead(n int) *LookAhead {
	if a.ahead == nil || len(a.ahead)+n > maxAhead {
		a.ahead = make(map[rowName]*rowAhead, n)
	}
	return &LookAhead{a, make([]rowAhead, 0, n)}
}

// DropLookAhead frees its memory, and that of the names that it was given.
func (a *Actor) DropLookAhead() { a.ahead = nil }

// AddID is for a client's message.
func (l *LookAhead) AddID(id string) { l.add(rowName{kindReceipt, id}) }

// AddSender is for mail.
func (l *LookAhead) AddSender(from string) { l.add(rowName{kindReceived, from}) }

func (l *LookAhead) add(name rowName) {
	if l.actor.ahead[name] == nil {
		l.rows = append(l.rows, rowAhead{rowName: name})
		l.actor.ahead[name] = &l.rows[len(l.rows)-1]
	}
}

// Run reads the rows. It is for any goroutine, and no turn waits for it. An error ends the session.
func (l *LookAhead) Run() {
	a := l.actor
	for i := 0; i < len(l.rows) && a.s.ctx.Err() == nil; i++ {
		row := &l.rows[i]
		if _, unsaved := a.unsaved.find(row.kind, row.name); unsaved { // first, since rows leave that only for the disk
			continue
		} else if key := a.key(row.kind, nil, []byte(row.name)); row.kind == kindReceipt {
			receipt, err := a.s.savedReceipt(key)
			row.absent.Store(receipt == nil && a.s.checked(err) == nil)
		} else {
			found, err := a.s.get(key, new(pb.Count))
			row.absent.Store(!found && a.s.checked(err) == nil)
		}
	}
}

// mayHave is false only for a row that the actor surely lacks.
func (a *Actor) mayHave(k kind, name string) bool {
	if row := a.ahead[rowName{k, name}]; row != nil && row.absent.Load() {
		return false
	}
	return a.names.mayHave(k, name)
}
