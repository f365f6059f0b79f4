// Package checker judges a recorded history against Keelhaul's promises.
//
// It sees what a client sees and nothing else: every attempt to send or read,
// the faults, and at the end each actor's state and journal. The journals make
// the job cheap. A black-box checker must search for an order of events that
// explains the answers; here the system names its order, and the checks ask
// whether that one explains them. A journal that lies is caught too, since it
// must agree with every answer given earlier and with a model of Parcelwise.
//
// Each check lives in a file of its own and counts what it examined. One that
// found nothing to examine is Unchecked, which is not a pass.
package checker

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
)

// Name identifies a check.
type Name string

// The checks.
const (
	ExactlyOnce  Name = "exactly-once"
	Fees         Name = "fees"
	Committed    Name = "committed"
	Linearizable Name = "linearizable"
	OneHistory   Name = "one-history"
	Order        Name = "order"
	Timers       Name = "timers"
	Minority     Name = "minority"
	Resumption   Name = "resumption"
	Disks        Name = "disks"
	Calls        Name = "calls"
	Asks         Name = "asks"
	Watches      Name = "watches"
	Feed         Name = "feed"
	Erasure      Name = "erasure"
	Indexes      Name = "indexes"
	Parking      Name = "parking"

	// These are of the hostile workload.
	Statuses     Name = "statuses"
	Fates        Name = "fates"
	ReadBack     Name = "read-back"
	Blame        Name = "blame"
	Deaths       Name = "deaths"
	Neighbours   Name = "neighbours"
	HealthyDisks Name = "healthy-disks"
)

var checks = []struct {
	name        Name
	promise     int
	claim, unit string
	run         func(*index, *Verdict)
}{
	{ExactlyOnce, 1, "An acknowledged send is applied once, and any other at most once", "messages", checkExactlyOnce},
	{Fees, 1, "Every fee is charged to its account once, and soon", "fees", checkFees},
	{Committed, 2, "No answer shows a turn or a state that was not committed", "answers", checkCommitted},
	{Linearizable, 2, "A read reflects every turn committed before it", "reads", checkLinearizable},
	{OneHistory, 3, "Each actor has one unbroken history", "turns", checkOneHistory},
	{Order, 4, "A sender's messages are applied in the order sent", "pairs", checkOrder},
	{Timers, 4, "A timer fires once, not early and not 15 s late", "timers", checkTimers},
	{Minority, 5, "A node in a minority stops within 5 s", "requests", checkMinority},
	{Resumption, 5, "Actors resume within 15 s of a fault or its heal", "messages", checkResumption},
	{Disks, 6, "A node with an old or empty disk catches up before it answers", "answers", checkDisks},
	{Calls, 1, "A call keeps its key and has one result, so the customer pays once", "calls", checkCalls},
	{Asks, 1, "A question is applied once, and either its answer or its time-out resumes the asker", "questions", checkAsks},
	{Watches, 2, "A watcher gets each committed turn once, in order and soon", "turns", checkWatches},
	{Feed, 2, "A reader of the feed gets each committed turn of its part once, and each actor's in order", "records", checkFeed},
	{Indexes, 2, "A query finds each actor that keeps a value once, and none that lacks it", "queries", checkIndexes},
	{Parking, 1, "A parked message is applied or skipped once, in its place, and operators are told the truth", "messages", checkParking},
	{Erasure, 2, "No answer shows an erased turn's data, and no later turn loses its own", "answers", checkErasure},
	{Statuses, 7, "A hostile request gets the answer that the documents give", "answers", checkStatuses},
	{Fates, 7, "A hostile message has its turn once, or none if it fails", "messages", checkFates},
	{ReadBack, 7, "What was saved reads back, and nothing else does", "actors", checkReadBack},
	{Blame, 7, "A message that keeps failing is parked, and no other is", "messages", checkBlame},
	{Deaths, 7, "A fatal message kills three nodes at most", "messages", checkDeaths},
	{Neighbours, 7, "The actors beside a hostile message are served within 15 s", "messages", checkNeighbours},
	{HealthyDisks, 7, "No healthy disk is set aside", "faults of a node", checkHealthyDisks},
}

