package journal_test

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/journal"
)

func TestSweepCountsTheBulkOfFailedCalls(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w world) {
		const calls, size = 4, 300 << 10
		s, _ := w.oldHost()
		a := w.activate(s, box)
		for i := range calls {
			name, turn := app.SequelTimer(fmt.Sprint(i)), changing()
			turn.Output.Timers = []app.Timer{{Name: name, Message: "filed", Call: &app.Call{Service: "registry", Request: bytes.Repeat([]byte("1"), size)}}}
			w.Must(<-w.begin(a, turn))
			call, err := a.Timer(name)
			w.Must(err)
			w.Must(<-w.append(a.PrepareAside(journal.Reschedule(name, call))))
		}
		job := journal.OldValuesJob(func(ident.Actor, string, journal.Value) (app.State, error) { return app.State{}, app.ErrMisfit })
		visited := 0
		w.awaitEnd(w.sweep(s, job, func(visits []*journal.Visit) {
			for _, v := range visits {
				if size <= v.Bytes && v.Bytes < 2*size {
					visited++
				}
			}
		}))
		if visited < calls {
			t.Errorf("%d of %d calls had a visit that reserves room for just one", visited, calls)
		}
	})
}
