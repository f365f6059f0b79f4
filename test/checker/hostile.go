package checker

import (
	"cmp"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// Fate is what the documents say must become of a hostile message.
type Fate string

// The fates.
const (
	// Applied and Refused messages are innocent: each has its turn, and is never parked.
	Applied Fate = "applied"
	Refused Fate = "refused"
	// Rejected is a request that is turned away, with the trial's Status, and has no turn.
	Rejected Fate = "rejected"
	// Fails is a message whose handler always fails. A client gets 500. Any other is
	// parked, and has no turn until an operator skips it.
	Fails Fate = "fails"
	// Recovers fails until a date or an upgrade. It may be parked meanwhile, and is then applied.
	Recovers Fate = "recovers"
)

// Digest stands for bytes that are too many to record. Zero stands for none.
type Digest uint64

// Trial is one message of the hostile workload: what must become of it, and what was answered.
type Trial struct {
	Actor string `json:"actor"`
	Name  string `json:"name"` // unique, and part of its body
	Kind  string `json:"kind"` // for people; no check reads it
	Fate  Fate   `json:"fate"`
	// ID is set if it comes from a client, and Status if it is to be rejected.
	ID     string `json:"id,omitzero"`
	Status int    `json:"status,omitzero"`
	// Copies, if set, is how many times it was mailed. Behind names the mail that it must not overtake.
	Copies int    `json:"copies,omitzero"`
	Behind string `json:"behind,omitzero"`
	// Call says that it is a provider that fails. A skip then ends the call, and its sequel is applied.
	Call bool `json:"call,omitzero"`
	// Fatal says that its handler or provider ends the process, and Neighbour that it
	// only stands beside a hostile message, at the same actor or in the same shard.
	Fatal     bool `json:"fatal,omitzero"`
	Neighbour bool `json:"neighbour,omitzero"`

	// What it carries, what it is answered if applied, and what it leaves in its actor.
	Body   Digest  `json:"body,omitzero"`
	Reply  Digest  `json:"reply,omitzero"`
	Result Ending  `json:"result,omitzero"` // if it is a sequel whose result is certain
	Leaves Remains `json:"leaves,omitzero"`

	Attempts  []Attempt  `json:"attempts,omitzero"`
	Sightings []Sighting `json:"sightings,omitzero"`
	Skips     int        `json:"skips,omitzero"` // that an operator asked for
}

// Remains are the parts of an actor's state that a message can set.
type Remains struct {
	Blob  Digest `json:"blob,omitzero"`
	Depth int    `json:"depth,omitzero"`
	Items Digest `json:"items,omitzero"`
}

// Attempt is one request of a client with a hostile message.
type Attempt struct {
	Exchange
	Duplicate bool   `json:"duplicate,omitzero"`
	Reply     Digest `json:"reply,omitzero"`
	Detail    string `json:"detail,omitzero"`
	// Outdated says that the answer blames a host too old for the actor's state.
	Outdated bool `json:"outdated,omitzero"`
}

// Conclusive reports whether the answer speaks of the message, and not of the cluster's health.
func (a *Attempt) Conclusive() bool { return !a.Uncertain() && a.Status != http.StatusTooManyRequests }

// Sighting is a message's appearance in the list of parked ones.
type Sighting struct {
	At       time.Duration `json:"at"`
	Reason   string        `json:"reason"`
	Outdated bool          `json:"outdated,omitzero"` // as of an [Attempt]
	// Crash says that it is shown with what a process printed as it died.
	Crash bool `json:"crash,omitzero"`
}

// Audit is an actor of the hostile workload as it was read back at the end.
type Audit struct {
	Actor string `json:"actor"`
	// Unreadable is why it could not be read, in which case the rest is unset.
	Unreadable string `json:"unreadable,omitzero"`
	// Trail is the running CRC-32 that its state keeps of the names that it has applied.
	Trail   uint32        `json:"trail"`
	Remains Remains       `json:"remains,omitzero"`
	Turns   []AuditedTurn `json:"turns"` // from position 1
}

// AuditedTurn is a turn in the journal of such an actor.
type AuditedTurn struct {
	Name    string      `json:"name"`
	Copy    int         `json:"copy,omitzero"`
	ID      string      `json:"id,omitzero"`
	Body    Digest      `json:"body"`
	Outcome api.Outcome `json:"outcome"`
	Result  Ending      `json:"result,omitzero"`
}

// Condemnation is a node's verdict that its own disk must be set aside.
type Condemnation struct {
	Node string        `json:"node"`
	At   time.Duration `json:"at"` // or a little earlier
	Why  string        `json:"why"`
}

// trial is a [Trial] with the turns that it has had.
type trial struct {
	*Trial
	audit     *Audit // nil if its actor was not read back
	positions []ident.Position
}

func (t *trial) turn(i int) *AuditedTurn { return &t.audit.Turns[t.positions[i]-1] }

func (t *trial) String() string { return t.Name + " (" + t.Kind + ")" }

// label makes a hostile actor's address fit to print, by its end.
func label(actor string) string { return strconv.QuoteToASCII(actor[max(len(actor)-24, 0):]) }

// indexTrials finds each trial's turns.
func (x *index) indexTrials() {
	audits := map[string]*Audit{}
	for i, a := range x.Audits {
		if a.Unreadable == "" {
			audits[a.Actor] = &x.Audits[i]
		}
	}
	x.trialNamed = map[string]*trial{}
	for i := range x.Trials {
		t := &trial{Trial: &x.Trials[i], audit: audits[x.Trials[i].Actor]}
		x.trials, x.trialNamed[t.Name] = append(x.trials, t), t
	}
	for _, a := range x.Audits {
		for i, turn := range a.Turns {
			if t := x.trialNamed[turn.Name]; t != nil && t.Actor == a.Actor {
				t.positions = append(t.positions, ident.Position(i+1))
			}
		}
	}
}

// upgrading reports whether old and new programs may have run side by side at a time, or a moment before.
func (x *index) upgrading(at time.Duration) bool {
	steps := slices.DeleteFunc(slices.Clone(x.Faults), func(f Fault) bool { return !f.Upgrade })
	if len(steps) == 0 {
		return false
	}
	first := slices.MinFunc(steps, func(f, g Fault) int { return cmp.Compare(f.Start, g.Start) })
	last := slices.MaxFunc(steps, func(f, g Fault) int { return cmp.Compare(f.End, g.End) })
	return first.Start <= at && at <= last.End+ResumeWithin
}
