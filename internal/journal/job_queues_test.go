package journal_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/journal"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// spansReader notes what its iterators may read.
type spansReader struct {
	disk.Reader
	spans []disk.Span
}

func (r *spansReader) NewIter(s disk.Span) (*disk.Iterator, error) {
	r.spans = append(r.spans, s)
	return r.Reader.NewIter(s)
}

// covers reports whether one of them had a job within its span.
func (r *spansReader) covers(job string) bool {
	name := func(key []byte) string { return string(key[strings.Index(string(key), "jobs"):]) }
	return slices.ContainsFunc(r.spans, func(s disk.Span) bool { return name(s.Start) <= job && job < name(s.End) })
}

func job(n int) string { return fmt.Sprintf("jobs/%05d", n) }

// setJobs puts a range of jobs, or with no value deletes them.
func (w world) setJobs(a *journal.Actor, from, to int, value []byte) {
	var rows []*app.Row
	for n := from; n < to; n++ {
		rows = append(rows, &app.Row{Name: job(n), Value: value})
	}
	w.Must(<-w.begin(a, changing(rows...)))
}

func TestBugUrgentJobMakesAQueueOverrun(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w world) {
		s, _ := w.host(w.Nodes[0], week)
		db := &spansReader{Reader: s.DB}
		s.DB = db
		a := w.activate(s, box)
		w.setJobs(a, 1, 1100, []byte("1"))
		w.setJobs(a, 1, 1000, nil)
		w.scan(a, "jobs/", "jobs0", 1)
		w.setJobs(a, 0, 1, []byte("1"))
		w.scan(a, "jobs/", "jobs0", 3)
		for taken := 1; taken <= 100; taken++ { // as a turn does, whose own deletions are not yet here
			db.spans = nil
			if got := w.scan(a, "jobs/", "jobs0", taken); len(got) != taken || db.covers(job(500)) {
				t.Fatalf("a scan for %d jobs has found %d, or stepped over the deleted ones again", taken, len(got))
			}
		}
	})
}

func TestScansMissNothingBetweenLongRunsOfDeletedItems(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w world) {
		const jobs = 5000
		s, _ := w.host(w.Nodes[0], week)
		a, model, random := w.activate(s, box), map[string]bool{}, rand.New(rand.NewPCG(1, 2))
		w.setJobs(a, 0, jobs, []byte("1"))
		w.setJobs(a, 0, jobs, nil)
		for range 1000 {
			row := &app.Row{Name: job(random.IntN(jobs/50)*50 + random.IntN(2))}
			if delete(model, row.Name); random.IntN(10) == 0 {
				row.Value, model[row.Name] = []byte("1"), true
			}
			if saved := w.begin(a, changing(row)); random.IntN(4) == 0 {
				w.Must(<-saved)
			}
			from, to, limit := job(random.IntN(jobs/2)), job(random.IntN(jobs)), 1+random.IntN(10)
			want := slices.DeleteFunc(slices.Sorted(maps.Keys(model)), func(n string) bool { return n < from || n >= to })
			if got := w.scan(a, from, to, limit); !slices.Equal(got, want[:min(limit, len(want))]) {
				t.Fatalf("from %s to %s, a scan has found %q of %q", from, to, got, want)
			}
		}
	})
}
