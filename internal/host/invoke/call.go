// Package invoke makes one call into an application's code.
//
// A [Call] and its outcome are plain data. So nothing that the application made, not even an error, is touched
// outside [Program.Run], which recovers from panics. And the same call can be made in another process.
package invoke

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"reflect"
	"regexp"
	"runtime"
	"strings"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/limits"
)

// Role is one of the ways in which the runtime enters an application.
type Role uint8

// The roles.
const (
	Handler   Role = iota + 1 // takes a turn
	View                      // shows a state to a reader
	ViewItems                 // shows a page of a collection
	Provider                  // makes an attempt at a service's call
	Rewriter                  // gives an old value, in State, the present form; the Part is its place
	Indexer                   // gives a state's entries in its type's indexes
)

// Code names a piece of an application.
type Code struct {
	Role Role
	Name string // of the actor type, or of the service
	Part string // a handler's message, or the collection
}

func (c Code) String() string {
	switch c.Role {
	case Handler:
		return fmt.Sprintf("the handler of %s's %q", c.Name, c.Part)
	case View:
		return "the reading of " + c.Name + "'s state"
	case Indexer:
		return "the indexing of " + c.Name + "'s state"
	case Rewriter:
		return fmt.Sprintf("the rewriting of %s's %s", c.Name, c.Part)
	case ViewItems:
		return fmt.Sprintf("the reading of %s's %q", c.Name, c.Part)
	}
	return "the provider of " + c.Name
}

// Call is one call of a piece of code.
type Call struct {
	Code
	// Handler, unless nil, is the one that Code names in this process, and spares each step a look for that.
	Handler *app.Handler
	// Input is all that a handler gets. A view needs its State, and a provider its Body.
	Input app.Input
	Key   string    // a provider's idempotency key
	Items []app.Row // to show, by their keys
	// BodyOnly has a handler identify its body, and not take the turn. Schema is for [app.Handler.Identify].
	BodyOnly bool
	Schema   uint32
	// Index, unless zero, is the only one whose entry is wanted.
	Index uint64

	// Crashed says that the call is known to have ended a process, and Hung that an earlier try of it is still
	// running in the node. Either keeps it out of the node.
	Crashed, Hung bool
	// Redate, unless nil, brings Input's time up to date. It is called last before each run, wherever that is.
	Redate func(*app.Input)
}

// Return is what a call gave back. A view's JSON is in Output.Reply.
type Return struct {
	Output app.Output
	Result app.Result // a provider's
	Items  [][]byte   // as shown
}

// Program is an application's code.
type Program struct {
	Types    app.Registry
	Services app.Services
}

// Has reports whether the program has some code. The zero Code does nothing, and is always there.
func (p Program) Has(c Code) bool {
	switch typ := p.Types[c.Name]; c.Role {
	case Handler:
		return typ != nil && typ.Handlers[c.Part] != nil
	case View, ViewItems, Indexer:
		return typ != nil
	case Provider:
		return p.Services[c.Name] != nil
	case Rewriter:
		return p.CanRewrite(c)
	}
	return true
}

// HandlerOf is for a call in that role.
func (p Program) HandlerOf(c *Call) *app.Handler {
	if c.Handler != nil {
		return c.Handler
	}
	return p.Types[c.Name].Handlers[c.Part]
}

// AttemptContext is the context for a provider's call. It ends with the service's timeout, or at an earlier deadline
// unless that is zero.
func (p Program) AttemptContext(ctx context.Context, c Code, deadline time.Time) (context.Context, context.CancelFunc) {
	service := p.Services[c.Name]
	if service == nil {
		return context.WithCancel(ctx)
	} else if deadline.IsZero() || time.Until(deadline) > service.Timeout {
		return context.WithTimeout(ctx, service.Timeout)
	}
	return context.WithDeadline(ctx, deadline)
}

// Run makes a call on this goroutine. The program must have the code that it names, if any.
// The error is an [*app.Refusal] or a [*Failure].
func (p Program) Run(ctx context.Context, c *Call) (r Return, err error) {
	defer func() {
		if value := recover(); value != nil {
			r, err = Return{}, panicked(value)
		}
	}()
	switch c.Role {
	case Handler:
		if h := p.HandlerOf(c); !c.BodyOnly {
			r.Output, err = h.Run(c.Input)
		} else {
			r.Output.Identity = h.Identify(c.Input, c.Schema)
		}
	case View:
		r.Output.Reply, err = p.Types[c.Name].View(c.Input.State)
	case Indexer:
		r.Output.Index.Entries, err = p.Types[c.Name].IndexState(c.Input.State, c.Index)
	case Rewriter:
		r.Output.State, err = p.rewriter(c.Code)(c.Input.State)
	case ViewItems:
		r.Items, err = viewItems(p.Types[c.Name], c.Part, c.Items)
	case Provider:
		if !app.MayEnter(ctx) {
			return Return{}, ErrWithdrawn
		}
		r.Result, err = p.Services[c.Name].Try(ctx, c.Key, c.Input.Body)
	}
	if _, refused := err.(*app.Refusal); err == nil || refused {
		return r, err
	}
	return Return{}, failureOf(err, c.Role)
}

// viewItems stops once a page is full, since an item may be shown larger than it is stored.
func viewItems(typ *app.Type, collection string, items []app.Row) (shown [][]byte, err error) {
	size := 0
	for _, item := range items {
		value, err := typ.ViewItem(collection, item.Value)
		if err != nil {
			return nil, fmt.Errorf("under the key %q: %w", item.Name, err)
		}
		if shown, size = append(shown, value), size+len(value); size >= limits.ItemsFull {
			break
		}
	}
	return shown, nil
}

