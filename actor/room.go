package actor

import (
	"fmt"
	"strings"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/limits"
	"github.com/keelhaul/keelhaul/internal/values/schema"
)

// makeRoom takes from a turn's values what only serves to check them, if the turn cannot be saved with it.
// What is within the limit as JSON must stay so, or an actor that an earlier release has saved would stop.
func makeRoom(out *app.Output, in *app.Input, binaryState bool) error {
	if out.Size() > limits.Output {
		out.Unmark(withoutMarks)
		if !binaryState {
			out.State.Data = withoutMarks(out.State.Data)
		}
	}
	// A change has room for three bodies beside its output. Stamps may have what this turn's leave of that, and its scopes.
	bodies := min(2*len(in.Body)+len(in.Result.Data)+len(out.Reply), 3*limits.Body)
	size := func() int { return out.SizeWithStamps() + out.SizeOfScopes() + bodies }
	const room = limits.Output + 3*limits.Body
	if !in.Stamp || size() <= room || out.Size() > limits.Output { // the host refuses the last
		return nil
	}
	if out.Unmark(schema.Deflater()); size() > room {
		dropShapes(out)
	}
	if size() > limits.Change {
		return fmt.Errorf("the turn would write %d bytes, over the limit of %d, to keep the white space and escapes of its json.RawMessages: "+
			"compact them, or do part of the work, and send the actor a message to do the rest", size(), limits.Change)
	}
	return nil
}

func dropShapes(out *app.Output) {
	for i := range out.Sends {
		out.Sends[i].Body = schema.WithoutShape(out.Sends[i].Body)
	}
	for i, t := range out.Timers {
		if out.Timers[i].Body = schema.WithoutShape(t.Body); t.Call != nil {
			t.Call.Request = schema.WithoutShape(t.Call.Request)
		}
	}
	for _, r := range out.Rows {
		if strings.Contains(r.Name, app.ItemRow("", "")) { // not a length
			r.Value = schema.WithoutShape(r.Value)
		} else {
			r.Value = app.Unstamped(r.Value) // a census may count too few, but never an item that does not say its shape
		}
	}
}

func withoutMarks(data []byte) []byte {
	value, stamp := app.CutStamp(data)
	return app.Stamped(app.Unmarked(value), stamp...)
}
