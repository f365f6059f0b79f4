package api

import (
	"encoding/json"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// Limits of POST /v1/feed. A request for more turns, or a longer wait, gets these.
const (
	DefaultFeedLimit = 1000
	MaxFeedLimit     = 10_000
	MaxFeedWait      = time.Minute
	MaxFeedTypes     = 256
)

// FeedStart is where a reader that has no cursor begins.
type FeedStart string

// The places to begin at.
const (
	FeedOldest FeedStart = "oldest" // the oldest turn that is kept; the default
	FeedNow    FeedStart = "now"    // the next turn to be committed
	FeedCopy   FeedStart = "copy"   // every actor's state, and then every turn since the first request
)

// FeedRequest is the body of POST /v1/feed.
type FeedRequest struct {
	Types  []string  `json:"types"`
	Part   string    `json:"part,omitempty"` // as in "2/8"
	Cursor string    `json:"cursor,omitempty"`
	Start  FeedStart `json:"start,omitempty"`
	States bool      `json:"states,omitempty"`
	Limit  *int      `json:"limit,omitempty"`
	WaitMs int64     `json:"wait_ms,omitempty"`
}

// FeedPage is its answer. Each kind of record has a list of its own, so a reader never takes a kind that it does not know for a turn.
type FeedPage struct {
	Actors []FeedActor `json:"actors,omitempty"` // of a copy
	Turns  []FeedTurn  `json:"turns"`
	Cursor string      `json:"cursor"`
	// CaughtUp says that the reader now has every turn that was acknowledged before its request.
	CaughtUp bool `json:"caught_up"`
	// StateVersions has, by type, the version of the state in the program of the node that answers. It leaves out those of 1.
	StateVersions map[string]uint32 `json:"state_versions,omitempty"`
	// StateForms has, by type, that program's [FeedActor.StateForm], if states were asked for.
	StateForms map[string]string `json:"state_forms,omitempty"`
	// Outlines is for the Go client's typed reads: see [HeaderOutline].
	Outlines json.RawMessage `json:"outlines,omitempty"`
}

// FeedActor is an actor and, in a copy or if states were asked for, its state.
type FeedActor struct {
	Type  string          `json:"type"`
	Key   string          `json:"key"`
	State json.RawMessage `json:"state,omitempty"`
	// StatePosition is the turn that State is as of. Beside a turn, it is that one or a later one.
	StatePosition ident.Position `json:"state_position,omitempty"`
	// StateVersion is the version whose form State has, if a Migrate has raised that above 1.
	StateVersion uint32 `json:"state_version,omitempty"`
	// StateForm is set if a program with another form may show another State with no turn. It is so for a worker's type,
	// whose new fields have defaults, and for a state with fields that its host only carries.
	StateForm string `json:"state_form,omitempty"`
	// Ended says that the actor stores no state as of then, so State is the zero state.
	Ended bool `json:"ended,omitempty"`
}

// FeedTurn is a turn as in a history, and its actor.
type FeedTurn struct {
	FeedActor
	Turn
}

// The rest passes between a gateway and the hosts. Each shard numbers the turns of its feed from 1, and both
// halves of a split count on from the same number.

// FeedPlace is how far the feed of some slices has been read. It holds on any node.
type FeedPlace struct {
	Range ident.Range
	// Recoveries is how many forced recoveries and restores the shard had had. Each may use numbers again.
	Recoveries uint32
	Next       uint64 // the number of the first turn not yet read
}

// FeedBounds is what a shard's feed has.
type FeedBounds struct {
	End          ident.Slice // of the shard
	Recoveries   uint32
	Oldest, Next uint64   // the first number that is kept, and the first that is not yet given out
	Types        []string // whose turns it takes
}

// SameEnd reports whether a reader that has come to the end of one has come to the end of the other.
func (b FeedBounds) SameEnd(other FeedBounds) bool {
	return b.End == other.End && b.Recoveries == other.Recoveries && b.Next == other.Next
}

// FeedRead asks the host of a place's first slice for the turns that follow it.
type FeedRead struct {
	From         FeedPlace
	Types        []string
	Keys         KeyPrefixes // the host sets them to those that are [Visible]
	States       bool
	Limit, Bytes int // its last record may pass Bytes
	// NoLargeState ends the page before a state that would fill one by itself, even if that leaves it empty.
	NoLargeState bool
}

// FeedCopyRead asks a host for the states of one type's actors.
type FeedCopyRead struct {
	Type         string
	From         []byte // a journal.Cursor
	End          ident.Slice
	Limit, Bytes int
}

// FeedRecords are records as the reader gets them, which a gateway passes on unread.
type FeedRecords struct {
	JSON  []byte // with commas between them
	Count int
}

// FeedTurns answers a [FeedRead]. It covers the place's slices up to Bounds.End.
type FeedTurns struct {
	FeedRecords
	Next   uint64
	Bounds FeedBounds
}

// FeedActors answers a [FeedCopyRead].
type FeedActors struct {
	FeedRecords
	Next []byte
}
