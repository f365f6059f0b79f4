package api

import (
	"encoding/json"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// MaxListed is the most actors, or items of a collection, in one page.
const MaxListed = 1000

// The names in the stream of GET /v1/actors/{type}/{key}/watch.
const (
	HeaderLastEvent = "Last-Event-Id"
	// HeaderLastToken has the token of the turn before a watch's first, in its request and its answer, if that is known.
	HeaderLastToken = "Keelhaul-Last-Token"
	// HeaderLookedBack says that a node has heeded a peek's ago_ms. One of an earlier release ignores that.
	HeaderLookedBack = "Keelhaul-Looked-Back"
	// HeaderAge has a [Peek]'s Age, in milliseconds.
	HeaderAge = "Keelhaul-Age-Ms"
	// HeaderRecoveries has the [State.Recoveries] as of which a watch's position is meant, in its request and its answer.
	HeaderRecoveries = "Keelhaul-Recoveries"
	EventTurn        = "turn"    // its data is a Turn, and its id the position
	EventProblem     = "problem" // its data is an Error, and it is the last
)

// ActorList is a page of the actors of one type that have state. It may be short,
// or empty, without being the last.
type ActorList struct {
	Actors []ListedActor `json:"actors"`
	// Next is the "after" of the next page. It is empty on the last.
	Next string `json:"next,omitempty"`
	// Scope is that of its cursors. An export binds to it the places where its readers begin.
	Scope Scope `json:"scope,omitempty"`
}

// StateList is an [ActorList] whose entries are each a [FeedActor], with its state.
type StateList struct {
	Actors []json.RawMessage `json:"actors"`
	Next   string            `json:"next,omitempty"`
}

// ListedActor is an actor's key, and the position of its latest turn.
type ListedActor struct {
	Key      string         `json:"key"`
	Position ident.Position `json:"position"`
}

// Items is a page of a collection, in the order of the keys, as of one turn.
type Items struct {
	Position ident.Position `json:"position"` // of that turn
	Length   int            `json:"length"`   // of the whole collection
	Items    []Item         `json:"items"`
	// Next is the "after" of the next page. It is empty on the last.
	Next string `json:"next,omitempty"`
	// Outlines is for the Go client's typed reads: see [HeaderOutline].
	Outlines json.RawMessage `json:"outlines,omitempty"`
}

// Item is one entry of a collection.
type Item struct {
	Key   string          `json:"key"`
	Value json.RawMessage `json:"value"`
}

// Pending is an actor's committed timers and undelivered mail. Each list stops at
// a hundred, and then says that there is more.
type Pending struct {
	Timers     []PendingTimer `json:"timers"`
	MoreTimers bool           `json:"more_timers,omitempty"`
	Outbox     []PendingMail  `json:"outbox"`
	MoreOutbox bool           `json:"more_outbox,omitempty"`
	// Parked is the mail among the actor's first hundred parked messages. It is still in its senders' outboxes.
	Parked []ParkedMail `json:"parked,omitempty"`
}

// ParkedMail is mail that is parked at its receiver, under the id of a [Stuck].
type ParkedMail struct {
	ID      string `json:"id"`
	From    string `json:"from"`
	Number  uint64 `json:"number"`
	Message string `json:"message,omitempty"`
}

// PendingTimer is a timer, which has a Name, or a sequel that waits for its Exchange.
type PendingTimer struct {
	Name     string `json:"name,omitempty"`
	Exchange string `json:"exchange,omitempty"`
	Message  string `json:"message"`
	DueMs    int64  `json:"due_ms"` // of a sequel, its time-out or its call's next attempt
	EveryMs  int64  `json:"every_ms,omitempty"`
	Service  string `json:"service,omitempty"`
	Attempts int    `json:"attempts,omitempty"`
	Parked   bool   `json:"parked,omitempty"`
	// Of a call.
	Call      string `json:"call,omitempty"` // its name
	LastError string `json:"last_error,omitempty"`
	Held      bool   `json:"held,omitempty"`
}

// PendingMail is mail that is not yet known to have had its turn. An answer has
// an Exchange and no Message.
type PendingMail struct {
	To       string `json:"to"`
	Number   uint64 `json:"number"`
	Message  string `json:"message,omitempty"`
	Exchange string `json:"exchange,omitempty"`
}

// Peek is where a watch without a position starts.
type Peek struct {
	Position ident.Position
	// Age is the least time since that turn was saved. A host of an earlier release does not say.
	Age *time.Duration
}