// Check runs every check. The history must end with a [Final] for each actor in it.
func Check(h *History) Verdicts {
	x := newIndex(h)
	verdicts := make(Verdicts, 0, len(checks)) // never moves, since the checks point into it
	var wg sync.WaitGroup
	for _, c := range checks {
		if !h.exercises(c.name) {
			continue
		}
		verdicts = append(verdicts, Verdict{Name: c.name, Promise: c.promise, Claim: c.claim, Unit: c.unit})
		v := &verdicts[len(verdicts)-1]
		wg.Go(func() { c.run(x, v) })
	}
	wg.Wait()
	return verdicts
}

// Result is how a check came out.
type Result string

// The results.
const (
	Held      Result = "held"
	Violated  Result = "VIOLATED"
	Unchecked Result = "unchecked"
)

// maxEvidence bounds the violations that a verdict spells out. One bug tends
// to cause thousands, and the first few say all there is to say.
const maxEvidence = 8

// Verdict is the outcome of one check.
type Verdict struct {
	Name       Name     `json:"name"`
	Promise    int      `json:"promise"`
	Claim      string   `json:"claim"`
	Checked    int      `json:"checked"`
	Unit       string   `json:"unit"` // what Checked counts
	Violations int      `json:"violations"`
	Evidence   []string `json:"evidence,omitempty"`
	// WorstMs is the longest delay seen, by the checks that limit one.
	WorstMs int64 `json:"worst_ms,omitempty"`
}

// Result sums the verdict up.
func (v Verdict) Result() Result {
	switch {
	case v.Violations > 0:
		return Violated
	case v.Checked == 0:
		return Unchecked
	}
	return Held
}

func (v Verdict) String() string {
	s := fmt.Sprintf("%-13s %-9s %d %s", v.Name, v.Result(), v.Checked, v.Unit)
	if v.WorstMs > 0 {
		s += fmt.Sprintf(", at worst %d ms", v.WorstMs)
	}
	if v.Violations > 0 {
		s += fmt.Sprintf(", %d violations\n    %s", v.Violations, strings.Join(v.Evidence, "\n    "))
	}
	return s
}

func (v *Verdict) violate(actor, format string, args ...any) {
	v.Violations++
	if len(v.Evidence) < maxEvidence {
		v.Evidence = append(v.Evidence, actor+": "+fmt.Sprintf(format, args...))
	}
}

// Verdicts holds one verdict for each check, always in the same order.
type Verdicts []Verdict

// Violations reports the checks that found a violation, with their evidence.
func (vs Verdicts) Violations() error {
	var errs []error
	for _, v := range vs {
		if v.Result() == Violated {
			errs = append(errs, errors.New(v.String()))
		}
	}
	return errors.Join(errs...)
}

// Err reports the violations, and every check that had nothing to check unless
// the caller names it as one that this history could not exercise.
func (vs Verdicts) Err(mayBeUnchecked ...Name) error {
	errs := []error{vs.Violations()}
	for _, v := range vs {
		if v.Result() == Unchecked && !slices.Contains(mayBeUnchecked, v.Name) {
			errs = append(errs, errors.New(v.String()))
		}
	}
	return errors.Join(errs...)
}

// Add returns the verdicts on two separate histories taken together. Either may be nil.
func (vs Verdicts) Add(more Verdicts) Verdicts {
	if vs == nil {
		return more
	}
	sum := slices.Clone(vs)
	for _, v := range more {
		i := slices.IndexFunc(sum, func(s Verdict) bool { return s.Name == v.Name })
		if i < 0 { // only the second had this check
			sum = append(sum, v)
			continue
		}
		s := &sum[i]
		s.Checked += v.Checked
		s.Violations += v.Violations
		s.WorstMs = max(s.WorstMs, v.WorstMs)
		s.Evidence = slices.Concat(s.Evidence, v.Evidence)
		s.Evidence = s.Evidence[:min(len(s.Evidence), maxEvidence)]
	}
	return sum
}

func (vs Verdicts) String() string {
	lines := make([]string, len(vs))
	for i, v := range vs {
		lines[i] = v.String()
	}
	return strings.Join(lines, "\n")
}
