package journal_test

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/limits"
	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/test/rig"
)

var longestName = strings.Repeat("n", limits.Name)

func longestKey(i int) string { return fmt.Sprintf("%0*d", limits.Key, i) }

func TestOversizedChangeIsTurnedAwayAndLeavesNoTrace(t *testing.T) {
	inWorld(t, 3, func(t *testing.T, w world) {
		s, _ := w.host(w.Nodes[0], week)
		a := w.activate(s, box)
		first := w.begin(a, fee("first"))

		huge := fee("huge")
		huge.Output.Rows = []*app.Row{{Name: "row", Value: []byte("1")}}
		huge.Record.Trace = strings.Repeat("t", limits.Change) // nothing else judges this field
		if _, err := a.Prepare(huge); !errors.Is(err, journal.ErrTooLarge) {
			t.Fatalf("a huge turn: %v", err)
		}
		if _, err := a.PrepareAside(journal.Park(&pb.Stuck{Record: huge.Record})); !errors.Is(err, journal.ErrTooLarge) {
			t.Fatalf("a huge aside: %v", err)
		}
		receipt, _ := a.Receipt("huge")
		if row, _ := a.Get("row"); row != nil || receipt != nil {
			t.Errorf("later turns see the row %q and the receipt %v", row, receipt)
		}
		w.Must(errors.Join(<-first, <-w.begin(a, fee("second"))))
		w.wantOnly("first", "second")
	})
}

// If it counted less, a turn could pass a program's tests and fail in its cluster.
func TestOutputSizeIsAtLeastWhatIsWritten(t *testing.T) {
	const exchange = "01234567-89ab-4def-8123-456789abcdef"
	timer := func(name string) app.Timer {
		return app.Timer{Name: name, DueMs: math.MaxInt64 - 1, Every: math.MaxInt64, Message: longestName, Body: []byte("{}")}
	}
	inWorld(t, 1, func(t *testing.T, w world) {
		s, _ := w.host(w.Nodes[0], week)
		a := w.activate(s, box)
		prepare := func(out app.Output) *journal.Draft {
			d, err := a.Prepare(&journal.Turn{Record: &pb.Record{Trace: strings.Repeat("0", 55)}, Output: out, Cause: make(app.Cause, 32)})
			w.Must(err)
			return d
		}
		for _, key := range []func(int) string{longestKey, func(i int) string { return fmt.Sprint(i) }} {
			var sends, timers, calls, cancels, items app.Output
			for i := range 1000 {
				sends.Sends = append(sends.Sends, app.Send{To: ident.Actor{Type: longestName, Key: key(i)}, Message: longestName, Body: []byte("{}"), Exchange: exchange})
				timers.Timers = append(timers.Timers, timer(key(i)))
				call := timer(app.SequelTimer(fmt.Sprintf("%.28s%08d", exchange, len(key(i))*1000+i)))
				call.Call = &app.Call{Service: longestName, Request: []byte("{}")}
				calls.Timers = append(calls.Timers, call)
				cancels.Timers = append(cancels.Timers, app.Timer{Name: key(i)})
				items.Rows = append(items.Rows, &app.Row{Name: app.ItemRow(longestName, key(i)), Value: []byte("1")})
			}
			for i, out := range []app.Output{sends, timers, timers /* which replace those */, calls, cancels, items} {
				bare, d := prepare(app.Output{}).Size(), prepare(out)
				if d.Size()-bare > out.Size() {
					t.Errorf("output %d counts as %d bytes, and takes %d", i, out.Size(), d.Size()-bare)
				}
				scoped, err := a.Prepare(&journal.Turn{
					Record: &pb.Record{Trace: strings.Repeat("0", 55)}, Output: out, Cause: make(app.Cause, 32), Scope: &pb.Scope{Id: make([]byte, 16)}, Root: journal.InheritedRoot(nil),
				})
				if w.Must(err); scoped.Size()-bare > out.Size()+out.SizeOfScopes() {
					t.Errorf("with scopes, output %d counts as %d bytes, and takes %d", i, out.Size()+out.SizeOfScopes(), scoped.Size()-bare)
				}
				w.Must(<-w.append(d, nil))
			}
		}
	})
}

func TestTrimsAreSpreadOverEntries(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w world) {
		s, _ := w.host(w.Nodes[0], week)
		far := ident.Actor{Type: longestName, Key: longestKey(0)}
		runs := make([]journal.Delivered, limits.Entry/(2*limits.Key))
		for i := range runs {
			runs[i] = journal.Delivered{Route: journal.Route{From: far, To: far}, First: uint64(i), Count: 1}
		}
		a := w.activate(s, box)
		w.Must(<-w.begin(a, fee("first")))
		s.Trim(append(runs, journal.Delivered{Route: charges, First: 1, Count: 1}))
		time.Sleep(time.Second)
		if left, _, err := s.Outbox(charges, 0, 1, 1); err != nil || len(left) > 0 {
			t.Errorf("the outbox has %v (%v)", left, err)
		}
	})
}

func TestLoadTakesNoRowThatAHostCouldNotWrite(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w world) {
		_, lead := w.Leader(rig.Shard)
		key := journal.Machine{}.Spans(lead.Descriptor())[0].Start
		rows := api.Rows(nil).Append(key, make([]byte, limits.Row))
		if err := journal.Load(t.Context(), lead, api.Cargo{Rows: rows}); !errors.Is(err, journal.ErrRows) {
			t.Errorf("got %v", err)
		}
	})
}
