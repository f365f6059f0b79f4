package memcluster_test

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/ops/backup"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

type lender struct{ Instalments int }

// lend collects three instalments, a minute apart, from a minute after its turn.
type lend struct{}

func (lend) Apply(t *actor.Turn[lender]) error {
	t.RepeatTimer("instalment", t.Now().Add(time.Minute), time.Minute, instalment{})
	return nil
}

type instalment struct{}

func (instalment) Apply(t *actor.Turn[lender]) error {
	if t.State.Instalments++; t.State.Instalments == 3 {
		t.CancelTimer("instalment")
	}
	actor.Call(t, bank, 1, collected{})
	return nil
}

// collectAll goes through its debts in no fixed order, as a range over a map does.
type collectAll struct{}

var backwards atomic.Bool

func (collectAll) Apply(t *actor.Turn[lender]) error {
	debts := []int{10, 20}
	if backwards.Load() {
		slices.Reverse(debts)
	}
	for _, cents := range debts {
		actor.Send(t, actor.Key[lender]("collector"), collectDebt{Cents: cents})
		actor.Ask(t, actor.Key[lender]("manager"), mayCollect{}, time.Minute, collectNow{10 * cents})
	}
	return nil
}

type collectDebt struct {
	Cents int
	For   string
}

func (m collectDebt) Apply(t *actor.Turn[lender]) error {
	actor.Call(t, bank, m.Cents, collected{})
	return nil
}

type mayCollect struct{}

func (mayCollect) Answer(*actor.Turn[lender]) (struct{}, error) { return struct{}{}, nil }

type collectNow struct{ Cents int }

func (m collectNow) Resume(t *actor.Turn[lender], _ struct{}, _ error) error {
	actor.Call(t, bank, m.Cents, collected{})
	return nil
}

type collected struct{}

func (collected) Resume(*actor.Turn[lender], struct{}, error) error { return nil }

var lenders = []actor.Definition{actor.Define("lender", actor.On[lend]("lend"), actor.On[instalment]("instalment"),
	actor.On[collectAll]("collect_all"), actor.On[collectDebt]("collect"), actor.OnQuestion[mayCollect]("may_collect"),
	actor.OnAnswer[collectNow]("collect_now"), actor.OnAnswer[collected]("collected"))}

// After a restore, a message that comes again makes its calls under their old keys, although it comes
// at another time or sends in another order. Another message does not, although it has the same id.
func TestBugCallKeysDrift(t *testing.T) {
	memcluster.Run(t, lenders, func(t *testing.T, c *memcluster.Cluster) {
		b := &books{Cluster: c, t: t}
		b.open(bank.Provide(func(_ context.Context, key string, cents int) (struct{}, error) { return b.debit(key, cents) }, actor.Limits{}))
		pay := func(what, message, id, body string, wait time.Duration, want int) {
			t.Helper()
			before := b.total()
			b.send("lender/a/"+message, id, body)
			if time.Sleep(wait); b.total()-before != want {
				t.Errorf("for %s the bank has taken %d, and not %d", what, b.total()-before, want)
			}
		}
		store := b.backUp()
		backwards.Store(false)
		pay("three instalments", "lend", "1", "{}", 3*time.Minute, 3)
		pay("two debts", "collect_all", "2", "{}", 0, 330)
		pay("a debt", "collect", "3", `{"Cents": 1000, "For": "rent"}`, 0, 1000)
		pay("another", "collect", "4", `{"Cents": 1000, "For": "rent"}`, 0, 1000)

		b.startOver(store)
		backwards.Store(true)
		pay("the same instalments", "lend", "1", "{}", 3*time.Minute, 0)
		pay("the same debts in another order", "collect_all", "2", "{}", 0, 0)
		pay("the same debt, spaced otherwise", "collect", "3", `{"Cents":1000,"For":"rent"}`, 0, 0)
		pay("another debt under a lost id", "collect", "4", `{"Cents": 1000, "For": "fuel"}`, 0, 1000)
	})
}

type landlord struct{ Excused bool }

// let collects a rent for each minute from now on.
type let struct{}

func (let) Apply(t *actor.Turn[landlord]) error {
	t.RepeatTimer("rent", t.Now().Add(time.Minute), time.Minute, rent{Cents: 1})
	return nil
}

