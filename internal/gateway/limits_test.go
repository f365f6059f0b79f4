package gateway_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/gateway"
	"github.com/keelhaul/keelhaul/test/memnet"
)

func TestAnswersInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := gateway.New(config(t, new(fake)))
		for _, timeout := range []time.Duration{time.Millisecond, 200 * time.Millisecond, api.DefaultTimeout} {
			headers := withID
			if timeout != api.DefaultTimeout {
				headers = slices.Concat(withID, []string{api.HeaderTimeout, fmt.Sprint(timeout.Milliseconds())})
			}
			start := time.Now()
			inTime := func() {
				t.Helper()
				if took := time.Since(start); took >= timeout || took < timeout*3/4 {
					t.Errorf("took %v of %v", took, timeout)
				}
				start = time.Now()
			}

			expectProblem(t, call(h, "POST /v1/actors/shipment/silent/payment", `{}`, headers...).Result(), 503, "unavailable")
			inTime()
			expectProblem(t, call(h, "POST /v1/actors/shipment/early/payment", `{}`, headers...).Result(), 425, "predecessor_missing")
			inTime()
			expectProblem(t, call(h, "GET /v1/actors/shipment/silent", "", headers...).Result(), 503, "unavailable")
			inTime()
			batch := batchOf(entry("slow", "a"), entry("box", "a"), entry("early", "a"), entry("", "a"))
			if got := statuses(t, call(h, "POST /v1/batch", batch, headers...)); !slices.Equal(got, []int{503, 200, 425, 400}) {
				t.Errorf("the batch got %v", got)
			}
			inTime()
		}
		time.Sleep(time.Minute) // for the answers that come too late
	})
}

func TestShedsAndRecovers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := new(fake)
		c := config(t, f)
		c.Memory = admission.NewBudget(1 << 20)
		h := gateway.New(c)
		for range 1000 {
			go call(h, "POST /v1/actors/shipment/silent/payment", `{}`, withID...)
			synctest.Wait()
		}
		if admitted := len(f.sends); admitted < 50 || admitted > 200 {
			t.Errorf("admitted %d sends to 1 MiB", admitted)
		}

		expectProblem(t, call(h, pay, `{}`, withID...).Result(), 429, "overloaded")
		expectProblem(t, call(h, "POST /v1/batch", batchOf(entry("box", "a"))).Result(), 429, "overloaded")
		expectProblem(t, call(h, "GET /v1/actors/shipment/box", "").Result(), 429, "overloaded")
		for _, path := range []string{"/healthz", "/metrics", "/v1/cluster"} {
			if w := call(h, "GET "+path, ""); w.Code != 200 {
				t.Errorf("%s got %d under load", path, w.Code)
			}
		}

		time.Sleep(api.DefaultTimeout)
		if text := call(h, "GET /metrics", "").Body.String(); !strings.Contains(text, "keelhaul_http_in_flight_bytes 0\n") {
			t.Error("some of the budget was not given back")
		}
	})
}

func TestHistoriesAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := config(t, &fake{turns: 10_000})
		c.Memory = admission.NewBudget(1 << 20)
		h := gateway.New(c)
		if w := call(h, "GET /v1/actors/shipment/box/history?limit=10000", ""); w.Code != 200 || w.Body.Len() >= 1<<20 || strings.Count(w.Body.String(), "position") == 10_000 {
			t.Errorf("got %d with %d bytes, and want a page that is cut short", w.Code, w.Body.Len())
		}

		for range 50 {
			go call(h, "GET /v1/actors/shipment/slow/history", "")
		}
		synctest.Wait()
		expectProblem(t, call(h, "GET /v1/actors/shipment/box/history", "").Result(), 429, "overloaded")
		time.Sleep(2 * time.Minute)
		if w := call(h, "GET /v1/actors/shipment/box/history", ""); w.Code != 200 {
			t.Errorf("got %d once the others had finished", w.Code)
		}
	})
}

