package upgrade_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"reflect"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/upgrade/depot"
)

const boxes = 8

func box(i int) string { return fmt.Sprint("b", i%boxes) }

// books is what a depot's clients and its bank have been told. It speaks plain HTTP, which is the same in all releases.
type books struct {
	t    *testing.T
	http *http.Client
	urls []string

	mu   *sync.Mutex      // for fees, while they are being charged
	fees [boxes][]api.Ack // each box's are sent one at a time
	bank *bank
}

// bank notes each box's keys, and pays only while it is open.
type bank struct {
	mu   sync.Mutex
	open bool
	keys map[string]map[string]bool
}

func (b *bank) pay(_ context.Context, key, box string) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.keys[box] == nil {
		b.keys[box] = map[string]bool{}
	}
	if b.keys[box][key] = true; !b.open {
		return errors.New("closed")
	}
	return nil
}

func (b *bank) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if b.pay(r.Context(), r.FormValue("key"), r.FormValue("box")) != nil {
		w.WriteHeader(http.StatusServiceUnavailable)
	}
}

func (b *bank) setOpen(open bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.open = open
}

func (b *bank) keysOf(box string) []string {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.Collect(maps.Keys(b.keys[box]))
}

// ask tries every node until one gives a final answer, and decodes that.
func (b *books) ask(method, path, id string, body, answer any) (status int) {
	text, _ := json.Marshal(body)
	for try, start := 0, time.Now(); time.Since(start) < patience; try++ {
		request, _ := http.NewRequest(method, b.urls[try%len(b.urls)]+path, nil)
		if method == http.MethodPost {
			request.Body, request.ContentLength = io.NopCloser(bytes.NewReader(text)), int64(len(text))
			request.Header.Set(api.HeaderID, id)
		}
		if response, err := b.http.Do(request); err == nil {
			got, err := io.ReadAll(response.Body)
			if response.Body.Close(); err == nil && response.StatusCode < http.StatusTooEarly {
				if response.StatusCode == http.StatusOK && answer != nil && json.Unmarshal(got, answer) != nil {
					b.t.Errorf("%s: %s", path, got)
				}
				return response.StatusCode
			}
		}
		time.Sleep(50 * time.Millisecond)
	}
	b.t.Errorf("no node has answered %s %s", method, path)
	return 0
}

func (b *books) get(path string, answer any) {
	if status := b.ask(http.MethodGet, path, "", nil, answer); status != http.StatusOK {
		b.t.Fatalf("%s: %d", path, status)
	}
}

func (b *books) send(want int, key, message, id string, body any) (ack api.Ack) {
	if status := b.ask(http.MethodPost, "/v1/actors/box/"+key+"/"+message, id, body, &ack); status != want {
		b.t.Errorf("%s %q to %s got %d, want %d", message, id, key, status, want)
	}
	return ack
}

func fee(i, n int) depot.Fee {
	return depot.Fee{Name: fmt.Sprintf("%05d", n), To: actor.Key[depot.Box](box(i + 1)), Label: depot.Label{
		Text: fmt.Sprint("<é> ", n), Bytes: []byte{0, 0xff, byte(n)}, At: time.Unix(1e9, int64(n)).UTC(),
		Weight: new(float64(n) / 2), Stops: map[string][]int{"quay": {n, i}},
	}}
}

func (b *books) charge(i int) {
	n := len(b.fees[i])
	ack := b.send(http.StatusOK, box(i), "fee", fmt.Sprint("fee-", n), fee(i, n))
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.fees[i] = append(b.fees[i], ack); string(ack.Reply) != fmt.Sprint(n+1) {
		b.t.Errorf("fee %d of %s got the reply %s", n+1, box(i), ack.Reply)
	}
}

func (b *books) copy() books {
	b.mu.Lock()
	defer b.mu.Unlock()
	return *b
}

// keepCharging goes on until stop, which waits for the last answers.
func (b *books) keepCharging() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var charging sync.WaitGroup
	for i := range boxes {
		charging.Go(func() {
			for ; ctx.Err() == nil && !b.t.Failed(); time.Sleep(20 * time.Millisecond) {
				b.charge(i)
			}
		})
	}
	return func() { cancel(); charging.Wait() }
}

