package api

import (
	"encoding/json"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// Stuck is a message from an actor or a timer that an operator should know of.
// Either it is parked, and has an ID, or it was refused, at a Position.
type Stuck struct {
	Actor    string         `json:"actor"` // type/key
	ID       string         `json:"id,omitempty"`
	Position ident.Position `json:"position,omitempty"`
	Message  string         `json:"message"`
	From     string         `json:"from,omitempty"`
	Timer    string         `json:"timer,omitempty"`
	Reason   string         `json:"reason"`  // of the latest failure, or the refusal
	Node     string         `json:"node"`    // where that was
	TimeMs   int64          `json:"time_ms"` // when it was parked or refused
	Tries    int            `json:"tries,omitempty"`
	// Doubt is set for mail that has not failed, but may be a repeat. It is the kind of [Forgotten] mail that it is parked for.
	// For a call it is [ErasedAnswer] or one of those beside it.
	Doubt string `json:"doubt,omitempty"`
	// Lists leave these out.
	Body   json.RawMessage `json:"body,omitempty"`
	Result *Resumed        `json:"result,omitempty"`
	Crash  string          `json:"crash,omitempty"` // what a process printed when this message crashed it
}

// StuckList is a page of GET /v1/parked or GET /v1/refused. It covers some of the
// shards, so it may be empty without being the last.
type StuckList struct {
	Messages []Stuck `json:"messages"`
	// Next is the "after" of the next page. It is empty on the last.
	Next string `json:"next,omitempty"`
	// Unreachable lists the shards that are left out because they did not answer.
	Unreachable []ident.Shard `json:"unreachable,omitempty"`
}

// Unpark is the body of POST /v1/parked/retry and POST /v1/parked/skip.
type Unpark struct {
	Actor string `json:"actor"`
	ID    string `json:"id"`
}

// Unparked answers it with the turn that the message has now had. An answer whose
// asker has timed out meanwhile has none, and is just dropped. Nor has a call: it now
// has its result, and its sequel follows.
type Unparked struct {
	Position ident.Position `json:"position,omitempty"`
	Token    ident.Token    `json:"token,omitempty"`
}

// The doubts for which a call is parked. One that has several shows the first.
const (
	// ErasedAnswer may repeat a part of a lost call, which its erased actor cannot know.
	ErasedAnswer = "erased_answer"
	// UndatedHold has a deadline that has passed, unless it paused under a hold of unknown length.
	UndatedHold = "undated_hold"
	// OldName has the key of a call that an earlier release left in doubt, perhaps for another request.
	OldName = "old_name"
	// SumOfBeats may be for several beats of a timer, for some of which lost turns have called.
	SumOfBeats = "sum_of_beats"
	// KeyMayDiffer may repeat a lost call under another key.
	KeyMayDiffer = "key_may_differ"
)

// CallDoubts lists them.
var CallDoubts = []string{ErasedAnswer, UndatedHold, SumOfBeats, OldName, KeyMayDiffer}

// IsDoubtfulMail reports whether a parked message is mail that waits for an operator's verdict.
func (s Stuck) IsDoubtfulMail() bool { return s.Doubt != "" && !slices.Contains(CallDoubts, s.Doubt) }
