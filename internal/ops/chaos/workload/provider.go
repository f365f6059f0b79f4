package workload

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/ops/chaos/checker"
)

// Provider is a payment provider that keeps its one promise, to act once on each
// idempotency key, and is otherwise as bad as can be. It fails before acting and
// after, hangs, hangs up, redirects and answers twice, and it declines one debit
// in five. What it does follows from the key. The third attempt always gets through.
type Provider struct {
	// Hang is how long it may keep a caller waiting, if more than 2 s.
	Hang time.Duration

	mu       sync.Mutex
	debits   []checker.Debit
	attempts map[string]int
	decided  map[string]bool
}

// The ways in which an attempt goes. From failAfter on, the provider has acted.
const (
	failBefore = iota
	redirect
	failAfter
	hangUp
	hang
	answerTwice
	answerOnce
)

func (p *Provider) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.Method != http.MethodPost || r.URL.Path != "/charges" {
		return // the 200 of a sign-in page, for a client that follows redirects
	}
	var d checker.Debit
	if body, err := io.ReadAll(r.Body); err != nil || json.Unmarshal(body, &d) != nil {
		w.WriteHeader(http.StatusBadRequest)
		return
	}
	d.Key, d.TimeMs = r.Header.Get(api.HeaderID), time.Now().UnixMilli()
	way, status := p.record(d)
	switch way {
	case failBefore, failAfter:
		w.WriteHeader(http.StatusInternalServerError)
	case redirect:
		http.Redirect(w, r, "/sign-in", http.StatusFound)
	case hangUp:
		panic(http.ErrAbortHandler)
	case hang:
		sleep(r.Context(), max(p.Hang, 2*time.Second))
		w.WriteHeader(status)
	case answerTwice:
		if conn, _, err := http.NewResponseController(w).Hijack(); err == nil {
			defer conn.Close()
			for range 2 {
				fmt.Fprintf(conn, "HTTP/1.1 %d %s\r\nContent-Length: 0\r\n\r\n", status, http.StatusText(status))
				time.Sleep(20 * time.Millisecond) // so that the connection may be in use again
			}
		}
	default:
		w.WriteHeader(status)
	}
}

func (p *Provider) record(d checker.Debit) (way uint64, status int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.attempts == nil {
		p.attempts, p.decided = map[string]int{}, map[string]bool{}
	}
	p.attempts[d.Key]++
	if way = answerOnce; p.attempts[d.Key] < 3 {
		way = xxhash.Sum64String(fmt.Sprint(d.Key, p.attempts[d.Key])) % (answerOnce + 1)
	}
	if p.decided[d.Key] = p.decided[d.Key] || way >= failAfter; p.decided[d.Key] {
		d.Declined = xxhash.Sum64String(d.Key)%5 == 0
		d.Paid = !d.Declined
	}
	p.debits = append(p.debits, d)
	if d.Declined {
		return way, http.StatusPaymentRequired
	}
	return way, http.StatusCreated
}

// Debits returns the requests so far, in the order that they came.
func (p *Provider) Debits() []checker.Debit {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.Clone(p.debits)
}
