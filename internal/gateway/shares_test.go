package gateway_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/gateway"
)

// smallGateway has the budget of a node of 256 MiB.
func smallGateway(t *testing.T) *gateway.Gateway {
	c := config(t, new(fake))
	c.Keys, c.Memory = grants{}, admission.NewBudget(24<<20)
	return gateway.New(c)
}

func batchOfMiB(n int) string {
	send := `{"type":"shipment","key":"box","message":"payment","id":"a","body":{"note":"` + strings.Repeat("n", 512<<10) + `"}}`
	return `{"sends":[` + strings.Repeat(send+",", 2*n-1) + send + `]}`
}

// slowCaller sends all but the last byte of a body at once, and that one later.
type slowCaller struct {
	*httptest.ResponseRecorder
	last time.Time
	cut  chan struct{}
}

func (c *slowCaller) SetReadDeadline(t time.Time) error {
	if !t.After(time.Now()) {
		close(c.cut)
	}
	return nil
}

func (c *slowCaller) Read([]byte) (int, error) {
	select {
	case <-c.cut:
		return 0, os.ErrDeadlineExceeded
	case <-time.After(time.Until(c.last)):
		return 0, io.EOF
	}
}

// post returns the status of a request whose body takes so long.
func post(h http.Handler, token, path, body string, takes time.Duration, headers ...string) int {
	c := &slowCaller{httptest.NewRecorder(), time.Now().Add(takes), make(chan struct{})}
	r := httptest.NewRequest("POST", path, io.MultiReader(strings.NewReader(body[:len(body)-1]), c, strings.NewReader(body[len(body)-1:])))
	r.ContentLength = int64(len(body))
	headers = append(headers, "Authorization", "Bearer "+token, "Keelhaul-Timeout-Ms", "300000", "Idempotency-Key", "id")
	for i := 0; i < len(headers); i += 2 {
		r.Header.Set(headers[i], headers[i+1])
	}
	func() {
		defer func() { _ = recover() }() // it hangs up on a body that it cannot finish
		h.ServeHTTP(c, r)
	}()
	return c.Code
}

// The greedy token replaces each of its requests as soon as that ends, long before a refused caller is back.
func TestATokenThatHoldsMoreMakesRoomForAnother(t *testing.T) {
	body := `{"note":"` + strings.Repeat("n", 500<<10) + `"}`
	for name, hold := range map[string]func(http.Handler) int{
		"slow bodies": func(h http.Handler) int {
			return post(h, "send", "/v1/actors/shipment/box/payment", body, 4*time.Minute)
		},
		"bodies that end just in time": func(h http.Handler) int {
			return post(h, "send", "/v1/actors/shipment/box/payment", body, 900*time.Millisecond)
		},
		"waits for a predecessor": func(h http.Handler) int {
			return post(h, "send", "/v1/actors/shipment/early/payment", body, 0, "Keelhaul-After", "never")
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				g := smallGateway(t)
				var over atomic.Bool
				var greedy sync.WaitGroup
				for range 40 {
					greedy.Go(func() {
						for !over.Load() {
							if hold(g) == http.StatusTooManyRequests {
								time.Sleep(time.Second)
							}
						}
					})
					time.Sleep(23 * time.Millisecond)
				}
				began, batch := time.Now(), batchOfMiB(8)
				for post(g, "admin", "/v1/batch", batch, 0) != http.StatusOK && time.Since(began) < 30*time.Second {
					time.Sleep(2 * time.Second)
				}
				if took := time.Since(began); took == 0 || took > 15*time.Second {
					t.Errorf("the other token's batch was kept out for %v", took)
				}
				over.Store(true)
				if greedy.Wait(); g.Memory.Used() != 0 {
					t.Errorf("%d bytes were not given back", g.Memory.Used())
				}
			})
		})
	}
}

// Each has a slow link, and a batch that leaves no room for the other's. They must not end each other's in turn.
func TestTwoTokensWithLargeSlowBatchesBothGetThrough(t *testing.T) {
	for _, sizes := range [][2]int{{12, 12}, {15, 12}, {12, 15}} {
		synctest.Test(t, func(t *testing.T) {
			g := smallGateway(t)
			var both sync.WaitGroup
			for i, token := range []string{"send", "admin"} {
				both.Go(func() {
					batch := batchOfMiB(sizes[i])
					for began := time.Now(); post(g, token, "/v1/batch", batch, 20*time.Second) != http.StatusOK; time.Sleep(4 * time.Second) {
						if time.Since(began) > time.Minute {
							t.Errorf("of batches of %v MiB, number %d never got through", sizes, i)
							return
						}
					}
				})
				time.Sleep(3 * time.Second)
			}
			both.Wait()
		})
	}
}
