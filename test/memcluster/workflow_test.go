package memcluster_test

import (
	"context"
	cryptorand "crypto/rand"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strconv"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/ops/backup"
	"github.com/keelhaul/keelhaul/test/memcluster"
	"github.com/keelhaul/keelhaul/test/must"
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

// flowBooks plays flows, each as a message to one shipment.
type flowBooks struct {
	*books
	through *memcluster.Node
	ledger  string
}

func (b *books) bank() actor.Provider {
	return bank.Provide(func(_ context.Context, key string, cents int) (struct{}, error) { return b.debit(key, cents) }, actor.Limits{})
}

// withFlows gives a story nodes that have a bank, and have not been started.
func withFlows(t *testing.T, nodes int, story func(*testing.T, *flowBooks)) {
	memcluster.Run(t, flowTypes, func(t *testing.T, c *memcluster.Cluster) {
		b := &books{Cluster: c, t: t, cents: map[string]int{}}
		services, err := actor.Services(b.bank())
		c.Must(err)
		for range nodes {
			c.Add().Config.Services = services
		}
		story(t, &flowBooks{books: b, through: c.Nodes[0], ledger: "ledger"})
	})
}

func (b *flowBooks) start(id string, flows ...flow) {
	b.t.Helper()
	for i, f := range flows {
		for try := 0; ; try++ {
			status, answer := paysTwiceAsk(b.Cluster, b.through, "POST", "/v1/actors/shipment/0/flow", fmt.Sprint(id, i), f.String())
			if status == http.StatusOK {
				break
			} else if try == 60 {
				b.t.Fatalf("the story failed: %s", answer)
			}
			time.Sleep(200 * time.Millisecond)
		}
	}
}

func (b *flowBooks) play(id string, flows ...flow) {
	b.t.Helper()
	b.start(id, flows...)
	time.Sleep(20 * time.Second)
}

// want checks that each call of the flows has had one key, and each entry has been booked once, for so many ids.
func (b *flowBooks) want(when string, ids int, flows ...flow) {
	b.t.Helper()
	var calls, entries int
	for _, f := range flows {
		c, e := f.counts()
		calls, entries = calls+ids*c, entries+ids*e
	}
	var ledger struct{ State flowLedger }
	_, body := b.through.Get("/v1/actors/account/" + b.ledger)
	b.Must(json.Unmarshal([]byte(body), &ledger))
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.cents) != calls || ledger.State.Entries != entries {
		b.t.Fatalf("%s, %d calls have had %d keys, and %d entries were booked as %d", when, calls, len(b.cents), entries, ledger.State.Entries)
	}
}

// skipParked plays an operator who knows that all which is parked is a repeat. It returns how many there were.
func (b *flowBooks) skipParked() (skipped int) {
	for {
		var list api.StuckList
		_, body := b.through.Get("/v1/parked")
		b.Must(json.Unmarshal([]byte(body), &list))
		if len(list.Messages) == 0 {
			return skipped
		}
		for _, m := range list.Messages {
			order, _ := json.Marshal(api.Unpark{Actor: m.Actor, ID: m.ID})
			if status, answer := paysTwiceAsk(b.Cluster, b.through, "POST", "/v1/parked/skip", "", string(order)); status != http.StatusOK {
				b.t.Fatalf("the story failed: %s", answer)
			}
			skipped++
		}
		time.Sleep(15 * time.Second)
	}
}

func drawFlows(seed uint64, n int, ledger string) (flows []flow) {
	r := rand.New(rand.NewPCG(seed, 0))
	for range n {
		flows = append(flows, drawFlow(r, ledger, 1+r.IntN(4)))
	}
	return flows
}

// chain is a flow that hops in those ways, one after another, and then pays and books.
func chain(ledger string, ways ...string) flow {
	if len(ways) == 0 {
		return flow{Pay: []int{1}, Book: []int{1}, Ledger: actor.Key[flowLedger](ledger)}
	}
	return flow{Next: []hop{{By: ways[0], To: "agent", Rest: chain(ledger, ways[1:]...)}}}
}

func tenOf(f flow) []flow { return []flow{f, f, f, f, f, f, f, f, f, f} }