// Failure is a call that came to nothing.
type Failure struct {
	Kind Kind
	// Text says what happened. It may quote a message or a state, so it is for the
	// sender and the parked message. ForLog says it without them.
	Text, ForLog string
	// Stack is where a panic happened, or all that a crashed process printed.
	Stack string
	// Killed says that its process ended by SIGKILL, which may have come from outside.
	Killed bool
	// RetryAfter is the least wait that a provider has asked for.
	RetryAfter time.Duration
}

// Kind tells the failures that the runtime treats differently.
type Kind uint8

// The kinds of failure.
const (
	Failed      Kind = iota // it panicked, or returned an error
	BadMessage              // the body does not fit the message's type
	NewerState              // a later release of the program has written the state
	Overran                 // it did not return in time
	Crashed                 // it ended its process
	Held                    // it was not run, for want of a worker
	NotSent                 // a provider says that its service has not had the request
	NotYet                  // a handler says that its message has come too early
	BadRequest              // a call's request could not be read, so its provider was not entered
	Interrupted             // a provider's worker has ended, perhaps through another call's fault
)

func (f *Failure) Error() string { return f.Text }

// Failuref is a failure in the runtime's own words, which are fit for the log.
func Failuref(kind Kind, format string, args ...any) *Failure {
	text := fmt.Sprintf(format, args...)
	return &Failure{Kind: kind, Text: text, ForLog: text}
}

// Is reports whether err is a failure of that kind.
func Is(err error, kind Kind) bool {
	f, ok := errors.AsType[*Failure](err)
	return ok && f.Kind == kind
}

// ErrGoexit is the failure of code that ended its goroutine.
var ErrGoexit = Failuref(Failed, "it called runtime.Goexit")

// ErrWithdrawn is the failure of a provider's call after [app.MayEnter] has said no.
var ErrWithdrawn = Failuref(Held, "%v", app.ErrWithdrawn)

// Brief bounds a text that the application made.
func Brief(text string) string { return limits.Cut(text, limits.Reason) }

func panicked(value any) *Failure {
	f := &Failure{Text: "panic: " + Brief(describe(value)), ForLog: fmt.Sprintf("panic with a %T", value), Stack: stack()}
	if _, fromGo := value.(runtime.Error); fromGo {
		f.ForLog = "panic: " + Brief(WithoutValues(describe(value)))
	}
	return f
}

var number = regexp.MustCompile(`-?\b(0x[0-9a-f]+|[0-9]+)\b`)

// WithoutValues takes the indices and lengths out of one of Go's own panics, since a message may have supplied them.
func WithoutValues(text string) string { return number.ReplaceAllString(text, "N") }

// stack lists this goroutine's functions and lines. Go's own form has their arguments too, and so a message's fields.
func stack() string {
	var text strings.Builder
	callers := make([]uintptr, 64)
	for frames, more := runtime.CallersFrames(callers[:runtime.Callers(3, callers)]), true; more; {
		var f runtime.Frame
		f, more = frames.Next()
		fmt.Fprintf(&text, "%s\n\t%s:%d\n", f.Function, f.File, f.Line)
	}
	return text.String()
}

// describe prints a panic's value. Package fmt survives a method that panics, but not
// one that panics with a value whose method panics too.
func describe(value any) (text string) {
	defer func() {
		if recover() != nil {
			text = fmt.Sprintf("a %T that cannot be printed", value)
		}
	}()
	return fmt.Sprint(value)
}

// failureOf copies what the runtime needs out of an error. That calls its methods.
func failureOf(err error, role Role) *Failure {
	if v := reflect.ValueOf(err); v.Kind() == reflect.Pointer && v.IsNil() {
		return Failuref(Failed, "it returned a nil %T as its error, which to Go is not nil: return a plain nil", err)
	}
	if raised, ok := err.(*app.Raised); ok {
		return failureInWorker(raised)
	} else if errors.Is(err, app.ErrNoWorker) {
		return Failuref(Held, "%v", err)
	} else if errors.Is(err, app.ErrWithdrawn) {
		return ErrWithdrawn
	} else if errors.Is(err, app.ErrInterrupted) {
		return Failuref(Interrupted, "%v", err)
	}
	text := err.Error()
	f := &Failure{Text: Brief(text), ForLog: Brief(text)}
	// A provider words its errors for the log. All others that wrap a cause have it from
	// a decoder or from the application, so only its type is named.
	// So it is if a provider's request or reply does not fit: the mark is then followed by such an error.
	cause := errors.Unwrap(err)
	if both, ok := err.(interface{ Unwrap() []error }); ok && errors.Is(err, app.ErrMisfit) {
		parts := both.Unwrap()
		cause = cmp.Or(errors.Unwrap(parts[len(parts)-1]), parts[len(parts)-1])
	} else if role == Provider {
		cause = nil
	}
	if cause != nil {
		ours, _, _ := strings.Cut(text, cause.Error())
		f.ForLog = fmt.Sprintf("%sa %T", Brief(ours), cause)
	}
	if _, bad := err.(*app.BadMessage); bad {
		f.Kind = BadMessage
	} else if _, early := err.(*app.NotYet); early {
		f.Kind, f.ForLog = NotYet, "not yet"
	} else if errors.Is(err, app.ErrRequestMisfit) {
		f.Kind = BadRequest
	} else if errors.Is(err, app.ErrNewer) {
		f.Kind = NewerState
	} else if role == Provider && errors.Is(err, app.ErrNotSent) {
		f.Kind = NotSent
	}
	f.RetryAfter = app.RetryAfterOf(err)
	return f
}
