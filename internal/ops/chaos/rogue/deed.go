package rogue

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"strings"
	"time"
)

// Deed is the body of every message: what its handler is to do. Large things are
// given by their size, so that a small message can ask for one.
type Deed struct {
	Name string `json:"name"`
	Copy int    `json:"copy,omitempty"` // its number in a fan-out

	// Text goes into replies and items. Extra is only carried.
	Text  string          `json:"text,omitempty"`
	Extra json.RawMessage `json:"extra,omitempty"`

	// Bytes go into the state, repeated to the length Grow, and into refusals and panics.
	Bytes []byte `json:"bytes,omitempty"`
	Grow  int    `json:"grow,omitempty"`
	Depth int    `json:"depth,omitempty"` // of a tree in the state
	// Garble puts Bytes, and one more that is never UTF-8, in a string of the state.
	Garble bool `json:"garble,omitempty"`

	Items     int    `json:"items,omitempty"` // to put in the collection
	ItemKey   string `json:"item_key,omitempty"`
	ItemBytes int    `json:"item_bytes,omitempty"`
	Scan      int    `json:"scan,omitempty"`

	Then []Step `json:"then,omitempty"`

	TakeMs int64 `json:"take_ms,omitempty"` // that it needs, within its time-out

	Reply   int `json:"reply,omitempty"`   // its length
	Refusal int `json:"refusal,omitempty"` // likewise

	// Fail is how it fails, until the date UntilMs or, without one, for good.
	Fail    Failure `json:"fail,omitempty"`
	UntilMs int64   `json:"until_ms,omitempty"`
}

// Route is a way for one turn to cause another.
type Route string

// The routes.
const (
	ByMail  Route = "mail"
	ByTimer Route = "timer"
	ByAsk   Route = "ask"
	ByCall  Route = "call"
)

// Step passes a deed on.
type Step struct {
	Via    Route  `json:"via"`
	To     string `json:"to,omitempty"` // a key, or the timer's name
	Deed   Deed   `json:"deed"`
	Pad    int    `json:"pad,omitempty"` // bytes to add to its Text
	Copies int    `json:"copies,omitempty"`
	Sequel *Deed  `json:"sequel,omitempty"` // of an ask or a call
}

// Message is the deed as the step sends it.
func (s Step) Message() Deed {
	s.Deed.Text += strings.Repeat("p", s.Pad)
	return s.Deed
}

// Blob is what the deed leaves in the state.
func (d Deed) Blob() []byte { return repeat(d.Bytes, d.Grow) }

// Item is one that the deed puts in the collection. The keys rise with i.
func (d Deed) Item(i int) (key, value string) {
	return fmt.Sprintf("%05d%s", i, d.ItemKey), d.Text + strings.Repeat("v", d.ItemBytes)
}

// Answer is the deed's reply: Text and Reply more bytes, or nothing if Reply is zero.
func (d Deed) Answer() string {
	if d.Reply == 0 {
		return ""
	}
	return d.Text + strings.Repeat("r", d.Reply)
}

// Reason is the text of its refusal or its panic. It need not be UTF-8.
func (d Deed) Reason() string {
	unit := d.Name + string(d.Bytes)
	return strings.Repeat(unit, d.Refusal/len(unit)+1)[:d.Refusal]
}

func repeat(unit []byte, length int) []byte {
	if len(unit) == 0 {
		unit = []byte{0}
	}
	return bytes.Repeat(unit, length/len(unit)+1)[:length]
}

// Failure is a way for a handler or a provider to fail.
type Failure string

// The failures.
const (
	Panic      Failure = "panic"
	PanicAgain Failure = "panic-again" // with a value that panics when it is printed
	NilError   Failure = "nil-error"   // returns a nil pointer as its error
	Goexit     Failure = "goexit"
	Hang       Failure = "hang"
	Bug        Failure = "bug" // panics in the first release only

	// Go cannot recover from these.
	Overflow Failure = "stack-overflow"
	Exit     Failure = "exit"
)

// HangFor is longer than a handler or an attempt at a call may take.
const HangFor = 3 * time.Second

func (d Deed) failing(now time.Time) bool { return d.UntilMs == 0 || now.UnixMilli() < d.UntilMs }

func (d Deed) misbehave(now time.Time) error {
	time.Sleep(time.Duration(d.TakeMs) * time.Millisecond)
	if !d.failing(now) {
		return nil
	}
	switch d.Fail {
	case Panic, Bug:
		panic("rogue: " + string(d.Bytes) + d.Reason())
	case PanicAgain:
		panic(unprintable{})
	case NilError:
		return (*carelessError)(nil)
	case Goexit:
		runtime.Goexit()
	case Hang:
		time.Sleep(HangFor)
		panic("rogue: hung") // a process that was paused might otherwise finish before its alarm
	case Overflow, Exit:
		Die(d)
	}
	return nil
}

type carelessError struct{ text string }

func (e *carelessError) Error() string { return e.text }

// unprintable defeats package fmt, which survives one panic but not a second while it reports the first.
type unprintable struct{}

func (unprintable) Error() string { panic(unprintable{}) }

// LastWords begins the line that a real process writes before a deed ends it.
const LastWords = "rogue: dying of "

func dieForReal(d Deed) {
	fmt.Fprintln(os.Stderr, LastWords+d.Name)
	if d.Fail == Overflow {
		debug.SetMaxStack(16 << 20) // the usual 1 GB would only take longer
		os.Exit(descend(0))
	}
	os.Exit(3)
}

func descend(depth int) int {
	if depth < 0 {
		return 0
	}
	return 1 + descend(depth+1)
}
