//go:build life

package life_test

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/test/must"
)

const shipments, busyShipments, accounts, distantTimers = 3000, 300, 40, 80

// body has the fields of every message.
type body struct {
	Account  string `json:"account,omitempty"`
	Shipment string `json:"shipment,omitempty"`
	Number   int64  `json:"number,omitempty"`
	Cents    int64  `json:"cents,omitempty"`
	Code     string `json:"code,omitempty"`
	Name     string `json:"name,omitempty"`
	DueMs    int64  `json:"due_ms,omitempty"`
}

type send struct {
	Type     string `json:"type"`
	Key      string `json:"key"`
	Message  string `json:"message"`
	ID       string `json:"id"`
	Body     body   `json:"body"`
	first    answer
	composed time.Time
}

type answer struct {
	Status          int
	Position, Token int64
	Reply           struct{ Events int64 }
}

// sends is what has been acknowledged, in that order.
type sends struct {
	mu   sync.Mutex
	list []*send
	ids  atomic.Int64
}

func (s *sends) acknowledged() []*send {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.list
}

func (s *sends) compose(kind string, key int, message string, b body) *send {
	return &send{Type: kind, Key: fmt.Sprint(key), Message: message, ID: fmt.Sprint("m", s.ids.Add(1)), Body: b, composed: time.Now()}
}

