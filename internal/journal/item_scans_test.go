package journal_test

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// Jobs that stay in a queue part its deleted ones into many runs.
func TestBugScanPaysBetweenManyItems(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w world) {
		const stay, apart = 40, 300
		s, _ := w.host(w.Nodes[0], week)
		db := &spansReader{Reader: s.DB}
		s.DB = db
		a := w.activate(s, box)
		for i := range stay {
			w.setJobs(a, i*apart, (i+1)*apart, []byte("1"))
			w.setJobs(a, i*apart+1, (i+1)*apart, nil)
		}
		for range 3 {
			db.spans = nil
			w.scan(a, "jobs/", "jobs0", stay)
		}
		for i := range stay - 1 {
			if db.covers(job(i*apart + 1)) {
				t.Fatal("the third scan still steps over deleted items")
			}
		}
	})
}

func TestScansMissNothingAmongManyGaps(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w world) {
		const runs, apart = 50, 300
		s, _ := w.host(w.Nodes[0], week)
		a, model, random := w.activate(s, box), map[string]bool{}, rand.New(rand.NewPCG(1, 2))
		for i := range runs {
			w.setJobs(a, i*apart, (i+1)*apart, []byte("1"))
			w.setJobs(a, i*apart+1, (i+1)*apart, nil)
			model[job(i*apart)] = true
		}
		name := func() string { // at or beside the edge of a gap
			return job(max(random.IntN(runs)*apart+random.IntN(3)-1, 0)) + []string{"", "\x00"}[random.IntN(2)]
		}
		for range 500 {
			row := &app.Row{Name: name()}
			if delete(model, row.Name); random.IntN(2) == 0 {
				row.Value, model[row.Name] = []byte("1"), true
			}
			if saved := w.begin(a, changing(row)); random.IntN(4) == 0 {
				w.Must(<-saved)
			}
			from, to, limit := name(), name(), 1+random.IntN(100)
			want := slices.DeleteFunc(slices.Sorted(maps.Keys(model)), func(n string) bool { return n < from || n >= to })
			if got := w.scan(a, from, to, limit); !slices.Equal(got, want[:min(limit, len(want))]) {
				t.Fatalf("from %q to %q, a scan has found %q of %q", from, to, got, want)
			}
		}
	})
}

// spanReader notes where its last iterator began.
type spanReader struct {
	disk.Reader
	start []byte
}

func (r *spanReader) NewIter(s disk.Span) (*disk.Iterator, error) {
	r.start = s.Start
	return r.Reader.NewIter(s)
}

func changing(rows ...*app.Row) *journal.Turn {
	return &journal.Turn{Record: &pb.Record{Message: "change"}, Output: app.Output{State: app.State{Version: 1, Data: []byte("{}")}, Rows: rows}}
}

func (w world) scan(a *journal.Actor, from, to string, limit int) (names []string) {
	w.Must(a.Scan(from, to, func(r app.Row) bool {
		names = append(names, r.Name)
		return len(names) < limit
	}))
	return names
}

func TestBugScanPaysForDeletedItems(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w world) {
		s, _ := w.host(w.Nodes[0], week)
		db := &spanReader{Reader: s.DB}
		s.DB = db
		a := w.activate(s, box)
		for i := range 10 {
			w.Must(<-w.begin(a, changing(&app.Row{Name: fmt.Sprint("jobs/", i), Value: []byte("1")})))
		}
		for range 9 {
			w.Must(<-w.begin(a, changing(&app.Row{Name: w.scan(a, "jobs/", "jobs0", 1)[0]})))
		}
		for range 2 {
			w.scan(a, "jobs/", "jobs0", 1)
		}
		if !bytes.HasSuffix(db.start, []byte("jobs/9")) {
			t.Errorf("a scan begins at %q, before the deleted items", db.start)
		}
	})
}

func TestScansMissNothingThatIsPutWhereItemsWereDeleted(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w world) {
		s, _ := w.host(w.Nodes[0], week)
		a, model, random := w.activate(s, box), map[string]bool{}, rand.New(rand.NewPCG(1, 2))
		name := func() string { return fmt.Sprintf("c/%02d", random.IntN(60)) }
		for range 3000 {
			row := &app.Row{Name: name()}
			if delete(model, row.Name); random.IntN(5) == 0 {
				row.Value, model[row.Name] = []byte("1"), true
			}
			if saved := w.begin(a, changing(row)); random.IntN(4) == 0 {
				w.Must(<-saved)
			}
			from, to, limit := name(), name(), 1+random.IntN(3)
			want := slices.DeleteFunc(slices.Sorted(maps.Keys(model)), func(n string) bool { return n < from || n >= to })
			if got := w.scan(a, from, to, limit); !slices.Equal(got, want[:min(limit, len(want))]) {
				t.Fatalf("from %s to %s, a scan has found %q of %q", from, to, got, want)
			}
		}
	})
}
