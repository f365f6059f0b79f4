package api

import (
	"encoding/json"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// Call is a call to a service that has no result yet.
type Call struct {
	Actor   string          `json:"actor"` // type/key
	ID      string          `json:"id"`    // within the actor
	Service string          `json:"service"`
	Key     string          `json:"key"` // that the service is given
	Name    string          `json:"name,omitempty"`
	Global  bool            `json:"global,omitempty"`
	Request json.RawMessage `json:"request,omitempty"`
	Sequel  string          `json:"sequel"`

	MadeMs     int64 `json:"made_ms,omitempty"`
	NextMs     int64 `json:"next_ms,omitempty"`     // when its next attempt is due
	DeadlineMs int64 `json:"deadline_ms,omitempty"` // while it is held, only one that has passed

	Attempts       int    `json:"attempts"`
	LastError      string `json:"last_error,omitempty"`
	FailingSinceMs int64  `json:"failing_since_ms,omitempty"`

	Held   bool `json:"held"`
	Parked bool `json:"parked,omitempty"`
	Ending bool `json:"ending,omitempty"` // as soon as no attempt is under way
	// ParkedID is its id among the parked messages, while it is parked.
	ParkedID string `json:"parked_id,omitempty"`
	// MayRepeat says that the service may have had this call from turns which a restore or a recovery has lost.
	MayRepeat bool `json:"may_repeat"`
	// KeyMayDiffer adds that it may have had another key then, since it has no name. The service cannot know it for a repeat.
	KeyMayDiffer bool `json:"key_may_differ,omitempty"`
	// Doubt is one of [CallDoubts] if the call is parked for that, or will be once its attempt is due.
	Doubt string `json:"doubt,omitempty"`
	// NeverSent says that it was made under its service's hold, and that the service has surely never had its key.
	NeverSent bool `json:"never_sent,omitempty"`
}

// CallList is a page of GET /v1/calls. It covers some of the shards, so it may be empty without
// being the last. A call that is tried meanwhile may be listed twice.
type CallList struct {
	Held bool `json:"held"`
	// Hold is the id of the hold, if calls are held.
	Hold  string `json:"hold,omitempty"`
	Calls []Call `json:"calls"`
	// HeldServices are those that an operator has held.
	HeldServices []ServiceHold `json:"held_services,omitempty"`
	// Next is the "after" of the next page. It is empty on the last.
	Next string `json:"next,omitempty"`
	// Unreachable lists the shards that are left out because they did not answer.
	Unreachable []ident.Shard `json:"unreachable,omitempty"`
}

// CallKeys is a page of GET /v1/calls/keys: the keys of the calls that the cluster knows, pending or ended.
// It may be empty without being the last, and a key may be listed twice.
type CallKeys struct {
	Keys []string `json:"keys"`
	// Next is the "after" of the next page. It is empty on the last.
	Next string `json:"next,omitempty"`
}

// UnsettledVersion brought [ReleaseCalls.Settled].
const UnsettledVersion = 13

// ErrNoCallKeysYet is the answer of a cluster that cannot list [CallKeys].
var ErrNoCallKeysYet = Errorf(CodeUnavailable, "the keys of calls can be listed from cluster version 13 on, "+
	"so upgrade every node and drop --cluster-version; or compare the services' books with `keelhaul calls list`, "+
	"and release with --yes in place of --keys")

// EndCall is the body of POST /v1/calls/answer, which takes a Reply or a Refusal, and of POST /v1/calls/skip, which takes neither.
type EndCall struct {
	Actor   string          `json:"actor"`
	ID      string          `json:"id"`
	Reply   json.RawMessage `json:"reply,omitempty"`
	Refusal string          `json:"refusal,omitempty"`
}

// ReleaseCalls is the body of POST /v1/calls/release. It names its hold, so that it can never release a later one.
type ReleaseCalls struct {
	Hold string `json:"hold,omitempty"`
	// Settled is the operator's word that every key which the services have had is accounted for. Until a release says so, an
	// unnamed call is parked if mail or a timer makes it for work from before the hold ended. A release may be repeated for that.
	Settled bool `json:"settled,omitempty"`
	// AllLosses extends that word to the restores and recoveries before the last. If there were any, Settled needs it.
	AllLosses bool `json:"all_losses,omitempty"`
	// These name a [ServiceHold], in place of the hold that follows a restore or a recovery.
	Service string `json:"service,omitempty"`
	SinceMs int64  `json:"since_ms,omitempty"`
}

// FailingCalls sums up pending calls whose last attempts have failed.
type FailingCalls struct {
	Count  int  `json:"count"`
	More   bool `json:"more,omitempty"` // than were counted
	Oldest Call `json:"oldest"`         // without its request
}

// Plus adds two up. Either may be nil, for none.
func (f *FailingCalls) Plus(g *FailingCalls) *FailingCalls {
	switch {
	case f == nil:
		return g
	case g == nil:
		return f
	case g.Oldest.FailingSinceMs < f.Oldest.FailingSinceMs:
		f, g = g, f
	}
	return &FailingCalls{Count: f.Count + g.Count, More: f.More || g.More, Oldest: f.Oldest}
}
