package memcluster_test

import (
	"context"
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
