// Package app is a user's program as the runtime sees it: actor types and their
// handlers, with the Go types erased. Package actor builds these, and the host
// runs them. Everything that crosses this line is bytes, so a handler that
// fails halfway has touched nothing.
package app

import (
	"errors"
	"math/rand/v2"
	"reflect"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// Registry is a program's actor types, by name. It never changes once built.
type Registry map[string]*Type

// Type is one kind of actor.
type Type struct {
	Name     string
	Handlers map[string]*Handler // by message name
	// Program is package actor's own record of all the types that were compiled with it.
	Program any
	// Remote is set if its code is in workers. Stub says that it ought to be, and that this is only what senders know of it.
	Remote Remote
	Stub   bool
	// Feed says that the program declares a feed of its turns.
	Feed bool
	// Keeping shortens the time for which its data is kept.
	Keeping Keeping
	// Indexes are those that it declares, and IndexState gives a stored state's entries: in one of them, or with 0 in all.
	Indexes    []Index
	IndexState func(_ State, only uint64) ([]IndexEntry, error)
	// View renders stored state as JSON for a reader. Empty state is the zero state.
	View func(State) ([]byte, error)
	// MigratesTo is the version of the state that View shows, or 0 if the type has no Migrate.
	MigratesTo uint32
	// Form names what View shows beyond a version: the state's fields, or in a worker those that have defaults.
	// DependsOnForm reports whether a program with another may show a state otherwise. It runs no code of the application's.
	Form          string
	DependsOnForm func(State) bool
	// ViewItem is View for a value of one of the Collections.
	ViewItem func(collection string, value []byte) ([]byte, error)
	// State is the state's Go type. It serves [Names] and the API's schemas.
	State reflect.Type
	// Collections has the Go type of each collection's values, by name.
	Collections map[string]reflect.Type
	// Places says how the type's values are stored.
	Places []Place
	// RewriteState gives an [IsOld] state the present form, and returns any other as it is. It runs no migration.
	RewriteState func(State) (State, error)
	// RewriteItem is RewriteState for a value of one of the Collections.
	RewriteItem func(collection string, value []byte) ([]byte, error)
}

// State is an actor's state as it is stored.
type State struct {
	Version uint32
	Data    []byte
}

// LongestTimeout is what a longer one for a handler or a provider counts as, so that sums and multiples of it cannot overflow.
const LongestTimeout = 365 * 24 * time.Hour

// Handler runs one kind of message.
type Handler struct {
	Open     bool // clients may send it
	ForgetID bool // its id is remembered only for the retention, and not for the actor's life
	// IgnoresUnknown says that a client's body may have more than the message does.
	IgnoresUnknown bool
	// PassesOver is set with that, and reports whether no form of the message reads what a body has at a path.
	PassesOver func(path []string) bool
	// IDFrom and KeyFrom, unless empty, are JSON Pointers to the id and the actor's key in a client's body.
	IDFrom, KeyFrom string
	// Declared is the *shape.Shape of a worker's message, whose Go type does not say what a body may have.
	Declared any
	// EarlierForms are the types that the message is converted from.
	EarlierForms []reflect.Type
	// Run takes one turn. A [*Refusal] consumes the message, a [*NotYet] puts it off and a [*BadMessage]
	// rejects it; any other error, or a panic, is a failure that may be retried.
	Run func(Input) (Output, error)
	// Decoded, if not nil, estimates the bytes that Run makes of a body, whether or not it fits.
	Decoded func(body []byte) int
	// Unmarshals says that the message has unmarshalers of its own, so that to read a body runs the application's code.
	Unmarshals bool
	// Vast, if not nil, reports whether the numbers in a body may take far more memory to read than its length shows.
	Vast func(body []byte) bool
	// Identify reads a client's body as Run does, and does no more. If it is in an earlier form that has
	// the given schema, the identity is made under that.
	Identify func(in Input, schema uint32) Identity
	// ReadAhead, if not nil, reads a client's body as Run would, and reports whether it fits.
	// It runs none of the application's code, so any goroutine may call it.
	ReadAhead func(body []byte) (ReadBody, bool)
	// RewriteBody and RewriteResult are [Type.RewriteState] for a stored message, and for a sequel's reply. They keep its JSON.
	RewriteBody, RewriteResult func([]byte) ([]byte, error)
	// Message and Reply are the Go types. Reply is nil if there is none.
	Message, Reply reflect.Type
}

// ReadBody is what [Handler.ReadAhead] has made of a body. No run changes it.
type ReadBody struct {
	Message  any
	Identity Identity
}

// Input is what a turn starts from. Its bytes must not be changed.
type Input struct {
	Actor    ident.Actor
	Position ident.Position // that this turn takes
	Now      time.Time
	Body     []byte // JSON, unless it is Stored
	// Stored says that Body is mail, a timer or a sequel, and so was written by some
	// release of the program. If it does not fit, that is a failure and no [BadMessage].
	Stored bool
	State  State
	Rows   Rows   // of the actor's collections
	Result Result // for a sequel
	Beat   Beat   // for a timer
	// AfterLoss says that the cluster has had a restore or a recovery.
	AfterLoss bool
	Rand      *rand.Rand // for the ids of exchanges
	// MayEncode, unless nil, is asked when the application's code has returned, and may wait.
	// If it says no, the output will be ignored, and so is not worth its memory.
	MayEncode func() bool
	// Renew, unless nil, starts the run's time limit again. It is for the runtime's own work, which grows with the
	// actor's data and shows that it is getting on. After an error that work is no longer wanted.
	Renew func() error
	// BodyRead, unless nil, is called as soon as the body has been decoded, or that has failed.
	BodyRead func()
	// Read, unless nil, is Body as its handler has read it ahead.
	Read *ReadBody
	// Step, unless nil, [Step.Serves] this input, and spares a [Remote] handler its trip.
	Step *Step
}

// Output is everything that a turn does.
type Output struct {
	State State
	Reply []byte // JSON, or a stored value if the message was one; empty if there is none
	// Identity is that of a client's message. It is given with a refusal too.
	Identity Identity
	Sends    []Send
	Timers   []Timer // at most one for each name
	Rows     []*Row  // likewise
	Index    IndexChange
	// Ends deletes the actor's collections, and all its timers except those that hold
	// sequels. State is then zero.
	Ends bool
	// Erases goes with Ends. It also deletes sequels and parked mail, and the bodies and replies of all turns up to this one.
	Erases bool
}

// Send is a message to another actor.
type Send struct {
	To      ident.Actor
	Message string
	Body    []byte
	// Exchange is set for a question and its answer. The answer has an Ending, no
	// Message, and the result's data for a Body.
	Exchange string
	Ending   Ending
}

// ErrNewer means that a later release of the program has, or may have, written what is being read.
var ErrNewer = errors.New("finish upgrading the nodes")

// Refusal is a handler's "no".
type Refusal struct{ Reason string }

func (r *Refusal) Error() string { return r.Reason }

// NotYet is a handler's word that a message has come too early. It takes no turn.
type NotYet struct{ Reason string }

func (n *NotYet) Error() string { return n.Reason }

// BadMessage is a body that does not decode as its message's type.
type BadMessage struct{ Err error }

func (b *BadMessage) Error() string { return b.Err.Error() }

func (b *BadMessage) Unwrap() error { return b.Err }
