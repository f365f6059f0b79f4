// Package check holds a record against the promises in Keelhaul's documents.
//
// The journals that are collected at the end of a run are taken as the claim of
// what happened. Each is replayed on a model of its actor (model.go), and then
// every answer that any client got must agree with the replay, and with every
// answer that came before it. test/audit/README.md says which check covers which promise.
//
// A check that cannot fail is worth nothing, so each has forgeries (forge.go).
package check

import (
	"fmt"
	"slices"
	"strings"

	"github.com/keelhaul/keelhaul/test/audit/record"
)

// The documents' limits.
const (
	resumeWithin = 15 * record.Second // also for timers and mail
	stopWithin   = 5 * record.Second
	parkAfter    = 15 * record.Second
)

type check struct {
	name string
	run  func(*judge) // nil if the check is made of cases alone
	// replays is set if it needs whole journals, which a short retention does not leave.
	replays bool
}

var checks = []check{
	{"once", once, true},
	{"answers", answers, true},
	{"fresh", fresh, true},
	{"history", history, true},
	{"order", order, true},
	{"fees", fees, true},
	{"timers", timers, true},
	{"settle", settle, true},
	{"mail", mail, true},
	{"asks", asks, true},
	{"beats", beats, true},
	{"collections", collections, true},
	{"parked", parked, true},
	{"fatal", fatal, true},
	{"limits", limits, true},
	{"flood", flood, true},
	{"memory", memory, false},
	{"watch", watch, true},
	{"list", list, false},
	{"libraries", libraries, true},
	{"retention", retention, false},
	{"minority", minority, false},
	{"resume", resume, false},
	{"whole", whole, false},
	{"truth", truth, false},
	{"placement", placement, false},
	{"deadline", deadline, false},
	{"upgrade", upgrade, true},
	{"restore", restore, true},
	{"recover", recovery, true},
	{"auth", auth, false},
	{"contract", contract, false},
	{"disks", nil, false},
	{"operate", nil, false},
	{"logs", nil, false},
	{"complete", complete, false},
}

// Result is what one check made of one record.
type Result struct {
	Check      string
	Judged     int // how many facts
	Violations []string
	Slowest    record.Time // of the waits that it timed
}

// Verdict is what all the checks made of a record.
type Verdict struct {
	Results []Result
	facts   *facts
}

// All runs every check.
func All(events []*record.Event) Verdict {
	v := Verdict{facts: study(events)}
	for _, c := range checks {
		v.Results = append(v.Results, c.apply(v.facts))
	}
	return v
}

func (c check) apply(f *facts) Result {
	j := &judge{facts: f, Result: Result{Check: c.name}}
	for _, e := range f.of[record.Case] {
		if e.Check == c.name {
			j.that(e.Got == e.Want, e.Message, e)
		}
	}
	if c.run != nil && c.suits(f) {
		c.run(j)
	}
	return j.Result
}

// suits reports whether a record holds what the check needs.
func (c check) suits(f *facts) bool { return !c.replays || f.setup.Retention == 0 }

// judge is one check at work.
type judge struct {
	*facts
	Result
}

// that judges one fact. If it does not hold, wrong says what is wrong.
func (j *judge) that(holds bool, wrong string, evidence ...any) {
	j.Judged++
	if holds {
		return
	}
	words := []string{wrong + ":"}
	for _, item := range evidence {
		if e, ok := item.(*record.Event); ok && e != nil {
			words = append(words, j.circumstances(e.Start, e.End))
		}
		words = append(words, fmt.Sprintf("%.600s", record.Text(item)))
	}
	j.Violations = append(j.Violations, strings.Join(words, " "))
}

// timely judges a wait. The clock starts again after each fault that may block
// work. For a client's wait, actor says whose it was.
func (j *judge) timely(start, end record.Time, actor string, evidence ...any) {
	from, longest := start, record.Time(0)
	for _, e := range j.of[record.Outage] {
		f := e.Fault
		blocked := f.Blocks && (actor == "" || f.Stranded == nil || slices.Contains(f.Stranded, actor))
		if blocked && f.Began < end && e.End > from {
			longest, from = max(longest, f.Began-from), e.End
		}
	}
	longest = max(longest, end-from)
	j.Slowest = max(j.Slowest, longest)
	wrong := ""
	if longest > resumeWithin {
		wrong = fmt.Sprintf("took %d ms %s", longest.Ms(), j.circumstances(start, end))
	}
	j.that(wrong == "", wrong, evidence...)
}

// circumstances names the latest fault, and the worst signs of starvation between two times.
func (f *facts) circumstances(start, end record.Time) string {
	var worst record.Delays
	for _, e := range f.of[record.Strain] {
		if e.End >= start && e.Start <= end {
			worst.WakeMs = max(worst.WakeMs, e.Delays.WakeMs)
			worst.SyncMs = max(worst.SyncMs, e.Delays.SyncMs)
			worst.RunQueueMs = max(worst.RunQueueMs, e.Delays.RunQueueMs)
		}
	}
	fault := "no fault"
	for _, e := range f.of[record.Outage] {
		if e.Fault.Began <= end {
			fault = e.Fault.Name
		}
	}
	return fmt.Sprintf("[%v, after %s; woke %d ms late, sync %d ms, run queue %d ms]", start, fault, worst.WakeMs, worst.SyncMs, worst.RunQueueMs)
}

// complete keeps a run that broke off, or did nothing, from passing.
func complete(j *judge) {
	j.that(len(j.of[record.Finish]) == 1, "the run did not finish")
	j.that(len(j.of[record.Journal])+len(j.of[record.Total]) > 0, "no journal was collected")
	j.that(slices.ContainsFunc(j.of[record.Send], (*record.Event).OK), "no send succeeded")
}