// restoredAndSentAgain loses the flows to a restore, and sends them again.
func restoredAndSentAgain(t *testing.T, flows ...flow) {
	withFlows(t, 3, func(_ *testing.T, b *flowBooks) {
		b.Found(3, `"shards": 4`)
		store := b.backUp()
		b.play("a", flows...)
		b.want("at first", 1, flows...)
		b.startOver(store)
		b.play("a", flows...)
		b.want("after a restore", 1, flows...)
		b.play("b", flows...)
		b.want("after other ids", 2, flows...)
	})
}

func TestBugPollingBeforeACallPaysTwice(t *testing.T) {
	restoredAndSentAgain(t, append(tenOf(chain("ledger", bySelf)), tenOf(chain("ledger", byQuestion, byMail))...)...)
}

func TestBugTimerNamePaysTwice(t *testing.T) {
	restoredAndSentAgain(t, tenOf(chain("ledger", byTimer))...)
}

func TestGeneratedWorkflowsKeepTheirKeysThroughARestore(t *testing.T) {
	restoredAndSentAgain(t, drawFlows(1, 60, "ledger")...)
}

// The cut falls among the flows' turns, and half of the flows begin after it.
func TestGeneratedWorkflowsGoOnFromABackup(t *testing.T) {
	withFlows(t, 3, func(_ *testing.T, b *flowBooks) {
		b.Found(3, `"shards": 4`)
		flows := drawFlows(2, 60, b.ledger)
		b.start("a", flows[:30]...)
		store := b.backUp()
		b.play("a", flows...)
		b.want("at first", 1, flows...)
		b.startOver(store)
		b.play("a", flows...)
		b.want("after a restore", 1, flows...)
	})
}

// recoveredAndSentAgain loses the shipment's turns to a forced recovery, and not the ledger's.
func recoveredAndSentAgain(t *testing.T, mayPark bool, draw func(ledger string) []flow) {
	withFlows(t, 7, func(t *testing.T, b *flowBooks) {
		loss := foundForFeeLoss(t, b.Cluster, "shipment")
		b.through, b.ledger = loss.through, loss.account
		flows := draw(b.ledger)
		b.play("a", flows...)
		b.want("at first", 1, flows...)
		loss.recover()
		b.through.ReleaseCalls()
		b.play("a", flows...)
		if skipped := b.skipParked(); skipped > 0 && !mayPark {
			t.Errorf("%d pieces of mail were parked", skipped)
		}
		b.want("after a recovery", 1, flows...)
		loss.releaseMail() // until then, mail that equals a listed piece is in doubt under any id
		b.play("b", flows...)
		b.want("after other ids", 2, flows...)
	})
}

func TestBugRecoveryRepeatsMailOfNamedTimer(t *testing.T) {
	recoveredAndSentAgain(t, false, func(ledger string) []flow { return tenOf(chain(ledger, byTimer)) })
}

func TestGeneratedWorkflowsAreAppliedOnceThroughARecovery(t *testing.T) {
	recoveredAndSentAgain(t, true, func(ledger string) []flow { return drawFlows(3, 25, ledger) })
}

// foundWithoutScopes gives a cluster the lineage of one that was founded before there were scopes: its first id.
func (b *flowBooks) foundWithoutScopes(settings ...string) {
	b.Found(3, settings...)
	b.startOver(b.backUpAs(func(m *backup.Manifest) { m.Lineage = must.Get(strconv.ParseUint(m.Cluster, 16, 64)) }))
}

// A cluster that was founded before there were scopes cannot know when a lost turn was taken.
func TestTurnsFromBeforeScopesKeepTheirKeys(t *testing.T) {
	withFlows(t, 3, func(_ *testing.T, b *flowBooks) {
		b.foundWithoutScopes(`"shards": 4`)
		flows := []flow{chain(b.ledger), chain(b.ledger, byMail), chain(b.ledger, byCall, byMail)}
		store := b.backUp()
		b.play("a", flows...)
		for range 2 {
			b.startOver(store)
			store = b.backUp()
			b.play("a", flows...)
			b.want("after a restore by a later release", 1, flows...)
		}
	})
}