// peer is a client that writes HTTP by hand, so that it can misbehave.
type peer struct {
	net.Conn
	responses *bufio.Reader
}

// serve runs a real server on an in-memory network, and returns a way to dial it.
func serve(t *testing.T, c gateway.Config) (dial func() peer) {
	network := memnet.New(1)
	listener, err := network.Host("10.0.0.1").Listen("10.0.0.1:80")
	if err != nil {
		t.Fatal(err)
	}
	server, client := &http.Server{Handler: gateway.New(c)}, network.Host("10.0.0.2")
	go server.Serve(listener)
	t.Cleanup(func() {
		server.Close()
		time.Sleep(time.Minute) // the server lingers over connections that it hung up on
	})
	return func() peer {
		conn, err := client.Dial(t.Context(), "10.0.0.1:80")
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { conn.Close() })
		return peer{conn, bufio.NewReader(conn)}
	}
}

func (p peer) post(t *testing.T, line, framing, body string) {
	t.Helper()
	if _, err := fmt.Fprintf(p, "%s HTTP/1.1\r\nHost: x\r\nIdempotency-Key: a\r\n%s\r\n\r\n%s", line, framing, body); err != nil {
		t.Fatal(err)
	}
}

func (p peer) response(t *testing.T) *http.Response {
	t.Helper()
	r, err := http.ReadResponse(p.responses, nil)
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func (p peer) expectService(t *testing.T) {
	t.Helper()
	p.post(t, pay, "Content-Length: 2", "{}")
	r := p.response(t)
	defer r.Body.Close()
	if r.StatusCode != 200 {
		t.Errorf("a good request got %s", r.Status)
	}
}

func TestStalledBodiesStarveNobody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dial := serve(t, config(t, new(fake)))
		start := time.Now()
		var stalled []peer
		for range 100 { // which promise six times the budget
			p := dial()
			p.post(t, "POST /v1/batch", fmt.Sprint("Content-Length: ", api.MaxBatchBytes), `{"sends":`)
			stalled = append(stalled, p)
		}
		dial().expectService(t)

		expectProblem(t, stalled[0].response(t), 503, "unavailable")
		if took := time.Since(start); took > api.DefaultTimeout {
			t.Errorf("the answer took %v", took)
		}
		if _, err := stalled[0].responses.ReadByte(); err == nil {
			t.Error("the connection went on, in the middle of a body")
		}
	})
}

func TestARejectedBodyGetsItsAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dial := serve(t, config(t, new(fake)))
		huge := strings.Repeat(" ", 8<<20)

		// A client that writes everything before it reads, and keeps its connection.
		p := dial()
		p.post(t, pay, fmt.Sprint("Content-Length: ", len(huge)), huge)
		expectProblem(t, p.response(t), 413, "too_large")
		p.post(t, pay, "Transfer-Encoding: chunked", fmt.Sprintf("%x\r\n%s\r\n0\r\n\r\n", len(huge), huge))
		expectProblem(t, p.response(t), 413, "too_large")
		time.Sleep(2 * api.DefaultTimeout)
		p.expectService(t)

		// Clients that wait to hear before they write.
		for _, framing := range []string{"Content-Length: 99999999999", "Content-Length: 2000000\r\nExpect: 100-continue"} {
			p, start := dial(), time.Now()
			p.post(t, pay, framing, "")
			expectProblem(t, p.response(t), 413, "too_large")
			if took := time.Since(start); took > time.Second {
				t.Errorf("the answer waited %v for the body", took)
			}
			if rest, _ := io.ReadAll(p.responses); len(rest) > 0 {
				t.Errorf("and then: %s", rest)
			}
		}
	})
}

