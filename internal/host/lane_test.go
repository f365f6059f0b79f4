package host_test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/host"
)

// keyed is a note for an actor. Its line is its id.
type keyed struct {
	key string
	note
}

// timedAnswer has how long after its batch began it came.
type timedAnswer struct {
	answer
	took time.Duration
}

// beginBatch returns what waits for the answers.
func (w *world) beginBatch(notes ...keyed) func() []timedAnswer {
	answers, began, done := make([]timedAnswer, len(notes)), time.Now(), make(chan struct{})
	b := &host.Batch{Deadline: began.Add(time.Minute), Done: func() { close(done) }}
	b.Answer = func(i int, ack api.Ack, err error) { answers[i] = timedAnswer{answer{ack, err}, time.Since(began)} }
	for _, n := range notes {
		body, err := json.Marshal(n.note)
		w.Must(err)
		w.requests++
		b.Sends = append(b.Sends, &api.Send{Type: "diary", Key: n.key, Message: "note", ID: n.Line, Body: body, Request: w.requests})
	}
	w.host.Load().SendBatch(b)
	return func() []timedAnswer {
		<-done
		return answers
	}
}

func TestNoActorWaitsForAnotherOfItsBatch(t *testing.T) {
	for name, trouble := range map[string]note{
		"slow": {Line: "x", Hang: time.Second}, "overrunning": {Line: "x", Hang: 5 * time.Second}, "exiting": {Line: "x", Exit: true},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(t *testing.T, w *world) {
				other := func(key string) keyed { return keyed{key, note{Line: "quick"}} }
				answers := w.beginBatch(other("before"), other("same"), keyed{"same", trouble}, other("behind"), keyed{"same", note{Line: "last"}})()
				for _, i := range []int{0, 1, 3} {
					if a := answers[i]; a.err != nil || a.took > 50*time.Millisecond {
						t.Errorf("send %d gets %v after %v", i, a.err, a.took)
					}
				}
				if w.Must(answers[4].err); name == "slow" {
					w.wantLines("same", "quick", "x", "last")
				} else {
					w.wantCode(answers[2].answer, api.CodeHandlerFailed)
					w.wantLines("same", "quick", "last")
				}
				time.Sleep(time.Minute)
			})
		})
	}
}

// To its lane, a pause of the process is one turn that takes long and ends as the alarm goes off.
func TestABatchThatMakesProgressIsNotSplit(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.Must(w.send("first", note{Line: "x"}).err)
		var notes []keyed
		for i := range 64 {
			notes = append(notes, keyed{fmt.Sprint(i), note{Line: "x", Hang: 100 * time.Microsecond}})
		}
		notes[0].Hang = 2100 * time.Microsecond
		answers := w.beginBatch(notes...)()
		for _, a := range answers {
			w.Must(a.err)
		}
		if split := w.node.Metric("keelhaul_host_batches_split_total"); split > 0 {
			t.Errorf("it was split %v times", split)
		}
		if first, last := answers[0].took, answers[63].took; first >= last {
			t.Errorf("the first turn was answered after %v, and the last after %v", first, last)
		}
	})
}

func TestALineForReadsSplitsNoBatchAndHoldsUpNoWarmActor(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.Must(w.send("warm", note{Line: "first"}).err)
		var notes []keyed
		for i := range 63 {
			notes = append(notes, keyed{fmt.Sprint(i), note{Line: "x"}})
		}
		h := w.host.Load()
		release := h.HoldReads()
		answers := w.beginBatch(append(notes, keyed{"warm", note{Line: "second"}})...)
		time.Sleep(200 * time.Millisecond)
		if delay := h.CommitDelay(0, api.Caller{}); delay < 200*time.Millisecond {
			t.Errorf("senders are told of a wait of %v", delay)
		}
		time.Sleep(time.Second)
		if delay := h.CommitDelay(0, api.Caller{}); delay > admission.MaxWait {
			t.Errorf("senders are refused, for a wait of %v", delay)
		}
		if split := w.node.Metric("keelhaul_host_batches_split_total"); split != 1 {
			t.Errorf("it was split %v times", split)
		}
		release()
		for i, a := range answers() {
			if w.Must(a.err); i == 63 && a.took > 50*time.Millisecond {
				t.Errorf("the warm actor waited for %v", a.took)
			}
		}
	})
}

func TestThousandsOfSlowActorsHoldUpNoLaterBatch(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.Must(w.send("first", note{Line: "x", Hang: time.Second}).err) // or the rest would wait for a forecast
		var crowd []keyed
		for i := range 3000 {
			crowd = append(crowd, keyed{fmt.Sprint(i), note{Line: "x", Hang: time.Second}})
		}
		slow := w.beginBatch(crowd...)
		if a := w.beginBatch(keyed{"quick", note{Line: "x"}})()[0]; a.err != nil || a.took > 50*time.Millisecond {
			t.Errorf("a quick actor gets %v after %v", a.err, a.took)
		}
		for _, a := range slow() {
			if a.err != nil || a.took > 1200*time.Millisecond {
				t.Fatalf("a slow one gets %v after %v", a.err, a.took)
			}
		}
	})
}