type rent struct {
	Receipt uint64
	Cents   int
}

func (m rent) Apply(t *actor.Turn[landlord]) error {
	actor.Call(t, bank, m.Cents, rentPaid{})
	return nil
}

type rentPaid struct{}

func (rentPaid) Resume(*actor.Turn[landlord], struct{}, error) error { return nil }

// dun has two rents collected, but the smaller only if it has not been excused. With Random, their receipts' numbers differ from run to run.
type dun struct{ Random bool }

func (m dun) Apply(t *actor.Turn[landlord]) error {
	first, second := rent{Receipt: 1, Cents: 10}, rent{Receipt: 2, Cents: 20}
	if m.Random && otherReceipts.Load() {
		first.Receipt = 3
	}
	if !t.State.Excused {
		actor.Send(t, actor.Key[landlord]("agent"), first)
	}
	actor.Send(t, actor.Key[landlord]("agent"), second)
	return nil
}

var otherReceipts atomic.Bool

type excuse struct{}

func (excuse) Apply(t *actor.Turn[landlord]) error {
	t.State.Excused = true
	return nil
}

// dunAlike has equal rents collected, each by way of so many agents, and two equal calls whose sequels pay.
type dunAlike struct{ Hops int }

func (m dunAlike) Apply(t *actor.Turn[landlord]) error {
	for i, cents := range []int{10, 10, 20} {
		if i > 0 || !t.State.Excused {
			actor.Send(t, actor.Key[landlord]("agent"), passRent{receipt(i), cents, m.Hops})
		}
	}
	return nil
}

func receipt(i int) int {
	if otherReceipts.Load() {
		return 9 - i
	}
	return i
}

type passRent struct{ Receipt, Cents, Hops int }

func (m passRent) Apply(t *actor.Turn[landlord]) error {
	if m.Hops--; m.Hops >= 0 {
		actor.Send(t, t.Key()+"'s agent", m)
		return nil
	}
	for i := range 2 {
		actor.Call(t, bank, 0, rentQuoted{receipt(i), m.Cents * (1 + 99*i)})
	}
	return nil
}

type rentQuoted struct{ Receipt, Cents int }

func (m rentQuoted) Resume(t *actor.Turn[landlord], _ struct{}, _ error) error {
	actor.Call(t, bank, m.Cents, rentPaid{})
	return nil
}

// rentStory checks what the bank has taken by the end of a story.
func rentStory(t *testing.T, name string, want int, tell func(b *books)) {
	types := append([]actor.Definition{actor.Define("landlord", actor.On[let]("let"), actor.On[rent]("rent"),
		actor.On[dun]("dun"), actor.On[excuse]("excuse"), actor.OnAnswer[rentPaid]("paid"),
		actor.On[dunAlike]("dun_alike"), actor.On[passRent]("pass"), actor.OnAnswer[rentQuoted]("quoted"))}, lenders...)
	t.Run(name, func(t *testing.T) {
		memcluster.Run(t, types, func(t *testing.T, c *memcluster.Cluster) {
			b := &books{Cluster: c, t: t}
			b.open(bank.Provide(func(_ context.Context, key string, cents int) (struct{}, error) { return b.debit(key, cents) }, actor.Limits{}))
			if tell(b); b.total() != want {
				t.Errorf("the bank was to take %d, and has taken %d", want, b.total())
			}
		})
	})
}

