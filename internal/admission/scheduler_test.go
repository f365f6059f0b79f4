package admission

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// TestScheduler plays the transcripts in testdata. Run it with -rewrite to renew their output.
//
//	submit CALLER [n=1] [nodes=1] [cost=1] [promised] [background] [unparsed] [within=DURATION] [due=DURATION]
//	round [busy=3ms] [debt=0] [times=1]
//
// A round prints the tasks that it starts and refuses, in order, or with times their sums.
func TestScheduler(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		p := player{scheduler: newScheduler(1), now: time.Unix(0, 0)}
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			if d.Cmd == "submit" {
				return p.submit(d)
			}
			return p.rounds(d)
		})
	})
}

type player struct {
	scheduler
	now time.Time
}

func argument[T any](d *datadriven.TestData, name string, otherwise T, parse func(string) (T, error)) T {
	if arg, ok := d.Arg(name); ok {
		otherwise, _ = parse(arg.Vals[0])
	}
	return otherwise
}

func (p *player) submit(d *datadriven.TestData) string {
	passed, refused, n := 0, 0, argument(d, "n", 1, strconv.Atoi)
	for i := range n {
		through := ident.Node(i % argument(d, "nodes", 1, strconv.Atoi))
		t := &Task{Flow: Flow{Node: through, Caller: api.Caller{Token: d.CmdArgs[0].Key}}, Cost: argument(d, "cost", 1, strconv.Atoi), Unparsed: d.HasArg("unparsed")}
		if d.HasArg("promised") {
			t.Class = Promised
		} else if d.HasArg("background") {
			t.Class = Background
		}
		if d.HasArg("within") {
			t.Deadline = p.now.Add(argument(d, "within", 0, time.ParseDuration))
		}
		t.Due = p.now.Add(argument(d, "due", 0, time.ParseDuration))
		if p.pass(t) {
			passed++
		} else if p.hopeless(t) {
			refused++
		} else {
			p.add(t, p.now)
		}
	}
	said := fmt.Sprintf("%d started at once, %d wait", passed, n-passed-refused)
	if refused > 0 {
		said += fmt.Sprintf(", %d refused", refused)
	}
	return said
}

func (p *player) rounds(d *datadriven.TestData) string {
	var started, refused tally
	started.sums, refused.sums = d.HasArg("times"), d.HasArg("times")
	for range argument(d, "times", 1, strconv.Atoi) {
		busy := argument(d, "busy", roundTarget, time.ParseDuration)
		p.now = p.now.Add(busy)
		for _, t := range p.endRound(round{now: p.now, busy: busy, elapsed: busy, debt: argument(d, "debt", 0, strconv.Atoi)}) {
			refused.add(t)
		}
		for _, t := range p.takeBackground(nil, p.now) {
			started.add(t)
		}
		for t := p.next(p.now); t != nil; t = p.next(p.now) {
			if t.expired(p.now) {
				refused.add(t)
			} else {
				started.add(t)
			}
		}
	}
	return fmt.Sprintf("quantum %.0f\n", p.quantum) + started.line("started") + refused.line("refused")
}

// tally is runs of tasks of the same name, or one sum for each name.
type tally struct {
	sums   bool
	names  []string
	counts []int
}

func (y *tally) add(t *Task) {
	name := t.Caller.Token
	if t.Unparsed {
		name += "(unparsed)"
	}
	for i, known := range y.names {
		if known == name && (y.sums || i == len(y.names)-1) {
			y.counts[i]++
			return
		}
	}
	y.names, y.counts = append(y.names, name), append(y.counts, 1)
}

func (y *tally) line(verb string) string {
	var runs []string
	for i, name := range y.names {
		runs = append(runs, fmt.Sprint(y.counts[i], " ", name))
	}
	if runs == nil {
		return ""
	}
	return verb + " " + strings.Join(runs, ", ") + "\n"
}