// Lanes are handed on at all points of their batches, while more batches come for the same actors.
func TestTurnsKeepTheirOrderAcrossLanes(t *testing.T) {
	t.Run("behind one slow turn", func(t *testing.T) {
		inWorld(t, func(t *testing.T, w *world) {
			// An actor's next turn comes while the lane of its last is still held up.
			held := w.beginBatch(keyed{"quick", note{Line: "first"}}, keyed{"slow", note{Line: "x", Hang: 200 * time.Millisecond}})
			time.Sleep(100 * time.Millisecond)
			for _, a := range append(w.beginBatch(keyed{"quick", note{Line: "second"}})(), held()...) {
				w.Must(a.err)
			}
			w.wantLines("quick", "first", "second")
		})
	})
	t.Run("between two looks", func(t *testing.T) {
		inWorld(t, func(t *testing.T, w *world) {
			held := w.beginBatch(keyed{"early", note{Line: "x", Hang: 2200 * time.Microsecond}},
				keyed{"quick", note{Line: "first"}}, keyed{"slow", note{Line: "x", Hang: 200 * time.Millisecond}})
			time.Sleep(100 * time.Millisecond)
			for _, a := range append(w.beginBatch(keyed{"quick", note{Line: "second"}})(), held()...) {
				w.Must(a.err)
			}
			w.wantLines("quick", "first", "second")
		})
	})
	t.Run("at random", handOnAtRandom)
}

func handOnAtRandom(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		var (
			random    = rand.New(rand.NewPCG(1, 2))
			lines     = map[string][]string{}
			batches   []func() []timedAnswer
			positions []ident.Position
		)
		for range 40 {
			var notes []keyed
			for range 1 + random.IntN(150) {
				n := keyed{fmt.Sprint(random.IntN(1 + random.IntN(30))), note{Line: fmt.Sprint(len(positions))}}
				if random.IntN(40) == 0 {
					n.Hang = time.Duration(random.IntN(5)) * time.Millisecond
				}
				notes, lines[n.key] = append(notes, n), append(lines[n.key], n.Line)
				positions = append(positions, ident.Position(len(lines[n.key])))
			}
			batches = append(batches, w.beginBatch(notes...))
			time.Sleep(time.Duration(random.IntN(3)) * time.Millisecond)
		}
		for _, answers := range batches {
			for _, a := range answers() {
				if a.err != nil || a.Position != positions[0] {
					t.Fatalf("got %+v, want position %d", a, positions[0])
				}
				positions = positions[1:]
			}
		}
		for key, want := range lines {
			w.wantLines(key, want...)
		}
		time.Sleep(time.Second)
		if split, left := w.node.Metric("keelhaul_host_batches_split_total"), w.node.Metric("keelhaul_host_queued_bytes"); split == 0 || left != 0 {
			t.Errorf("%v batches were split, and %v bytes not given back", split, left)
		}
	})
}

func TestASendSharesTheRefusalOfItsPredecessorInABatch(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.memory = 1 << 20
		w.moveTo(w.Nodes[1])
		large := `{"Padding":"` + strings.Repeat("x", 900<<10) + `"}`
		answers, done := make([]answer, 4), make(chan struct{})
		b := &host.Batch{Deadline: time.Now().Add(time.Minute), Done: func() { close(done) }}
		b.Answer = func(i int, ack api.Ack, err error) { answers[i] = answer{ack, err} }
		for _, s := range []struct{ id, after, body string }{{"1", "", "{}"}, {"2", "1", large}, {"3", "2", "{}"}, {"4", "1", "{}"}} {
			b.Sends = append(b.Sends, &api.Send{Type: "diary", Key: "a", Message: "note", ID: s.id, After: s.after, Body: []byte(s.body)})
		}
		w.host.Load().SendBatch(b)
		<-done
		w.wantCode(answers[1], api.CodeOverloaded)
		w.wantCode(answers[2], api.CodeOverloaded)
		w.Must(answers[3].err)
	})
}

// A timer's turn reads the clock for itself, where the others of a batch share one reading.
func TestAnActorsTimeNeverStepsBackWithinABatch(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.Must(w.send("a", note{Line: "set", In: time.Second, Then: &note{Line: "timer"}}).err)
		time.Sleep(time.Second - 15*time.Millisecond)
		w.beginBatch(keyed{"a", note{Line: "busy", Hang: 24 * time.Millisecond}})
		time.Sleep(time.Millisecond)
		w.beginBatch(keyed{"a", note{Line: "before", Hang: time.Millisecond}})
		time.Sleep(20 * time.Millisecond)
		w.beginBatch(keyed{"a", note{Line: "after"}})()
		w.wantLines("a", "set", "busy", "before", "timer", "after")
		history, err := w.host.Load().History(t.Context(), ident.Actor{Type: "diary", Key: "a"}, 1, 10)
		if w.Must(err); history.Turns[4].TimeMs < history.Turns[3].TimeMs {
			t.Errorf("the timer's turn was at %d, and the next at %d", history.Turns[3].TimeMs, history.Turns[4].TimeMs)
		}
	})
}

// The second of a chain has overtaken the first. That must not make all the rest wait for their predecessors too, and so come behind later messages.
func TestOneOvertakenMessagePostponesNoneOfItsChain(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.begin("a", "slow", "", takes(time.Second))
		for _, link := range [][2]string{{"2", "1"}, {"1", ""}, {"3", "2"}, {"4", "3"}} {
			w.begin("a", link[0], link[1], note{Line: link[0]})
		}
		w.Must(w.send("a", note{Line: "later"}).err)
		time.Sleep(time.Second)
		w.wantLines("a", "1", "2", "3", "4", "later")
	})
}
