package memcluster_test

import (
	cryptorand "crypto/rand"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/keelhaul/keelhaul/actor"
)

// A flow is a workflow as data. Each time it is played it makes the same requests and books the same
// entries, but takes its pace from the clock, and makes up other names.
type flow struct {
	Pay, Book []int // cents: for the bank, and for the ledger
	Ledger    actor.Key[flowLedger]
	Next      []hop // all at once
}

// A hop leads to the rest of a flow.
type hop struct {
	By   string
	To   actor.Key[flowActor] // for byMail
	Rest flow
}

// The ways to hop.
const (
	byTimer    = "timer" // with a name that is made up
	byQuestion = "question"
	byCall     = "call"
	bySelf     = "self"
	byMail     = "mail"
	byNewActor = "new actor" // with a key that is made up
)

type flowActor struct{}

type flowLedger struct{ Entries int }

// dice gives numbers that differ from one play to the next.
func dice(t *actor.Turn[flowActor]) *rand.Rand {
	return rand.New(rand.NewPCG(uint64(t.Now().UnixNano()), uint64(t.Position())))
}

func (f flow) Apply(t *actor.Turn[flowActor]) error {
	for _, cents := range f.Pay {
		actor.Call(t, bank, cents, flowResumed{})
	}
	for _, cents := range f.Book {
		actor.Send(t, f.Ledger, flowEntry{cents})
	}
	r := dice(t)
	for _, i := range r.Perm(len(f.Next)) { // as a range over a map would
		switch h := f.Next[i]; h.By {
		case byMail:
			actor.Send(t, h.To, h.Rest)
		case byNewActor:
			actor.Send(t, actor.Key[flowActor](cryptorand.Text()), h.Rest)
		case byCall:
			actor.Call(t, bank, 0, flowResumed{&flowWait{Hop: h}})
		default:
			// A flow with nothing else to do here need not wait at all.
			if wait := (flowWait{h, r.IntN(4)}); len(f.Next) == 1 && len(f.Pay)+len(f.Book) == 0 {
				return wait.Apply(t)
			} else {
				wait.again(t)
			}
		}
	}
	return nil
}

// flowWait polls so many times more, and then goes on.
type flowWait struct {
	Hop   hop
	Polls int
}

func (w flowWait) Apply(t *actor.Turn[flowActor]) error {
	if w.Polls == 0 {
		return w.Hop.Rest.Apply(t)
	}
	w.Polls--
	w.again(t)
	return nil
}

func (w flowWait) again(t *actor.Turn[flowActor]) {
	switch w.Hop.By {
	case byTimer:
		t.SetTimer(fmt.Sprint(t.Position(), cryptorand.Text()), time.Duration(1+dice(t).IntN(200))*time.Millisecond, w)
	case byQuestion:
		actor.Ask(t, actor.Key[flowActor]("customs"), flowQuestion{}, time.Second, flowResumed{&w})
	case bySelf:
		actor.Send(t, t.Key(), w)
	}
}

type flowQuestion struct{}

func (flowQuestion) Answer(*actor.Turn[flowActor]) (struct{}, error) { return struct{}{}, nil }

type flowResumed struct{ Then *flowWait }

func (m flowResumed) Resume(t *actor.Turn[flowActor], _ struct{}, _ error) error {
	if m.Then == nil {
		return nil
	}
	return m.Then.Apply(t)
}

type flowEntry struct{ Cents int }

func (flowEntry) Apply(t *actor.Turn[flowLedger]) error {
	t.State.Entries++
	return nil
}

// flowFee is what [foundForFeeLoss] sends.
type flowFee struct {
	Account string `json:"account"`
	Cents   int    `json:"cents"`
}

func (flowFee) Apply(*actor.Turn[flowActor]) error { return nil }

var flowTypes = []actor.Definition{
	actor.Define("shipment", actor.On[flow]("flow"), actor.On[flowWait]("wait"), actor.On[flowFee]("customs_fee"),
		actor.OnQuestion[flowQuestion]("cleared"), actor.OnAnswer[flowResumed]("resumed")),
	actor.Define("account", actor.On[flowEntry]("book")),
}

// drawFlow draws a flow of that depth. Its sums are few, so that many calls and entries are equal.
// It makes up no actor's key, behind which only a named call keeps its own.
func drawFlow(r *rand.Rand, ledger string, depth int) flow {
	f := flow{Ledger: actor.Key[flowLedger](ledger)}
	if depth == 0 || r.IntN(3) == 0 {
		for range 1 + r.IntN(2) {
			f.Pay, f.Book = append(f.Pay, 1+r.IntN(2)), append(f.Book, 1+r.IntN(2))
		}
	}
	if depth == 0 {
		return f
	}
	hops := 1 + r.IntN(5)/3*(1+r.IntN(2))
	ways := []string{byTimer, byQuestion, byCall, bySelf, byMail, byMail}
	for range hops {
		h := hop{By: ways[r.IntN(len(ways))], To: actor.Key[flowActor](fmt.Sprint("agent ", r.IntN(3)))}
		h.Rest = drawFlow(r, ledger, depth-1)
		f.Next = append(f.Next, h)
	}
	return f
}

// counts says how many calls a flow makes, and how many entries it books.
func (f flow) counts() (calls, entries int) {
	calls, entries = len(f.Pay), len(f.Book)
	for _, h := range f.Next {
		c, e := h.Rest.counts()
		if calls, entries = calls+c, entries+e; h.By == byCall {
			calls++
		}
	}
	return calls, entries
}

func (f flow) String() string {
	body, _ := json.Marshal(f)
	return string(body)
}
