package app

import (
	"errors"
	"fmt"

	"github.com/keelhaul/keelhaul/internal/base/limits"
)

// rowOverhead covers the numbers, the trace, the cause and the framing that go with a piece of
// mail, a timer or an item.
const rowOverhead = 256

// keepsPlaceBytes is for the mark of a timer that is set for the future. One that does not repeat has that to spare.
const keepsPlaceBytes = 3

// MaxTurnRows is more rows than fit in a turn.
const MaxTurnRows = limits.Output/rowOverhead + 1

// ErrLongReply fails a turn whose reply to another actor is over [limits.Body].
var ErrLongReply = errors.New("its reply is over the 1 MiB that one actor may send another")

// sizes counts a name as often as the journal may write it, and a value as measure says.
func (o *Output) sizes(measure func([]byte) int) (sends, timers, rows int) {
	for _, s := range o.Sends { // the receiver is named by the mail, and by its count of mail
		sends += rowOverhead + 2*(len(s.To.Type)+len(s.To.Key)) + measure(s.Body)
	}
	for _, t := range o.Timers { // a timer has two rows, and so has the one that it cancels or replaces
		timers += rowOverhead + 2*len(t.Name)
		if t.Message != "" {
			timers += 2*len(t.Name) + measure(t.Body)
		}
		if t.Every != 0 {
			timers += keepsPlaceBytes
		}
		if t.Call != nil {
			timers += 2*len(t.Call.Service) + measure(t.Call.Request)
			if t.Call.Name != "" || !t.Call.Deadline.IsZero() { // the name's row, or the deadline's
				timers += rowOverhead + len(t.Call.Name)
			}
		}
	}
	for _, r := range o.Rows {
		rows += rowOverhead + len(r.Name) + measure(r.Value)
	}
	return sends, timers, rows
}

// Size is what counts against [limits.Output]: at least the bytes that the journal
// writes for the output, apart from what [Output.StoredSize] and [Output.SizeOfScopes] add. It needs no journal, so a program's own tests meet the same limit.
func (o *Output) Size() int { return o.total(Counted) }

// StoredSize adds the schemas, and the fields that lie beside JSON.
func (o *Output) StoredSize() int { return o.total(func(value []byte) int { return len(value) }) }

// SizeOfScopes is at least what scopes add. They go in the room that [limits.Stored] leaves.
func (o *Output) SizeOfScopes() int { return 48 * (len(o.Sends) + len(o.Timers)) }

func (o *Output) total(measure func([]byte) int) int {
	sends, timers, rows := o.sizes(measure)
	return measure(o.State.Data) + measure(o.Reply) + sends + timers + rows
}

// TooLarge explains a Size over [limits.Output] by its largest part.
func (o *Output) TooLarge() error {
	const spread = "do part of the work, and send the actor a message to do the rest"
	sends, timers, rows := o.sizes(Counted)
	var part, advice string
	switch max(len(o.State.Data), len(o.Reply), sends, timers, rows) {
	case len(o.State.Data):
		part, advice = "the state", "move what grows into an actor.Collection"
	case len(o.Reply):
		part, advice = "the reply", "answer in pages"
	case sends:
		part, advice = fmt.Sprintf("%d messages", len(o.Sends)), spread
	case timers:
		part, advice = fmt.Sprintf("%d timers set or cancelled", len(o.Timers)), spread
	default:
		part, advice = fmt.Sprintf("%d changes to collections", len(o.Rows)), spread
	}
	return fmt.Errorf("the turn would write %d bytes, over the limit of %d, mostly for %s: %s", o.Size(), limits.Output, part, advice)
}
