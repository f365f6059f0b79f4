package host_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
)

// Small actors pass large slow ones on trial, and then write more than they were given room for.
// Those runs are dropped and made again. Each timer must still take one turn, and send its mail once.
func TestARunThatOutgrowsItsTrialTakesOneTurn(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		const small = 4
		w.workspace = 8 << 20
		w.moveTo(w.Nodes[1])
		due := time.Now().Add(10 * time.Second)
		for i := range small {
			large := &note{Line: "x", Repeat: 600 << 10, Tell: actor.Key[diary](fmt.Sprint("told", i)), Then: &note{Line: "mail"}}
			w.Must(w.send(fmt.Sprint(i), note{Line: "set", In: time.Until(due), Then: large}).err)
		}
		for i := range 4 {
			slow := &note{Hang: 1500 * time.Millisecond, Refuse: true}
			w.Must(w.send(fmt.Sprint("slow", i), note{Line: "x", Repeat: 900 << 10, In: time.Until(due) - 2*time.Second, Then: slow}).err)
		}
		time.Sleep(time.Until(due) + 30*time.Second)
		if left := w.node.Metric("keelhaul_host_working_bytes"); left != 0 {
			t.Errorf("%v bytes were not given back", left)
		}
		for i := range small {
			if own, told := len(w.history(fmt.Sprint(i))), len(w.history(fmt.Sprint("told", i))); own != 2 || told != 1 {
				t.Errorf("actor %d has had %d turns, and its mail %d; want 2 and 1", i, own, told)
			}
		}
	})
}
