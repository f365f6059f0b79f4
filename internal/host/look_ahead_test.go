package host_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/host"
	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// Each message comes again at some distance, so the look finds its first turn saved, unsaved or yet to come.
func TestLongMailboxAppliesNoRepeat(t *testing.T) {
	for _, distance := range []int{1, 40, 300} {
		t.Run(fmt.Sprint(distance), func(t *testing.T) {
			inWorld(t, func(t *testing.T, w *world) {
				const n = 600
				w.begin("a", "first", "", takes(100*time.Millisecond))
				var last <-chan answer
				for i := range n + distance {
					for _, id := range []int{min(i, n-1), max(i-distance, 0)} {
						route := journal.Route{From: ident.Actor{Type: "diary", Key: fmt.Sprint(id)}, To: ident.Actor{Type: "diary", Key: "a"}}
						mail := &pb.Mail{Number: 1, Message: "note", Body: []byte(`{"Refuse":true}`)}
						w.receive(&host.Delivery{Route: route, Mail: []*pb.Mail{mail}}, func(host.Receipt) {})
						last = w.begin("a", fmt.Sprint(id), "", takes(time.Microsecond))
					}
				}
				<-last
				if turns := w.position("a"); turns != 1+2*n {
					t.Errorf("%d messages took %d turns", 1+2*n, turns)
				}
			})
		})
	}
}

type till struct{ Cents int64 }

// coin is plain, and so is read ahead.
type coin struct {
	Cents int64
	Slow  bool
}

func (c coin) Answer(t *actor.Turn[till]) (int64, error) {
	if c.Slow {
		time.Sleep(100 * time.Millisecond)
	}
	time.Sleep(time.Microsecond)
	t.State.Cents += c.Cents
	return t.State.Cents, nil
}

func TestBodiesThatAreReadAheadAreAppliedAndKnownAgain(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		const n, misfit = 1000, 700
		w.moreTypes = []actor.Definition{actor.Define("till", actor.OnQuestion[coin]("coin"))}
		w.moveTo(w.Nodes[1])
		sendAll := func(body func(i int) string) []answer {
			answers := make([]answer, n)
			var all sync.WaitGroup
			for i := range n {
				w.requests++
				all.Add(1)
				s := &api.Send{Type: "till", Key: "a", Message: "coin", ID: fmt.Sprint(i), Body: []byte(body(i))}
				w.host.Load().Send(s, w.requests, time.Now().Add(time.Minute), func(ack api.Ack, err error) {
					answers[i] = answer{ack, err}
					all.Done()
				})
			}
			all.Wait()
			return answers
		}
		first := sendAll(func(i int) string {
			if i == misfit {
				return `{"Cents":"many"}`
			}
			return fmt.Sprintf(`{"Cents":%d,"Slow":%v}`, i, i == 0)
		})
		// The same values in other bytes, and for every tenth another value.
		again := sendAll(func(i int) string { return fmt.Sprintf(`{"Slow":%v, "Cents":%d}`, i == 0, i+i%10/9) })
		sum := 0
		for i := range n {
			if i == misfit {
				w.wantCode(first[i], api.CodeInvalid)
				continue
			}
			sum += i
			if first[i].err != nil || string(first[i].Reply) != fmt.Sprint(sum) {
				t.Fatalf("message %d gets %s and %v, want %d", i, first[i].Reply, first[i].err, sum)
			} else if i%10 == 9 {
				w.wantCode(again[i], api.CodeIDReused)
			} else if again[i].err != nil || !again[i].Duplicate {
				t.Fatalf("its repeat gets %+v", again[i])
			}
		}
	})
}

type (
	coins      struct{ Each []int64 }
	spelledOut struct{ Cents int64 }
	timedCoin  struct{ After time.Duration }
)

func (coins) Apply(*actor.Turn[till]) error      { return nil }
func (timedCoin) Apply(*actor.Turn[till]) error  { return nil }
func (spelledOut) Apply(*actor.Turn[till]) error { return nil }
func (*spelledOut) Loaded()                      {}

func TestOnlyPlainMessagesAreReadAhead(t *testing.T) {
	types, err := actor.Registry(actor.Define("till",
		actor.OnQuestion[coin]("coin"), actor.On[coins]("list"), actor.On[spelledOut]("method"), actor.On[timedCoin]("named")))
	if err != nil {
		t.Fatal(err)
	}
	for name, handler := range types["till"].Handlers {
		if readAhead := handler.ReadAhead != nil; readAhead != (name == "coin") {
			t.Errorf("whether %s is read ahead: %v", name, readAhead)
		}
	}
}
