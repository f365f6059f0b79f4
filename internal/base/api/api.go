// Package api is the vocabulary of the HTTP API: its JSON documents, limits and
// error codes. The gateway serves it, and the client and the tools speak it.
package api

import (
	"bytes"
	"context"
	"encoding/json"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/limits"
)

// Limits on requests.
const (
	MaxIDBytes     = limits.ID
	MaxAfter       = 64 // ids that one send comes after
	MaxBodyBytes   = limits.Body
	MaxBodyDepth   = 100 // objects and arrays within each other
	MaxBatchSends  = limits.BatchSends
	MaxBatchBytes  = 16 << 20
	MaxHistory     = limits.PageItems // turns in one page
	DefaultTimeout = 5 * time.Second
)

// Request headers.
const (
	HeaderID      = "Idempotency-Key"
	HeaderAfter   = "Keelhaul-After"
	HeaderTimeout = "Keelhaul-Timeout-Ms"
)

// HeaderQueue, on a response, is how long the request waited behind other work in admission queues, in
// milliseconds. It is left out if that was less than one. A node's own pause does not count, unless its queue stands.
const HeaderQueue = "Keelhaul-Queue-Ms"

// HeaderRetry comes with Retry-After, and is in milliseconds. A caller that keeps a window may go by it instead.
const HeaderRetry = "Keelhaul-Retry-Ms"

// HeaderHost, on the response to a send or a read, names the node that hosted the actor,
// if that was not the node that was asked.
const HeaderHost = "Keelhaul-Host"

// HeaderHosts does so for a few of a batch's sends, by their places from 0, as in a URL's query: "0=n2&17=n5".
const HeaderHosts = "Keelhaul-Hosts"

// HeaderCluster is a cluster's id. On a response it is that of the node. On a request it says
// which cluster is meant, and a node of any other answers [CodeWrongCluster].
const HeaderCluster = "Keelhaul-Cluster"

// HeaderHistory says in which of a cluster's histories a request's sends may be applied. See [Cluster.History].
const HeaderHistory = "Keelhaul-History"

// HeaderSeenHistory is, on the answer to sends, the node's history. A client repeats the first with its later sends.
// It then does as [HeaderHistory], but once a forced recovery has given that history up they get [CodeWrongCluster].
const HeaderSeenHistory = "Keelhaul-Seen-History"

// HeaderIfState, if "true", has a request's sends applied only to actors that have state. Others get [CodeNotFound].
const HeaderIfState = "Keelhaul-If-State"

// IfStateVersion is the first cluster version in which every host heeds [HeaderIfState].
const IfStateVersion = 12

// Caller is whom a node is fair to. A token's batches count apart from its other requests,
// so that a backlog does not delay the single sends beside it.
type Caller struct {
	Token string // its name
	Batch bool
}

type callerKey struct{}

// WithCaller returns a context for the reads of a caller.
func WithCaller(ctx context.Context, c Caller) context.Context {
	return context.WithValue(ctx, callerKey{}, c)
}

// CallerOf is the inverse of [WithCaller].
func CallerOf(ctx context.Context) Caller {
	c, _ := ctx.Value(callerKey{}).(Caller)
	return c
}

type heldKey struct{}

// WithHeld returns a context for a request whose connection the node kept waiting for that long.
func WithHeld(ctx context.Context, held time.Duration) context.Context {
	return context.WithValue(ctx, heldKey{}, held)
}

// HeldOf is the inverse of [WithHeld].
func HeldOf(ctx context.Context) time.Duration {
	held, _ := ctx.Value(heldKey{}).(time.Duration)
	return held
}

type roomKey struct{}

// WithRoom returns a context for reads whose answers are kept only if room, given their
// size, says so. It is called on any goroutine, as each arrives.
func WithRoom(ctx context.Context, room func(bytes int) bool) context.Context {
	return context.WithValue(ctx, roomKey{}, room)
}

// HasRoom asks the function of [WithRoom], if there is one.
func HasRoom(ctx context.Context, bytes int) bool {
	room, ok := ctx.Value(roomKey{}).(func(int) bool)
	return !ok || room(bytes)
}

// Send is one message from a client.
type Send struct {
	Type    string          `json:"type"`
	Key     string          `json:"key"`
	Message string          `json:"message"`
	ID      string          `json:"id"`
	After   string          `json:"after,omitempty"`
	Body    json.RawMessage `json:"body"`
	// Trace is the W3C traceparent that came with the send, if any.
	Trace string `json:"traceparent,omitempty"`
	// Producer is the one that came with it, if any.
	Producer Producer `json:"-"`
	// Retries is likewise. See [HeaderRetries].
	Retries string `json:"-"`
	// Caller is the gateway's to set.
	Caller Caller `json:"-"`
	// AfterRefusal is too. It says that the caller has just had a 429, perhaps for the send named by After.
	AfterRefusal bool `json:"-"`
	// Rejection is too. If set, this release takes no such message, and it is the answer unless the id has had its turn.
	Rejection *Error `json:"-"`
	// OldDoubt is too. Unless zero, an earlier copy may have been applied so long ago, which is before the retention.
	OldDoubt time.Duration `json:"-"`
	// History is too. Unless zero, the send is applied in no other.
	History ident.History `json:"-"`
	// IfState is too. See [HeaderIfState].
	IfState bool `json:"-"`
	// Attempt is too.
	Attempt Attempt `json:"-"`
	// MoreAfter has the ids beyond the first, if the send comes after several.
	MoreAfter []string `json:"-"`
	// AfterSent may come with MoreAfter.
	AfterSent Sent `json:"-"`
	// Request tells this copy of the message from all others. The router draws one if it is zero.
	Request uint64 `json:"-"`
	// AfterRequests, unless nil, is beside After and MoreAfter. It has the Request of each predecessor whose own
	// predecessors are left out, or zero. If another copy took that one's turn, the answer is [CodePredecessorRepeated].
	AfterRequests []uint64 `json:"-"`
}