// A client that wants a whole history asks for far more turns than there are.
func TestGenerousLimitOfAHistoryKeepsNobodyOut(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // the queue's rate goes by the cores
	synctest.Test(t, func(t *testing.T) {
		c := config(t, &fake{turns: 3})
		c.Queue = admission.NewQueue(admission.Config{
			Env: env.Env{Metrics: prometheus.NewRegistry()}, Memory: admission.NewBudget(1 << 20),
			Debt: func() int { return 100 }, // which starves it, even in virtual time
		})
		defer c.Queue.Close()
		g := gateway.New(c)
		synctest.Wait()
		go call(g, "GET /v1/actors/shipment/slow/history?limit=1000000", "")
		synctest.Wait()
		var sends sync.WaitGroup
		for range 50 { // since the first of an idle flow would start at once
			sends.Go(func() {
				if w := call(g, "POST /v1/actors/shipment/a/payment", "{}", api.HeaderID, "1"); w.Code != http.StatusOK {
					t.Errorf("beside one read of three turns, a send got %d %s", w.Code, w.Body)
				}
			})
		}
		sends.Wait()
		time.Sleep(time.Minute)
	})
}

// The sends under way hold no more than they are charged for, however many spaces their bodies came with.
func TestBugPaddedBodies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const budget = 24 << 20 // as with --memory 256MiB
		f := new(fake)
		c := config(t, f)
		c.Memory = admission.NewBudget(budget)
		h := gateway.New(c)

		var entries []string
		for id := range 15 {
			entries = append(entries, strings.Replace(entry("silent", fmt.Sprint(id)), `"cents":1`, `"cents":1`+strings.Repeat(" ", 1_000_000), 1))
		}
		for range 10 {
			go call(h, "POST /v1/batch", batchOf(entries...))
			synctest.Wait()
		}

		held := 0
		for _, s := range f.sends { // none has been answered
			held += cap(s.Body)
		}
		if held > budget {
			t.Errorf("the sends under way hold %d MiB, of a budget of %d MiB, and are charged %d KiB", held>>20, budget>>20, c.Memory.Used()>>10)
		}
		time.Sleep(api.DefaultTimeout)
	})
}

// slowLink takes so many bytes a second, until its deadline.
type slowLink struct {
	*httptest.ResponseRecorder
	speed    int
	deadline time.Time
}

func (l *slowLink) SetWriteDeadline(t time.Time) error {
	l.deadline = t
	return nil
}

func (l *slowLink) Write(p []byte) (int, error) {
	takes := time.Duration(len(p)) * time.Second / time.Duration(l.speed)
	if left := time.Until(l.deadline); takes > left {
		time.Sleep(left)
		return 0, os.ErrDeadlineExceeded
	}
	time.Sleep(takes)
	return l.ResponseRecorder.Write(p)
}

// showing gives every reader one state.
type showing struct {
	gateway.Actors
	state string
}

func (s showing) Read(_ ident.Actor, _ api.Caller, _ *api.Writers, _ time.Time, done func(api.ReadResult)) {
	done(api.ReadResult{State: api.State{Position: 1, State: []byte(s.state)}})
}

func TestBugLargeAnswerNeverCrossesASlowLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, state := config(t, new(fake)), `"`+strings.Repeat("x", 8<<20)+`"`
		c.Actors = showing{c.Actors, state}
		read := func(speed int) (whole bool, took time.Duration) {
			link, began := &slowLink{ResponseRecorder: httptest.NewRecorder(), speed: speed}, time.Now()
			gateway.New(c).ServeHTTP(link, httptest.NewRequest("GET", "/v1/actors/shipment/box", nil))
			return link.Body.Len() > len(state), time.Since(began)
		}
		if whole, took := read(80_000); !whole {
			t.Errorf("a reader who never paused was cut off after %v", took)
		}
		c.Env = config(t, new(fake)).Env // with metrics of its own
		if whole, took := read(1000); whole || took > 31*time.Second {
			t.Errorf("one who barely reads was kept for %v", took)
		}
	})
}