// After a restore, a call with the same request as an old one must have that one's key if it is for the same thing, and otherwise not.
func TestBugRestoreMismatchesCalls(t *testing.T) {
	story := func(name string, want int, tell func(b *books)) { rentStory(t, name, want, tell) }
	story("a restored timer that counts its beats pays again", 3, func(b *books) {
		b.send("lender/a/lend", "1", "{}")
		store := b.backUp()
		time.Sleep(3 * time.Minute)
		b.startOver(store)
		time.Sleep(3 * time.Minute)
	})
	story("one message of two is left out", 30, func(b *books) {
		store := b.backUp()
		b.send("landlord/a/dun", "1", "{}")
		b.send("landlord/a/excuse", "2", "{}")
		b.startOver(store)
		b.send("landlord/a/excuse", "2", "{}")
		b.send("landlord/a/dun", "1", "{}")
	})
	story("bodies sort otherwise", 30, func(b *books) {
		store := b.backUp()
		otherReceipts.Store(false)
		b.send("landlord/a/dun", "1", `{"Random": true}`)
		b.startOver(store)
		otherReceipts.Store(true)
		b.send("landlord/a/dun", "1", `{"Random": true}`)
	})
	story("equal calls of siblings are each paid, once", 4040, func(b *books) {
		store := b.backUp()
		otherReceipts.Store(false)
		b.send("landlord/a/excuse", "2", "{}")
		b.send("landlord/a/dun_alike", "1", `{"Hops": 2}`)
		b.startOver(store)
		otherReceipts.Store(true)
		b.send("landlord/a/dun_alike", "1", `{"Hops": 2}`)
	})
}

// docs/backup.md tells clients to "send again all that they sent since the backup began". A message that is sent again
// under its old id must make its call under the old key, or Parcelwise's customer is debited twice.
func TestBugRestorePaysTwice(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		var mu sync.Mutex
		debits := map[string]int64{} // by key
		services, err := actor.Services(freight.Payments.Provide(func(_ context.Context, key string, d freight.Debit) (freight.DebitReceipt, error) {
			mu.Lock()
			defer mu.Unlock()
			debits[key] = d.Cents
			return freight.DebitReceipt{}, nil
		}, actor.Limits{}))
		c.Must(err)
		for range 3 {
			c.Add().Config.Services = services
		}
		c.Found(3, `"shards": 2`)
		send := func(path, id, body string) {
			if status, answer := paysTwiceAsk(c, c.Nodes[0], "POST", "/v1/actors/"+path, id, body); status != http.StatusOK {
				t.Fatalf("the story failed: %s: %s", path, answer)
			}
			time.Sleep(5 * time.Second)
		}
		send("shipment/1/customs_fee", "fee", `{"account": "acme", "cents": 500}`)

		store, err := backup.OpenStore(t.TempDir())
		c.Must(err)
		reach := func() *backup.Cluster { return &backup.Cluster{URLs: []string{c.Nodes[0].URL}, HTTP: c.HTTP} }
		_, err = backup.Take(t.Context(), reach(), store, backup.Options{})
		c.Must(err)
		send("account/acme/settle", "settle-1", "{}")

		for _, n := range c.Nodes {
			n.PowerOff()
			n.FS = vfs.NewCrashableMem()
		}
		for _, n := range c.Nodes {
			n.Start()
		}
		time.Sleep(5 * time.Second)
		found := func(_ context.Context, request api.Init) error {
			body, _ := json.Marshal(request)
			if status, answer := paysTwiceAsk(c, c.Nodes[0], "POST", "/v1/cluster/init", "", string(body)); status != http.StatusOK {
				return fmt.Errorf("init: %s", answer)
			}
			return nil
		}
		_, err = backup.Restore(t.Context(), store, backup.Target{Cluster: reach(), Shape: api.Init{Nodes: 3}, Found: found, ReleaseCalls: true}, backup.Options{})
		c.Must(err)
		time.Sleep(10 * time.Second)
		send("account/acme/settle", "settle-1", "{}")

		mu.Lock()
		defer mu.Unlock()
		if len(debits) != 1 {
			t.Errorf("one fee of 500 cents and one id for its settlement, and the provider has made these debits: %v", debits)
		}
	})
}

// paysTwiceAsk makes one request of a node. It gives status 0 if there is no answer.
func paysTwiceAsk(c *memcluster.Cluster, n *memcluster.Node, method, path, id, body string) (status int, answer []byte) {
	request, _ := http.NewRequest(method, n.URL+path, strings.NewReader(body))
	if strings.HasPrefix(path, "/v1/actors/") {
		request.Header.Set(api.HeaderTimeout, "1000")
	}
	if id != "" {
		request.Header.Set("Idempotency-Key", id)
	}
	response, err := c.HTTP.Do(request)
	if err != nil {
		return 0, nil
	}
	defer response.Body.Close()
	answer, _ = io.ReadAll(response.Body)
	return response.StatusCode, answer
}
