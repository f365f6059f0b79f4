package actor

import (
	"fmt"
	"strings"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/limits"
)

// viewer shows a type's stored values as JSON.
type viewer interface {
	view(app.State) ([]byte, error)
	viewItem(collection string, data []byte) ([]byte, error)
}

func (k *kind[S]) view(stored app.State) ([]byte, error) { return k.state.view(stored) }

// makeRoom sees that a turn which is within [limits.Output] can be saved, with the schemas and the fields that this does not count.
func makeRoom(out *app.Output, in *app.Input, k viewer) error {
	stored := out.StoredSize() // which is no less than its Size, and cheaper
	if stored > limits.Output && out.Size() > limits.Output {
		out.State.Data = countedAsJSON(out.State.Data, func() ([]byte, error) { return k.view(out.State) })
		for _, r := range out.Rows {
			if name, _, item := strings.Cut(r.Name, app.ItemRow("", "")); item && r.Value != nil {
				r.Value = countedAsJSON(r.Value, func() ([]byte, error) { return k.viewItem(name, r.Value) })
			}
		}
		stored = out.StoredSize()
	}
	// Beside its output, a change has the turn's message twice, its result, and its reply again.
	size := stored + out.SizeOfScopes() + 2*len(in.Body) + len(in.Result.Data) + min(len(out.Reply), limits.Message)
	if size > limits.Stored && out.Size() <= limits.Output { // the host refuses any other
		return fmt.Errorf("the turn would write %d bytes, over the limit of %d, since each of its %d values is stored with the names of its fields, and raw JSON with its white space: "+
			"do part of the work, and send the actor a message to do the rest", size, limits.Stored, 1+len(out.Sends)+len(out.Timers)+len(out.Rows))
	}
	return nil
}
