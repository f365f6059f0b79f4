package main

import (
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/keelhaul/keelhaul/test/audit/check"
	"github.com/keelhaul/keelhaul/test/audit/record"
)

// report judges records as they come, one at a time, and prints what it finds.
type report struct {
	mu       sync.Mutex
	failed   []string
	totals   []check.Result
	untried  []check.Forgery // each is tried on the first record that has something for it to change
	caught   int
	accepted int // sends
}

func newReport() *report { return &report{untried: check.Forgeries()} }

// judge checks a record, even one whose run broke off with an error.
func (r *report) judge(name, file string, broke error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	events, err := record.Load(file)
	for _, err := range []error{broke, err} {
		if err != nil {
			r.fail(name, err.Error())
		}
	}
	faults, accepted := 0, 0
	for _, e := range events {
		if e.Kind == record.Outage {
			faults++
		} else if e.Kind == record.Send && e.OK() {
			accepted++
		}
	}
	r.accepted += accepted
	verdict := check.All(events)
	r.add(name, verdict.Results)
	if before := check.Before(events); before != nil {
		r.add(name, check.All(before).Results)
	}
	r.untried = slices.DeleteFunc(r.untried, func(f check.Forgery) bool {
		tried, caught := verdict.Try(f)
		if caught {
			r.caught++
		} else if tried {
			r.fail(name, fmt.Sprintf("%s did not notice a forgery: %s", f.Check, f.What))
		}
		return tried
	})
	word := "held"
	if slices.Contains(r.failed, name) {
		word = "FAILED"
	}
	fmt.Printf("%-16s %-6s %3d faults, %6d sends answered 200\n", name, word, faults, accepted)
}

func (r *report) add(name string, results []check.Result) {
	if r.totals == nil {
		r.totals = make([]check.Result, len(results))
	}
	for i, result := range results {
		t := &r.totals[i]
		t.Check, t.Judged, t.Slowest = result.Check, t.Judged+result.Judged, max(t.Slowest, result.Slowest)
		t.Violations = append(t.Violations, result.Violations...)
		if found := result.Violations; len(found) > 0 {
			r.fail(name, fmt.Sprintf("%s is violated %d times\n\t%s", result.Check, len(found), strings.Join(found[:min(3, len(found))], "\n\t")))
		}
	}
}

func (r *report) fail(name, why string) {
	fmt.Printf("%s: %s\n", name, why)
	if !slices.Contains(r.failed, name) {
		r.failed = append(r.failed, name)
	}
}

// conclude prints the totals. A run of every plan must have exercised every check and every forgery.
func (r *report) conclude(everyPlan bool) error {
	fmt.Printf("\n%-12s %9s %10s %13s\n", "check", "facts", "violations", "slowest, ms")
	for _, t := range r.totals {
		slowest := ""
		if t.Slowest > 0 {
			slowest = fmt.Sprint(t.Slowest.Ms())
		}
		fmt.Printf("%-12s %9d %10d %13s\n", t.Check, t.Judged, len(t.Violations), slowest)
	}
	fmt.Printf("\n%d sends answered 200. %d forgeries caught; %d had nothing to change.\n", r.accepted, r.caught, len(r.untried))
	if everyPlan {
		for _, f := range r.untried {
			r.fail("forgeries", "no record had anything for this one to change: "+f.What)
		}
	}
	if len(r.failed) > 0 {
		return fmt.Errorf("failed: %s", strings.Join(r.failed, ", "))
	}
	fmt.Println("The audit passed.")
	return nil
}
