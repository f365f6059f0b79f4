package memcluster_test

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/ops/backup"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

const bank actor.Service[int, struct{}] = "bank"

type teller struct{ Paid int }

// payOut makes two equal calls, after it has gone by mail, a timer, a question and its sequel.
type payOut struct{ Cents, Step int }

func (m payOut) Apply(t *actor.Turn[teller]) error {
	next := payOut{m.Cents, m.Step + 1}
	switch m.Step {
	case 0:
		actor.Send(t, actor.Key[teller]("back"), next)
	case 1:
		t.SetTimer(fmt.Sprint(m.Cents), time.Second, next)
	default:
		actor.Ask(t, actor.Key[teller]("manager"), approve{}, time.Minute, approved{m.Cents})
	}
	return nil
}

type approve struct{}

func (approve) Answer(*actor.Turn[teller]) (struct{}, error) { return struct{}{}, nil }

type approved struct{ Cents int }

func (m approved) Resume(t *actor.Turn[teller], _ struct{}, _ error) error {
	actor.Call(t, bank, m.Cents, paidOut{})
	actor.Call(t, bank, m.Cents, paidOut{})
	return nil
}

type paidOut struct{}

func (paidOut) Resume(t *actor.Turn[teller], _ struct{}, _ error) error {
	t.State.Paid++
	return nil
}

var tellers = []actor.Definition{actor.Define("teller", actor.On[payOut]("pay", actor.KeepID),
	actor.OnQuestion[approve]("approve"), actor.OnAnswer[approved]("approved"), actor.OnAnswer[paidOut]("paid"))}

// books is a cluster, and what its provider has been asked for.
type books struct {
	*memcluster.Cluster
	t *testing.T

	mu    sync.Mutex
	cents map[string]int // by key
}

func (b *books) open(provider actor.Provider, settings ...string) {
	services, err := actor.Services(provider)
	b.Must(err)
	b.cents = map[string]int{}
	for range 3 {
		b.Add().Config.Services = services
	}
	b.Found(3, append(settings, `"shards": 2`)...)
}

func (b *books) debit(key string, cents int) (struct{}, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if was, ok := b.cents[key]; ok && was != cents {
		b.t.Errorf("the key %s has asked for both %d and %d cents", key, was, cents)
	}
	b.cents[key] = cents
	return struct{}{}, nil
}

func (b *books) total() (cents int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, c := range b.cents {
		cents += c
	}
	return cents
}

func (b *books) send(path, id, body string) {
	b.t.Helper()
	if status, answer := b.post("/v1/actors/"+path, id, body); status != http.StatusOK {
		b.t.Fatalf("%s: %s", path, answer)
	}
	time.Sleep(5 * time.Second)
}

func (b *books) reach() *backup.Cluster {
	return &backup.Cluster{URLs: []string{b.Nodes[0].URL}, HTTP: b.HTTP}
}

func (b *books) backUp() backup.Store {
	store, err := backup.OpenStore(b.t.TempDir())
	b.Must(err)
	_, err = backup.Take(b.t.Context(), b.reach(), store, backup.Options{})
	b.Must(err)
	return store
}

// startOver loses every disk, and founds a new cluster: from the store, unless that is nil.
func (b *books) startOver(store backup.Store) {
	for _, n := range b.Nodes {
		n.PowerOff()
		n.FS = vfs.NewCrashableMem()
	}
	for _, n := range b.Nodes {
		n.Start()
	}
	time.Sleep(5 * time.Second)
	found := func(_ context.Context, request api.Init) error {
		body, _ := json.Marshal(request)
		if status, answer := b.post("/v1/cluster/init", "", string(body)); status != http.StatusOK {
			return fmt.Errorf("init: %s", answer)
		}
		return nil
	}
	if store == nil {
		b.Must(found(b.t.Context(), api.Init{Nodes: 3}))
	} else {
		_, err := backup.Restore(b.t.Context(), store, backup.Target{Cluster: b.reach(), Shape: api.Init{Nodes: 3}, Found: found, ReleaseCalls: true}, backup.Options{})
		b.Must(err)
	}
	time.Sleep(10 * time.Second)
}

func (b *books) post(path, id, body string) (status int, answer []byte) {
	request, _ := http.NewRequest(http.MethodPost, b.Nodes[0].URL+path, strings.NewReader(body))
	if id != "" {
		request.Header.Set("Idempotency-Key", id)
	}
	response, err := b.HTTP.Do(request)
	b.Must(err)
	defer response.Body.Close()
	answer, _ = io.ReadAll(response.Body)
	return response.StatusCode, answer
}

func TestACallsKeyFollowsItsCause(t *testing.T) {
	memcluster.Run(t, tellers, func(t *testing.T, c *memcluster.Cluster) {
		b := &books{Cluster: c, t: t}
		b.open(bank.Provide(func(_ context.Context, key string, cents int) (struct{}, error) { return b.debit(key, cents) }, actor.Limits{}))
		pay := func(when, id string, cents, want int) {
			t.Helper()
			b.send("teller/front/pay", id, fmt.Sprintf(`{"Cents": %d}`, cents))
			if got := b.total(); got != want {
				t.Fatalf("%s, the bank has paid %d, and not %d", when, got, want)
			}
		}
		store := b.backUp()
		pay("after two equal calls", "a", 1, 2)
		pay("after another message", "b", 10, 22)

		b.startOver(store)
		store = b.backUp()
		pay("after a new message has taken the first one's place", "c", 1, 24)
		pay("after the second has come again", "b", 10, 24)
		pay("after the first has come again", "a", 1, 24)

		b.startOver(store)
		pay("after the restore of a restored cluster", "a", 1, 24)
		pay("after an old id has come with a new body", "b", 100, 224)

		b.startOver(nil)
		pay("in an unrelated cluster", "a", 1, 226)
	})
}
