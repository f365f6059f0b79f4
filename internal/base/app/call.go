package app

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// Call is a request to a service, or with Cancel the withdrawal of the one that has this name.
type Call struct {
	Service string
	Request []byte // JSON
	Name    string // empty if it has none
	Global  bool   // the name is not the actor's own
	Cancel  bool
	// Independent says that no earlier call's answer can bear on the request.
	Independent bool

	Deadline time.Time // zero if it has none
	Retry    Retry
}

// NamedKey is the key of a call that has a name. It is part of the disk format: services remember it.
func (c *Call) NamedKey(lineage ident.Cluster, caller ident.Actor) string {
	if c.Global {
		caller = ident.Actor{}
	}
	return Cause(nil).Then(uint64(lineage), "named call", c.Service, caller.Type, caller.Key, c.Name).Key()
}

// Retry says how a call is tried again. Zero stands for each field's default.
type Retry struct {
	Attempts               uint32 // the most; by default there is no end
	FirstWait, LongestWait time.Duration
}

// Wait is how long a call waits after its nth failed attempt, before jitter.
func (r Retry) Wait(n uint32) time.Duration {
	wait := cmp.Or(r.FirstWait, 200*time.Millisecond)
	longest := cmp.Or(r.LongestWait, max(wait, 10*time.Second))
	for ; n > 1 && wait < longest; n-- {
		wait *= 2
	}
	return min(wait, longest)
}

// Spent reports whether the nth attempt was the last.
func (r Retry) Spent(n uint32) bool { return r.Attempts > 0 && n >= r.Attempts }

// Why is the reason for which a call ended without its service's answer. The values are part of the disk format.
type Why string

// The reasons.
const (
	PastDeadline Why = "deadline"
	Cancelled    Why = "cancelled"
	GaveUp       Why = "gave_up"
	Skipped      Why = "skipped"
	NameUsed     Why = "name_used"
)

// NoAnswer is the data of the ending [Unanswered].
type NoAnswer struct {
	Why          Why    `json:"why"`
	MayHaveActed bool   `json:"may_have_acted"`
	LastError    string `json:"last_error,omitempty"`
}

// Result is the ending that has n for its data.
func (n NoAnswer) Result() Result {
	data, _ := json.Marshal(n) // a plain struct
	return Result{Ending: Unanswered, Data: data}
}

// NoAnswerOf is the inverse of [NoAnswer.Result]. Data that has been erased leaves the outcome open.
func NoAnswerOf(data []byte) (n NoAnswer) {
	if json.Unmarshal(data, &n) != nil {
		return NoAnswer{MayHaveActed: true}
	}
	return n
}

// NameUse is what has become of the last call that an actor made under a name. The values are part of the disk format.
type NameUse uint64

// The uses.
const (
	NameFree    NameUse = iota // there was none, or it never reached its service
	NameTaken                  // it is pending, or was answered: no other may have the name
	NameInDoubt                // it may have acted, and another under the same key can find that out
)

// NameUseAfter is the use of a name whose call has ended so.
func NameUseAfter(r Result) NameUse {
	switch {
	case r.Ending == Replied || r.Ending == Refused:
		return NameTaken
	case r.Ending == Unanswered && !NoAnswerOf(r.Data).MayHaveActed:
		return NameFree
	}
	return NameInDoubt
}

// Services is what a node can call, by name.
type Services map[string]*Service

// Service is something outside the cluster.
type Service struct {
	// Try makes one attempt. After a reply or a refusal there is no other; after
	// an error there may be, with the same key.
	Try func(ctx context.Context, key string, request []byte) (Result, error)
	// Reply makes a result of the JSON that an operator gives in the service's place.
	Reply       func(reply []byte) (Result, error)
	Timeout     time.Duration // for one attempt
	Concurrency int           // attempts at once, from one node
	Remote      bool          // its provider is in a worker
	PerSecond   int           // attempts from all nodes; 0 for any number
	// Places says how its requests and replies are stored.
	Places []Place
	// RewriteRequest is [Handler.RewriteBody] for a request.
	RewriteRequest func([]byte) ([]byte, error)
}

// ErrMisfit marks an attempt that failed on the types of its request or reply, or on the reply's size.
// A node tries it again like any other, but only a new release will help.
var ErrMisfit = errors.New("the program must be mended")

// ErrRequestMisfit is the [ErrMisfit] of a request, which comes before the provider is entered.
var ErrRequestMisfit = fmt.Errorf("%w", ErrMisfit)

// RetryAfter is a provider's error, with the least wait before the next attempt.
type RetryAfter struct {
	Wait  time.Duration
	Cause error
}

func (r *RetryAfter) Error() string {
	if r.Cause == nil {
		return fmt.Sprintf("the service asks for a wait of %v", r.Wait)
	}
	return fmt.Sprintf("%v; it asks for a wait of %v", r.Cause, r.Wait)
}

func (r *RetryAfter) Unwrap() error { return r.Cause }

// RetryAfterOf is the wait that a provider's error asks for, or zero.
func RetryAfterOf(err error) time.Duration {
	if r, ok := errors.AsType[*RetryAfter](err); ok {
		return r.Wait
	}
	return 0
}

// ErrNotSent marks an attempt of which its provider knows that the service has not acted on it, and never will.
var ErrNotSent = errors.New("the request was not sent")
