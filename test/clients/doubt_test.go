package clients_test

import (
	"context"
	"fmt"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/test/must"
	"github.com/keelhaul/keelhaul/test/solo"
)

type logbook struct{ Open bool }

// entry does what its id says: see testdata/doubt.txt.
type entry struct{ ID string }

func (m entry) Apply(t *actor.Turn[logbook]) error {
	const slow = 1200 * time.Millisecond
	switch {
	case m.ID == "slow":
		time.Sleep(slow)
	case m.ID == "stalls":
		time.Sleep(slow)
		panic("as told")
	case m.ID == "fails":
		panic("as told")
	case m.ID == "open":
		t.State.Open = true
	case m.ID == "early" && !t.State.Open:
		time.Sleep(slow)
		return actor.NotYet("it is not open")
	}
	return nil
}

type doubtCase struct {
	name  string
	steps []string
}

func writtenCasesOfDoubt() (cases []doubtCase) {
	for line := range strings.Lines(string(must.Get(os.ReadFile("testdata/doubt.txt")))) {
		line = strings.TrimSpace(line)
		if name, begins := strings.CutPrefix(line, "case "); begins {
			cases = append(cases, doubtCase{name: name})
		} else if line != "" && line[0] != '#' {
			last := &cases[len(cases)-1]
			last.steps = append(last.steps, line)
		}
	}
	return cases
}

// shortCasesOfDoubt has each way into doubt, followed by any two sends on any network.
func shortCasesOfDoubt() (cases []doubtCase) {
	var sends [][]string
	for _, net := range []string{"passes", "holds", "loses", "401", "403"} {
		sends = append(sends, []string{"net " + net, "send held"}, []string{"net " + net, "send next"})
	}
	for _, opening := range [][]string{{"net loses", "doubt held"}, {"net holds", "begin held", "doubt held"}} {
		for _, first := range sends {
			for _, second := range sends {
				steps := slices.Concat(opening, first, second)
				cases = append(cases, doubtCase{strings.Join(steps, ", "), steps})
			}
		}
	}
	return cases
}

// mixedChains has any two troubles in one chain, as a connector or an import may. Each gets its own answer, and stops no other.
func mixedChains() (cases []doubtCase) {
	outcomes := map[string]string{
		"slow": "ok", "early": "not_yet", "bad": "invalid", "odd": "unknown_message", "fails": "handler_failed", "stalls": "handler_failed",
	}
	troubles := slices.Sorted(maps.Keys(outcomes))
	for _, first := range troubles {
		for _, second := range troubles {
			if first == second {
				continue
			}
			cases = append(cases, doubtCase{first + " and " + second + " in a chain", []string{
				"net holds", "begin a1..20 " + first + " b1..4 " + second + " c1..4", "net passes",
				"await " + first + " -> " + outcomes[first], "await b4 -> ok", "await " + second + " -> " + outcomes[second], "await c4 -> ok",
			}})
		}
	}
	return cases
}

func TestCasesOfDoubt(t *testing.T) {
	t.Parallel()
	for language, start := range doubters {
		t.Run(language, func(t *testing.T) {
			node, stop := solo.Start(actor.Define("logbook", actor.On[entry]("entry")))
			defer stop()
			reader := must.Get(client.New(client.Config{URLs: []string{node}}))
			defer reader.Close()
			sender, places := start(t), make(chan struct{}, 24)
			var all sync.WaitGroup
			for i, c := range slices.Concat(writtenCasesOfDoubt(), mixedChains(), shortCasesOfDoubt()) {
				places <- struct{}{}
				all.Go(func() {
					t.Run(c.name, func(t *testing.T) {
						p := &doubtPlay{t: t, doubter: sender, net: newFickleProxy(t, node), reader: reader, key: fmt.Sprint(i)}
						for _, step := range c.steps {
							p.do(step)
						}
						p.finish()
					})
					<-places
				})
			}
			all.Wait()
		})
	}
}

// doubtPlay is one case, on an actor and a client of its own.
type doubtPlay struct {
	t *testing.T
	doubter
	net    *fickleProxy
	reader *client.Client
	key    string

	calls []*doubtCall // in the order in which they began
}

type doubtCall struct {
	id      string
	outcome func() string // waits for it
}

