package sim

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"testing"
	"testing/cryptotest"
	"testing/synctest"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/ops/backup"
	"github.com/keelhaul/keelhaul/test/memnet"
)

var restoreSeeds = flag.Uint64("restores", 4, "how many seeds TestRestoresUnderFaultsPayEachFeeOnce plays")

// Accounts are charged and settled under faults, and once or twice the cluster is lost and restored. The clients
// then send everything again, in another order. The provider's books, which no restore takes back, are the judge.
func TestRestoresUnderFaultsPayEachFeeOnce(t *testing.T) {
	for seed := uint64(1); seed <= *restoreSeeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			cryptotest.SetGlobalRandom(t, seed)
			stores := []string{t.TempDir(), t.TempDir()}
			synctest.Test(t, func(t *testing.T) {
				seedRuntime(seed)
				r := env.Seeded(seed, 7)
				nodes := pick(r, 3, 3, 5)
				var trace bytes.Buffer
				s := newSimulation(Scenario{Seed: seed, Nodes: nodes, Founders: nodes, Replicas: 3, Shards: 2 + r.IntN(6), Network: memnet.LAN}, &trace)
				story := &restores{simulation: s, rand: r, books: &paymentBooks{entries: map[string]bookEntry{}}, careful: seed%2 == 0}
				err := story.play(stores[:1+r.IntN(2)])
				if s.shutDown(); errors.Join(err, errors.Join(s.failures...)) != nil {
					t.Errorf("%s\n%v\n%v", &trace, err, s.failures)
				}
			})
		})
	}
}

// paymentBooks is a provider that acts once on a key, and then repeats its first answer. It loses some answers.
type paymentBooks struct {
	mu       sync.Mutex
	entries  map[string]bookEntry // by key
	requests int
	repeats  int // that asked for another amount than the first
}

type bookEntry struct {
	freight.Debit
	declined bool
}

func (b *paymentBooks) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var d freight.Debit
	if json.NewDecoder(r.Body).Decode(&d) != nil {
		w.WriteHeader(http.StatusBadRequest)
		return
	}
	key := r.Header.Get(api.HeaderID)
	b.mu.Lock()
	defer b.mu.Unlock()
	entry, known := b.entries[key]
	if !known {
		entry = bookEntry{d, xxhash.Sum64String(key)%6 == 0}
		b.entries[key] = entry
	} else if entry.Debit != d {
		b.repeats++
	}
	switch b.requests++; {
	case b.requests%4 == 0:
		w.WriteHeader(http.StatusBadGateway)
	case entry.declined:
		w.WriteHeader(http.StatusPaymentRequired)
	default:
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(freight.DebitReceipt{Cents: entry.Cents})
	}
}

func (b *paymentBooks) read() (entries map[string]bookEntry, requests int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return maps.Clone(b.entries), b.requests
}

type restores struct {
	*simulation
	rand  *rand.Rand
	books *paymentBooks
	// A careful operator compares the held calls with the books. The other has the fees sent again before the settles, and releases unseen.
	careful bool

	sent []api.Send
	owed [restoreAccounts]int64
}

const restoreAccounts = 4

var restoreFaults = []string{"kill", "kill all", "power loss", "power loss of all", "cut", "resets"}

func (r *restores) play(places []string) error {
	l, err := r.net.Host(providerIP).Listen(providerIP + ":80")
	if err != nil {
		return err
	}
	server := &http.Server{Handler: r.books}
	go func() { _ = server.Serve(l) }()
	defer server.Close()
	if err := r.found(); err != nil {
		return err
	}
	for _, place := range places {
		store, _ := backup.OpenStore(place) // a folder
		for _, step := range []func() error{
			func() error { return r.sendUnderAFault(r.draw(30)) },
			func() error { return r.backUpUnderLoad(store) },
			func() error { return r.sendUnderAFault(r.draw(60)) },
			func() error { return r.restoreAndRelease(store) },
			r.audit,
		} {
			if err := step(); err != nil {
				return err
			}
		}
	}
	if !r.careful && r.books.repeats == 0 {
		return errors.New("no debit has come out otherwise, so the story shows nothing")
	}
	return nil
}

// draw makes up fees and settles.
func (r *restores) draw(n int) (sends []api.Send) {
	for range n {
		account, id := r.rand.IntN(restoreAccounts), fmt.Sprint(len(r.sent))
		s := api.Send{Type: "account", Key: fmt.Sprint(account), Message: "settle", ID: id, Body: []byte("{}")}
		if r.rand.IntN(3) > 0 {
			cents := 1 + r.rand.Int64N(1000)
			r.owed[account] += cents
			s = api.Send{Type: "shipment", Key: fmt.Sprint(r.rand.IntN(8)), Message: "customs_fee", ID: id, Body: fmt.Appendf(nil, `{"account": "%d", "cents": %d}`, account, cents)}
		}
		sends, r.sent = append(sends, s), append(r.sent, s)
	}
	return sends
}

// insist tries each node in turn.
func (r *restores) insist(do func(url string) error) (err error) {
	for try := range 300 {
		if err = do(r.machines[try%len(r.machines)].url()); err == nil {
			break
		}
		time.Sleep(200 * time.Millisecond)
	}
	return err
}

