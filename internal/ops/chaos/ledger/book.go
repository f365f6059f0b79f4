// Package ledger tests collections, ending, watching and listing together.
//
// Its one actor type is so simple that a map is its model. [Load] sends to a few
// such actors while it watches them. Afterwards it replays the turns that it
// watched, and every reply, collection and listing must be as the model has it.
package ledger

import (
	"errors"
	"fmt"
	"time"

	"github.com/keelhaul/keelhaul/actor"
)

// Books is the actor type of [Book].
var Books = actor.Define("book",
	actor.Holds(Entries),
	actor.OnQuestion[Post]("post"),
	actor.On[Fill]("fill"),
	actor.On[Close]("close"),
)

// Book is the part of a book that is not its entries.
type Book struct {
	Posts int `json:"posts"`
}

// Entries are a book's amounts.
const Entries actor.Collection[Book, string, int] = "entries"

// Post sets an entry, or deletes it if the amount is zero. A negative amount is
// written and then refused.
type Post struct {
	Key    string `json:"key"`
	Amount int    `json:"amount"`
	// CopyTo is sent a Fill of one entry, numbered Amount. DueMs sets a timer for the
	// same; it is a date, because a delay would count from a clock that may be weeks out.
	CopyTo actor.Key[Book] `json:"copy_to,omitempty"`
	DueMs  int64           `json:"due_ms,omitempty"`
}

// Seen is what a [Post] saw of the book.
type Seen struct {
	Posts, Was, Len int
	Near            []string // the first keys from its own on, afterwards
}

const near = 3

// Answer implements [actor.Question].
func (m Post) Answer(t *actor.Turn[Book]) (Seen, error) {
	t.State.Posts++
	was, _ := Entries.Get(t, m.Key)
	if m.Amount == 0 {
		Entries.Delete(t, m.Key)
	} else {
		Entries.Put(t, m.Key, m.Amount)
	}
	if m.Amount < 0 {
		return Seen{}, errors.New("no negative amounts")
	}
	if m.CopyTo != "" {
		actor.Send(t, m.CopyTo, Fill{First: m.Amount, Count: 1})
	}
	if m.DueMs > 0 {
		t.SetTimerAt(m.Key, time.UnixMilli(m.DueMs), Fill{First: m.Amount, Count: 1})
	}
	seen := Seen{Posts: t.State.Posts, Was: was, Len: Entries.Len(t)}
	for key := range Entries.Scan(t, m.Key, near) {
		seen.Near = append(seen.Near, key)
	}
	return seen, nil
}

// Fill adds 1 to each of a run of numbered entries.
type Fill struct {
	First int `json:"first"`
	Count int `json:"count"`
}

// Numbered is the key of a numbered entry.
func Numbered(n int) string { return fmt.Sprintf("%07d", n) }

// Apply implements [actor.Message].
func (m Fill) Apply(t *actor.Turn[Book]) error {
	for n := m.First; n < m.First+m.Count; n++ {
		was, _ := Entries.Get(t, Numbered(n))
		Entries.Put(t, Numbered(n), was+1)
	}
	return nil
}

// Close ends the book.
type Close struct{}

// Apply implements [actor.Message].
func (Close) Apply(t *actor.Turn[Book]) error {
	t.End()
	return nil
}