const (
	givesUpSoon = 200 * time.Millisecond
	waitsItOut  = time.Minute
)

func (p *doubtPlay) do(step string) {
	action, want, _ := strings.Cut(step, " -> ")
	verb, rest, _ := strings.Cut(action, " ")
	got := ""
	switch verb {
	case "net":
		p.net.set(rest)
	case "begin":
		for _, id := range idsIn(rest) {
			p.begin(id, waitsItOut)
		}
		<-p.order(doubtOrder{URL: p.net.URL, Key: "nobody", ID: "nothing", Forget: true}) // once those have been made
		p.net.awaitHeld()
	case "await":
		got = p.calls[slices.IndexFunc(p.calls, func(c *doubtCall) bool { return c.id == rest })].outcome()
	case "send":
		patience := waitsItOut
		if p.net.isSilent() {
			patience = givesUpSoon
		}
		got = p.begin(rest, patience).outcome()
		// If it happened to leave with a retry of the one ahead, it was under way when that was rejected.
		// The line is blocked by now, so the same send gets no such excuse.
		if got == "unknown" && !slices.Contains([]string{"", "ok", got}, want) && p.net.sawChained(rest) {
			p.do("forget " + rest)
			p.calls = p.calls[:len(p.calls)-1]
			got = p.begin(rest, patience).outcome()
		}
	case "doubt": // on a busy machine a call may give up before it has left
		for patience := givesUpSoon; got != "unknown" && patience < waitsItOut; patience *= 2 {
			got, want = p.begin(rest, patience).outcome(), "unknown"
		}
	case "forget":
		<-p.order(doubtOrder{URL: p.net.URL, Key: p.key, ID: rest, Forget: true})
	case "history":
		got, want = fmt.Sprint(p.history()), fmt.Sprint(idsIn(rest))
	default:
		p.t.Fatalf("no such step: %s", step)
	}
	if want != "" && got != want {
		p.t.Fatalf("%s: got %s", step, got)
	}
}

// idsIn expands the ranges in a list.
func idsIn(list string) (ids []string) {
	for word := range strings.FieldsSeq(list) {
		name, last, isRange := strings.Cut(word, "1..")
		if !isRange {
			ids = append(ids, word)
			continue
		}
		for i := range must.Get(strconv.Atoi(last)) {
			ids = append(ids, fmt.Sprint(name, i+1))
		}
	}
	return ids
}

func (p *doubtPlay) begin(id string, patience time.Duration) *doubtCall {
	o := doubtOrder{URL: p.net.URL, Key: p.key, Message: "entry", ID: id, Body: map[string]string{"ID": id}, TimeoutMs: patience.Milliseconds()}
	switch id {
	case "bad":
		o.Body = map[string]string{"misspelt": id}
	case "odd":
		o.Message = id
	}
	outcome := p.order(o)
	c := &doubtCall{id, sync.OnceValue(func() string { return <-outcome })}
	p.calls = append(p.calls, c)
	return c
}

func (p *doubtPlay) history() (ids []string) {
	for turn, err := range p.reader.History(context.Background(), "logbook", p.key, 1) {
		must.Do(p.t, err)
		ids = append(ids, turn.ID)
	}
	return ids
}

// finish heals the network, and checks what holds in every case: the line opens, and the history has just the sound messages
// for which a call has heard "ok" or "unknown", in the order of the first such calls. Neither a repeat nor a late copy changes that.
func (p *doubtPlay) finish() {
	p.net.set("passes")
	var want, told []string
	for _, c := range p.calls {
		outcome := c.outcome()
		told = append(told, c.id+": "+outcome)
		sound := !slices.Contains([]string{"bad", "odd", "fails", "stalls"}, c.id)
		if (outcome == "ok" || outcome == "unknown") && sound && !slices.Contains(want, c.id) {
			want = append(want, c.id)
		}
	}
	p.do("send last -> ok")
	p.net.deliverCopies()
	for _, id := range want {
		p.do("send " + id + " -> ok")
	}
	if got, want := p.history(), append(want, "last"); !slices.Equal(got, want) {
		p.t.Errorf("the history is %v, want %v; the callers heard %q", got, want, told)
	}
}