// stock leaves states, items, ids, a refusal, timers, parked timers, parked mail with more behind it, and pending calls.
func (b *books) stock() {
	for i := range boxes {
		b.charge(i)
		b.charge(i)
		b.send(http.StatusUnprocessableEntity, box(i), "fee", "nameless", depot.Fee{})
		b.send(http.StatusOK, box(i), "open", "open", depot.Open{Jam: actor.Key[depot.Box]("jam-" + box(i))})
		b.send(http.StatusOK, box(i), "pay", "pay", depot.Pay{})
	}
	b.await("all mail and timers to be parked, and every call to be tried", func() bool {
		for i := range boxes {
			if len(b.bank.keysOf(box(i))) == 0 {
				return false
			}
		}
		return b.parked() == 2*boxes
	})
}

func (b *books) parked() int {
	var list api.StuckList
	b.get("/v1/parked", &list)
	return len(list.Messages)
}

func (b *books) state(key string) depot.Box {
	var read struct{ State depot.Box }
	b.get("/v1/actors/box/"+key, &read)
	return read.State
}

// audit checks a cluster whose program is mended and whose bank is open. All that was pending must be done, once.
func (b *books) audit() {
	ticks := b.state(box(0)).Ticks
	b.await("all that was pending to be done", func() bool {
		for i := range boxes {
			s := b.state(box(i))
			if s.Rung == 0 || s.Paid == 0 || s.Charged < len(b.fees[(i+boxes-1)%boxes]) || len(b.state("jam-"+box(i)).Jammed) < 2 {
				return false
			}
		}
		return b.parked() == 0 && b.state(box(0)).Ticks > ticks
	})
	for i, acks := range b.fees {
		key, last := box(i), len(acks)-1
		for _, n := range []int{0, last} {
			again := b.send(http.StatusOK, key, "fee", fmt.Sprint("fee-", n), fee(i, n))
			if first := acks[n]; !again.Duplicate || again.Position != first.Position || !bytes.Equal(again.Reply, first.Reply) {
				b.t.Errorf("fee %d of %s first got %+v, and then %+v", n, key, first, again)
			}
		}
		b.send(http.StatusConflict, key, "fee", "fee-0", fee(i, 1))
		b.send(http.StatusUnprocessableEntity, key, "fee", "nameless", depot.Fee{})

		got := b.state(key)
		want := depot.Box{Fees: len(acks), Ticks: got.Ticks, Rung: 1, Paid: 21, Label: fee(i, last).Label, Charged: len(b.fees[(i+boxes-1)%boxes])}
		if len(got.Jammed) == 0 {
			got.Jammed = nil
		}
		b.same(key, got, want)
		b.same("the mail of "+key, b.state("jam-"+key).Jammed, []int{1, 2})
		b.same("the number of keys of the call of "+key, len(b.bank.keysOf(key)), 1)

		var items struct {
			Length int
			Items  []struct{ Value depot.Label }
		}
		b.get("/v1/actors/box/"+key+"/collections/receipts", &items)
		b.same("the number of items of "+key, items.Length, len(acks))
		for n, item := range items.Items {
			b.same("an item of "+key, item.Value, fee(i, n).Label)
		}

		var history api.History
		var first depot.Fee
		b.get(fmt.Sprint("/v1/actors/box/", key, "/history?from=", acks[0].Position), &history)
		must(b.t, json.Unmarshal(history.Turns[0].Body, &first))
		b.same("the first fee in the history of "+key, first, fee(i, 0))

		var pending api.Pending
		b.get("/v1/actors/box/"+key+"/pending", &pending)
		if !slices.ContainsFunc(pending.Timers, func(t api.PendingTimer) bool { return t.Name == "later" }) || len(pending.Timers) != 2 {
			b.t.Errorf("%s has the timers %+v", key, pending.Timers)
		}
	}
}

func (b *books) same(what string, got, want any) {
	if !reflect.DeepEqual(got, want) {
		b.t.Errorf("%s is %+v, want %+v", what, got, want)
	}
}

func (b *books) await(what string, done func() bool) {
	b.t.Helper()
	await(b.t, what, done)
}
