package journal_test

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/limits"
)

// A handler is told its limit by what its output counts for, and knows nothing of the sequels of the calls that it cancels.
func TestCancellationWritesNoMoreThanItCountsFor(t *testing.T) {
	for _, size := range []int{10, 500, 1000, 50_000} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			inWorld(t, 1, func(t *testing.T, w world) {
				s, _ := w.host(w.Nodes[0], week)
				a, making, cancelling := w.activate(s, box), changing(), changing()
				call, body := app.Call{Service: "registry", Name: "filing"}, bytes.Repeat([]byte("b"), size)
				making.Output.Timers = []app.Timer{{Name: app.SequelTimer("id"), Message: "filed", Body: body, Call: &call}}
				w.Must(<-w.begin(a, making))

				cancel := app.Output{Timers: []app.Timer{{Name: app.SequelTimer("cancel"), Call: &app.Call{Service: call.Service, Name: call.Name, Cancel: true}}}}
				cancelling.Output.Timers = cancel.Timers
				draft, err := a.Prepare(cancelling)
				w.Must(err)
				if most := cancel.Size() * limits.Stored / limits.Output; draft.Size() > most {
					t.Errorf("it writes %d bytes, and a full turn has room for %d each", draft.Size(), most)
				}
				w.Must(<-w.append(draft, nil))
				stopped, err := s.Timer(box, app.SequelTimer(call.NamedKey(s.Lineage, box)))
				if w.Must(err); stopped.GetCall().GetStop() == nil || !bytes.Equal(stopped.Body, body) {
					t.Error("the call must be stopped, and keep its sequel")
				}
			})
		})
	}
}
