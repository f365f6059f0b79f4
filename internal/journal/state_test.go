package journal_test

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// Turns come alone and many to an entry, with a state that is changed a little, kept, or replaced.
func TestALargeStateTravelsAsItsChanges(t *testing.T) {
	inWorld(t, 3, func(t *testing.T, w world) {
		state := func(turn, lines int) (b []byte) {
			b = fmt.Appendf(b, "turn %d", turn)
			for i := range 1000 + turn {
				b = fmt.Appendf(b, ", line %d of set %d", i, lines)
			}
			return b
		}
		var want []byte
		take := func(a *journal.Actor, data []byte) <-chan error {
			want = data
			return w.begin(a, &journal.Turn{
				Record: &pb.Record{Id: fmt.Sprint(a.Position())}, Output: app.Output{State: app.State{Version: 1, Data: data}},
			})
		}
		for lines, n := range w.Nodes {
			s, log := w.host(n, week)
			a := w.activate(s, box)
			if !bytes.Equal(a.State().Data, want) {
				t.Fatalf("%s has the state %.40q, not %.40q", n.IP, a.State().Data, want)
			}
			w.Must(<-take(a, state(0, lines)))

			log.holding = true
			saved := take(a, state(1, lines))
			if size := len(log.held[0].command); size > 500 {
				t.Errorf("a small change to %d bytes made an entry of %d", len(want), size)
			}
			log.holding = false
			log.held[0].arrive(log.Lead)
			w.Must(<-saved)

			for turn := range 100 {
				saved = take(a, state(2+turn/2, lines))
			}
			w.Must(<-saved)
			if _, got, err := s.Read(t.Context(), box); err != nil || !bytes.Equal(got.Data, want) {
				t.Fatalf("%s reads the state %.40q, not %.40q: %v", n.IP, got.Data, want, err)
			}
		}
	})
}
