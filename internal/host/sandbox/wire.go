package sandbox

import (
	"bufio"
	"encoding/gob"
	"io"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// Parent and child are the same executable, so what they exchange is no format that
// must stay compatible, and gob will do. The child begins with an empty response, to say
// that it is ready. From then on each message bears the number of a call.

// request goes to the child. It begins a call, or answers that call's scan.
type request struct {
	Number uint64
	Begin  *begin
	Page   page
}

// begin is a [Call] without the parts that cannot travel: the child makes its own
// randomness, and asks for rows as it needs them.
type begin struct {
	Code     Code
	BodyOnly bool
	Index    uint64
	Follow   time.Duration // how long to wait for its goroutines
	Items    []app.Row
	Actor    ident.Actor
	Position ident.Position
	Now      time.Time
	Body     []byte
	Stored   bool
	State    app.State
	Result   app.Result
	Beat     app.Beat

	AfterLoss bool
}

// response comes from the child. It asks for rows, or else ends a call. What the call
// returned has no place here, so that nothing can ever be saved or shown that came from a child.
type response struct {
	Number  uint64
	Scan    *scan
	Failure *Failure
	Lacks   bool // the child's set-up has left out that code
	// DeepStack, in the answer to a call that does nothing, says that another has recursed very far.
	DeepStack bool
}

// scan asks for a page of the actor's rows, from one name up to another.
type scan struct {
	From, To string
	Rows     int           // the page ends once it has so many
	Bytes    int           // or once they take so much room
	Waited   time.Duration // by the call, for the answer to its last scan
	Renew    bool          // the call's time starts again, as [app.Input] has it
}

type page struct {
	Rows []app.Row
	Full bool   // there may be more after these
	Err  string // why the row after these could not be read
}

// transmit writes messages until done is closed or a write fails. Those that are
// waiting share one write.
func transmit[M any](w io.Writer, messages <-chan M, done <-chan struct{}) {
	buffer := bufio.NewWriter(w)
	encoder := gob.NewEncoder(buffer)
	for {
		var m M
		select {
		case m = <-messages:
		default:
			if buffer.Flush() != nil {
				return
			}
			select {
			case m = <-messages:
			case <-done:
				return
			}
		}
		if encoder.Encode(m) != nil {
			return
		}
	}
}
