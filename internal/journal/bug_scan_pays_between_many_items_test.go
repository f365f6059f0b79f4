//go:build openbugs

package journal_test

import "testing"

// Jobs that stay in a queue part its deleted ones into more runs than an activation remembers.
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