// ask makes one request of any node: a GET if in is nil. The status is 0 if there was no whole answer.
func (l *life) ask(client *http.Client, path string, in, out any) (int, []byte) {
	ctx, cancel := context.WithTimeout(l.Context(), 10*time.Second)
	defer cancel()
	urls, method := *l.urls.Load(), http.MethodGet
	payload, raw := in.([]byte)
	if in != nil {
		if method = http.MethodPost; !raw {
			payload = must.Get(json.Marshal(in))
		}
	}
	response, err := client.Do(must.Get(http.NewRequestWithContext(ctx, method, urls[rand.IntN(len(urls))]+path, bytes.NewReader(payload))))
	if err != nil {
		return 0, nil
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err != nil {
		return 0, nil
	}
	if response.StatusCode == http.StatusOK && out != nil {
		if err := json.Unmarshal(text, out); err != nil {
			l.wrong("answers", "%s: %v: %s", path, err, text)
		}
	}
	return response.StatusCode, text
}

func again(status int) bool { return status == 0 || status == 429 || status == 503 }

// insist asks until the answer is a 200, and reports whether one came.
func (l *life) insist(path string, in, out any) bool {
	for ; l.Context().Err() == nil; time.Sleep(100 * time.Millisecond) {
		if status, text := l.ask(l.http, path, in, out); status == http.StatusOK {
			return true
		} else if !again(status) {
			l.wrong("answers", "%s got %d %s", path, status, text)
			break
		}
	}
	return false
}

// deliver sends a batch until all of it is answered. A repeat must get its first answer.
func (l *life) deliver(batch []*send) {
	for len(batch) > 0 {
		var got struct{ Results []answer }
		if !l.insist("/v1/batch", map[string]any{"sends": batch}, &got) {
			return
		}
		var rest []*send
		for i, a := range got.Results {
			switch s := batch[i]; {
			case again(a.Status):
				rest = append(rest, s)
			case a.Status != 200 && a.Status != 422, s.first.Status != 0 && s.first != a:
				l.wrong("answers", "%+v got %+v", *s, a)
			case s.first.Status == 0:
				s.first = a
				l.sent.mu.Lock()
				l.sent.list = append(l.sent.list, s)
				l.sent.mu.Unlock()
			}
		}
		if batch = rest; len(rest) > 0 {
			time.Sleep(100 * time.Millisecond)
		}
	}
}

func (l *life) fee(key int) *send {
	return l.sent.compose("shipment", key, "customs_fee", body{Account: fmt.Sprint(rand.IntN(accounts)), Cents: 1 + rand.Int64N(999)})
}

func (l *life) deadline(key int, in time.Duration) *send {
	s := l.sent.compose("shipment", key, "set_deadline", body{DueMs: time.Now().Add(in).UnixMilli()})
	s.Body.Name = "timer-" + s.ID
	return s
}

// fill gives each shipment a fee, a timer that comes due in this life, and many that only the sweep will touch.
func (l *life) fill() {
	each(shipments/10, 4, func(i int) {
		var batch []*send
		for key := i * 10; key < i*10+10; key++ {
			batch = append(batch, l.fee(key), l.deadline(key, rand.N(90*time.Second)))
			for range distantTimers {
				batch = append(batch, l.deadline(key, 24*time.Hour))
			}
		}
		l.deliver(batch)
	})
}

func (l *life) startLoad() (stop func()) {
	var stopped atomic.Bool
	var clients sync.WaitGroup
	for range 8 {
		clients.Go(func() {
			for ; !stopped.Load() && l.Context().Err() == nil; time.Sleep(100 * time.Millisecond) {
				key := func() int { return rand.IntN([]int{5, busyShipments, busyShipments, shipments + 500}[rand.IntN(4)]) }
				known := l.sent.acknowledged()
				l.deliver([]*send{
					l.fee(key()), l.fee(key()), l.deadline(key(), rand.N(8*time.Second)),
					l.sent.compose("shipment", key(), "payment", body{Cents: rand.Int64N(5) - 1}), // some are refused
					l.sent.compose("shipment", key(), "carrier_event", body{Code: fmt.Sprint("é<\"", rand.Int())}),
					l.sent.compose("account", rand.IntN(accounts), "settle", body{}),
					known[rand.IntN(len(known))],
				})
			}
		})
	}
	return func() { stopped.Store(true); clients.Wait() }
}

// settle waits until all fees are charged and collected, and all near timers have fired.
func (l *life) settle() {
	time.Sleep(8 * time.Second)
	l.bank.sound.Store(true)
	l.await("every account to be settled", func() bool {
		var batch []*send
		for key := range accounts {
			var a struct{ State state }
			if l.insist(fmt.Sprint("/v1/actors/account/", key), nil, &a); a.State.SettledCents != a.State.ChargedCents {
				batch = append(batch, l.sent.compose("account", key, "settle", body{}))
			}
		}
		l.deliver(batch)
		return len(batch) == 0
	})
}

func each(count, atOnce int, do func(int)) {
	var next atomic.Int64
	var workers sync.WaitGroup
	for range atOnce {
		workers.Go(func() {
			for i := int(next.Add(1)) - 1; i < count; i = int(next.Add(1)) - 1 {
				do(i)
			}
		})
	}
	workers.Wait()
}

// bank acts once for each key. It declines some debits, and often fails after it has acted.
type bank struct {
	mute, sound atomic.Bool // it then always hides its answer, or never
	mu          sync.Mutex
	debits      map[string]debit
	attempts    int
	changed     []string // keys that came with two different requests
}

type debit struct {
	body
	status int
}

func (b *bank) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var asked body
	if json.NewDecoder(r.Body).Decode(&asked) != nil {
		w.WriteHeader(http.StatusBadRequest)
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.debits == nil {
		b.debits = map[string]debit{}
	}
	key, fresh := r.Header.Get("Idempotency-Key"), debit{asked, http.StatusOK}
	if !b.sound.Load() && rand.IntN(10) == 0 {
		fresh.status = http.StatusPaymentRequired
	}
	d := cmp.Or(b.debits[key], fresh)
	b.debits[key] = d
	if b.attempts++; d.body != asked {
		b.changed = append(b.changed, key)
	}
	if !b.sound.Load() && (b.mute.Load() || rand.IntN(3) == 0) {
		d.status = http.StatusBadGateway
	}
	w.WriteHeader(d.status)
}