// Predecessor is a message that a send comes after.
type Predecessor struct {
	ID      string
	Request uint64 // see [Send.AfterRequests]
}

// AfterIDs lists the ids that the send comes after.
func (s *Send) AfterIDs() []string {
	if s.After == "" {
		return nil
	}
	return append([]string{s.After}, s.MoreAfter...)
}

// FullStamps is AfterIDs, with their requests.
func (s *Send) FullStamps() (all []Predecessor) {
	for i, id := range s.AfterIDs() {
		if all = append(all, Predecessor{ID: id}); i < len(s.AfterRequests) {
			all[i].Request = s.AfterRequests[i]
		}
	}
	return all
}

// Actor is the send's target.
func (s *Send) Actor() ident.Actor { return ident.Actor{Type: s.Type, Key: s.Key} }

// Ack says that a send is applied and saved.
type Ack struct {
	Position  ident.Position  `json:"position"`
	Token     ident.Token     `json:"token"`
	Duplicate bool            `json:"duplicate"`
	Reply     json.RawMessage `json:"reply"`
	// Erased says that the turn had a reply, which an erasure of its actor has since taken.
	Erased bool `json:"erased,omitempty"`
	// TakenIn is the number of the [Attempt] that took the turn, if this is a duplicate, and that was the same sender's.
	TakenIn uint64 `json:"taken_in,omitempty"`
}

// State is an actor's committed state.
type State struct {
	Position ident.Position  `json:"position"`
	State    json.RawMessage `json:"state"`
	// Recoveries is zero until the actor's shard is recovered by force or restored, which may give positions out again. It rises with each, by any amount.
	Recoveries uint32 `json:"recoveries,omitempty"`
	// Outlines is for the Go client's typed reads: see [HeaderOutline].
	Outlines json.RawMessage `json:"outlines,omitempty"`
}

// ReadResult is to a read of state what [Result] is to a send.
type ReadResult struct {
	State  State
	Err    *Error
	Waited time.Duration
	Host   string
}

// Outcome is what a turn did with its message.
type Outcome string

// The outcomes of a turn.
const (
	Applied Outcome = "applied"
	Refused Outcome = "refused"
	Skipped Outcome = "skipped"
)

// Turn is one entry of an actor's history. Exactly one of ID, From and Timer is set.
type Turn struct {
	Position ident.Position  `json:"position"`
	Token    ident.Token     `json:"token"`
	Node     string          `json:"node"`
	TimeMs   int64           `json:"time_ms"`
	Message  string          `json:"message"`
	Body     json.RawMessage `json:"body"`
	Outcome  Outcome         `json:"outcome"`
	Reason   string          `json:"reason,omitempty"` // why it was refused
	ID       string          `json:"id,omitempty"`
	From     string          `json:"from,omitempty"`
	Timer    string          `json:"timer,omitempty"`
	// SentBy names the API token of the client whose request took the turn. A repeat does not change it.
	SentBy string `json:"sent_by,omitempty"`
	// Exchange is the id of the question that the turn answered, or of the question
	// or call that it is the sequel of. A call's id is its idempotency key.
	Exchange string   `json:"exchange,omitempty"`
	Result   *Resumed `json:"result,omitempty"` // of a sequel
	// Erased says that the body, the reason and the result's data are gone. Erases marks the turn that did that, to itself and all before it.
	Erased bool `json:"erased,omitempty"`
	Erases bool `json:"erases,omitempty"`
	// Build is the start of the digest of the executable that took the turn. Turns from before cluster version 13 have none.
	Build string `json:"build,omitempty"`
	// RedoOf is the position of the refused turn whose message an operator has had applied by this one.
	RedoOf ident.Position `json:"redo_of,omitempty"`
}

// Resumed is what a sequel was given.
type Resumed struct {
	Outcome string          `json:"outcome"` // replied, refused, timed_out or unanswered
	Reply   json.RawMessage `json:"reply,omitempty"`
	Reason  string          `json:"reason,omitempty"`
	// MayHaveActed is there for a call that ended unanswered.
	MayHaveActed *bool `json:"may_have_acted,omitempty"`
}

// History is a page of an actor's turns, oldest first.
type History struct {
	Turns []Turn `json:"turns"`
	// Full says that a host ended the page for its size. Clients do not see it.
	Full bool `json:"full,omitempty"`
	// LastErasure is the position of the latest turn that erased the actor, even if that has outlived the retention.
	// Erasures from before cluster version 12 have left none.
	LastErasure ident.Position `json:"last_erasure,omitempty"`
}

// LastErasureVersion is the first cluster version in which every node tells [History.LastErasure].
const LastErasureVersion = 13

// Encode writes a document as one line of JSON. Unlike [json.Marshal] it does not
// escape for HTML, which can make a body six times the size that limits allow for.
func Encode(document any) ([]byte, error) {
	var buf bytes.Buffer
	enc := json.NewEncoder(&buf)
	enc.SetEscapeHTML(false)
	err := enc.Encode(document)
	return buf.Bytes(), err
}