func (r *restores) send(sends ...api.Send) error {
	for _, s := range sends {
		if err := r.insist(func(url string) error {
			var answer struct{ Results []struct{ Status int } }
			if err := r.request(http.MethodPost, url+"/v1/batch", 6*time.Second, api.Batch{Sends: []api.Send{s}}, &answer); err != nil {
				return err
			} else if answer.Results[0].Status != http.StatusOK {
				return fmt.Errorf("send %s got %d", s.ID, answer.Results[0].Status)
			}
			return nil
		}); err != nil {
			return err
		}
		time.Sleep(50 * time.Millisecond)
	}
	return nil
}

func (r *restores) sendUnderAFault(sends []api.Send) error {
	f := r.drawFault(r.rand, each(restoreFaults, kindNamed))
	f.At = between(r.rand, 0, 2*time.Second)
	var fault sync.WaitGroup
	fault.Go(func() { r.inflict(f, true) })
	err := r.send(sends...)
	fault.Wait()
	return errors.Join(err, r.awaitWhole())
}

func (r *restores) backUpUnderLoad(store backup.Store) error {
	sends, sent := r.draw(20), make(chan error, 1)
	go func() { sent <- r.send(sends...) }()
	time.Sleep(between(r.rand, 0, 500*time.Millisecond))
	_, err := backup.Take(context.Background(), r.cluster(slowMarks), store, backup.Options{})
	return errors.Join(err, <-sent)
}

func (r *restores) restoreAndRelease(store backup.Store) error {
	for _, m := range r.machines {
		m.powerOff()
		m.changeDisk((*disk).wipe)
	}
	time.Sleep(time.Second)
	r.operator.CloseIdleConnections()
	_, before := r.books.read()
	for _, m := range r.machines {
		m.start()
	}
	time.Sleep(time.Second)
	_, err := backup.Restore(context.Background(), store, backup.Target{
		Cluster: r.cluster(func(*http.Request, []byte) {}), Shape: api.Init{Nodes: r.Nodes, Shards: 2 + r.rand.IntN(6)},
		Found: func(_ context.Context, request api.Init) error {
			return r.request(http.MethodPost, r.machines[0].url()+"/v1/cluster/init", wholeWithin, request, nil)
		},
	}, backup.Options{})
	if err = errors.Join(err, r.awaitWhole()); err != nil {
		return err
	}

	again := slices.Clone(r.sent)
	r.rand.Shuffle(len(again), func(i, j int) { again[i], again[j] = again[j], again[i] })
	if !r.careful {
		err = r.send(slices.DeleteFunc(slices.Clone(again), func(s api.Send) bool { return s.Message == "settle" })...)
		time.Sleep(time.Second)
	}
	if err = errors.Join(err, r.sendUnderAFault(again)); err != nil {
		return err
	}
	time.Sleep(15 * time.Second)
	if _, after := r.books.read(); after != before {
		return fmt.Errorf("%d requests have reached the provider before the release", after-before)
	}
	var held api.CallList
	if err := r.request(http.MethodGet, r.machines[0].url()+"/v1/calls", 6*time.Second, nil, &held); err != nil || !held.Held || held.Next != "" {
		return fmt.Errorf("the held calls are %+v: %v", held, err)
	}
	if r.careful {
		err = r.reconcile(held.Calls)
	}
	return errors.Join(err, r.insist(func(url string) error {
		return r.request(http.MethodPost, url+"/v1/calls/release", 6*time.Second, api.ReleaseCalls{Hold: held.Hold}, nil)
	}))
}

// reconcile answers the calls that the books have, and refuses the rest, whose amounts a later settle collects.
func (r *restores) reconcile(held []api.Call) error {
	entries, _ := r.books.read()
	for _, call := range held {
		order := api.EndCall{Actor: call.Actor, ID: call.ID, Refusal: "not in the books, or declined"}
		if entry, known := entries[call.Key]; !call.MayRepeat {
			return fmt.Errorf("the list does not mark %+v", call)
		} else if known && !entry.declined {
			order.Refusal, order.Reply = "", fmt.Appendf(nil, `{"cents": %d}`, entry.Cents)
		}
		if err := r.request(http.MethodPost, r.machines[0].url()+"/v1/calls/answer", 6*time.Second, order, nil); err != nil {
			return err
		}
	}
	return nil
}

// audit settles each account until nothing is open, and then holds its fees against the books.
func (r *restores) audit() error {
	for account, owed := range r.owed {
		var read struct{ State freight.Account }
		for try := 0; read.State.SettledCents < owed || read.State.SettlingCents != 0; try++ {
			time.Sleep(500 * time.Millisecond)
			read.State = freight.Account{} // its JSON leaves zeros out
			err := r.request(http.MethodGet, fmt.Sprint(r.machines[0].url(), "/v1/actors/account/", account), 6*time.Second, nil, &read)
			if err == nil && read.State.SettlingCents == 0 {
				err = r.send(api.Send{Type: "account", Key: fmt.Sprint(account), Message: "settle", ID: fmt.Sprint("audit ", r.rand.Uint64()), Body: []byte("{}")})
			}
			if err != nil || try == 200 {
				return fmt.Errorf("account %d owes %d, and is %+v: %v", account, owed, read.State, err)
			}
		}
		var paid int64
		entries, _ := r.books.read()
		for _, entry := range entries {
			if string(entry.Account) == fmt.Sprint(account) && !entry.declined {
				paid += entry.Cents
			}
		}
		if paid != owed || read.State.ChargedCents != owed || read.State.SettledCents != owed {
			return fmt.Errorf("account %d had fees of %d, has paid %d, and is %+v", account, owed, paid, read.State)
		}
	}
	return nil
}
