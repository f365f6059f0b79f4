package host_test

import (
	"fmt"
	"testing"
)

func TestPackedActorsGoOnWhereTheyLeftOff(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		const actors = 1000
		w.budget, w.unpacked = 8<<20, 10
		w.moveTo(w.Nodes[1])
		toAll := func(line string, position int, duplicate bool) {
			var answers []<-chan answer
			for key := range actors {
				answers = append(answers, w.begin(fmt.Sprint(key), line, "", note{Line: line}))
			}
			for key, answered := range answers {
				if a := <-answered; a.err != nil || int(a.Position) != position || a.Duplicate != duplicate {
					t.Fatalf("%q to actor %d: %+v", line, key, a)
				}
			}
		}
		toAll("first", 1, false)
		toAll("second", 2, false)
		toAll("first", 1, true)
		toAll("third", 3, false)
		w.wantLines("0", "first", "second", "third")
		if kept := w.node.Metric("keelhaul_host_actors"); kept > 10 {
			t.Errorf("%v activations of %d are kept", kept, actors)
		}
	})
}
