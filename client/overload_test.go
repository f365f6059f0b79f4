package client_test

import (
	"context"
	"crypto/ed25519"
	cryptorand "crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"io"
	"math/big"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/standin"
)

// strainedHost has time for all that it is offered. But it is slow in a way that it does not report,
// as when its turns wait for the store, and it refuses a share of the batches.
type strainedHost struct {
	http.Transport

	mu       sync.Mutex
	rand     *rand.Rand
	takes    time.Duration // for half of the batches. A quarter take no time, and the rest are between.
	refuses  float64
	requests int
}

func (h *strainedHost) RoundTrip(r *http.Request) (*http.Response, error) {
	h.mu.Lock()
	takes, refused := time.Duration(float64(h.takes)*min(max(4*h.rand.Float64()-1, 0), 1)), h.rand.Float64() < h.refuses
	h.requests++
	h.mu.Unlock()
	if r.Method != http.MethodPost {
		return h.Transport.RoundTrip(r)
	}
	time.Sleep(takes)
	if !refused {
		return h.Transport.RoundTrip(r)
	}
	body, _ := api.Encode(scripted(api.CodeOverloaded))
	return &http.Response{
		StatusCode: http.StatusTooManyRequests,
		Header:     http.Header{api.HeaderRetry: {strconv.Itoa(int(1000 * h.refuses))}},
		Body:       io.NopCloser(strings.NewReader(string(body))),
	}, nil
}

// Ten actors get half of the load, at 100 messages a second each. They would fall far behind
// if refusals left them only a few messages for a round trip.
func TestBusyActorsKeepUpWithAStrainedHost(t *testing.T) {
	const busy, ticks, tick, takes = 10, 2000, 10 * time.Millisecond, 200 * time.Millisecond
	host := &strainedHost{rand: rand.New(rand.NewPCG(1, 1))}
	inWorld(t, client.Config{Transport: host}, func(w *world) {
		host.MaxIdleConnsPerHost = 256
		host.DialContext = func(ctx context.Context, _, address string) (net.Conn, error) { return w.Dial(ctx, address) }
		defer host.CloseIdleConnections()
		w.warm()
		host.mu.Lock()
		host.takes, host.refuses = takes, 0.02
		host.mu.Unlock()
		var all []*sent
		for i := range ticks {
			for actor := range busy {
				all = append(all, w.send(w.Context(), keyOn(0, actor), strconv.Itoa(i), client.InOrder))
				all = append(all, w.send(w.Context(), keyOn(0, 1000+i*busy+actor), "a", client.InOrder))
				time.Sleep(tick / busy)
			}
		}
		var waits []time.Duration
		for _, s := range all {
			waits = append(waits, s.want(nil).took)
		}
		slices.Sort(waits)
		if p99 := waits[len(waits)*99/100]; p99 > 5*takes {
			w.Errorf("the p99 was %v", p99)
		}
		if host.requests > len(all)/10 {
			w.Errorf("%d messages took %d requests", len(all), host.requests)
		}
		for actor := range busy {
			w.wantTurns(keyOn(0, actor), numbered(ticks)...)
		}
	})
}

// resumeLimit is how long an actor may go without a turn, once its shard can work.
const resumeLimit = 15 * time.Second

// wantSteadyTurns waits for each actor's messages, which were all sent at began. It wants no actor
// to go for longer than resumeLimit without an answer, counted from the heal. It returns the longest wait.
func (w *world) wantSteadyTurns(lines [][]*sent, began, healed time.Time) (longest time.Duration) {
	w.Helper()
	late := 0
	for _, line := range lines {
		last, gap := healed, time.Duration(0)
		for _, s := range line {
			if at := began.Add(s.want(nil).took); at.After(last) {
				last, gap = at, max(gap, at.Sub(last))
			}
		}
		if longest = max(longest, gap); gap > resumeLimit {
			late++
		}
	}
	if late > 0 {
		w.Errorf("%d actors of %d took none of their messages for over %v, and one for %v", late, len(lines), resumeLimit, longest)
	}
	return longest
}

// The backlog is 30 s of work. If each actor's were sent whole, the last would wait for all of it.
func TestBugHealWithBacklog(t *testing.T) {
	behindSlowNodes(t, func(w *world, slow *slowNodes) {
		const actors = 200
		ids := numbered(30)
		w.strand(new(tally))
		w.sendToMany(0, 1)
		time.Sleep(5 * time.Second)
		var lines [][]*sent
		began := time.Now()
		for i := range actors {
			lines = append(lines, w.chain(keyOn(0, 1+i), ids...))
		}
		time.Sleep(10 * time.Second)
		slow.mu.Lock()
		slow.perSend = 5 * time.Millisecond
		slow.mu.Unlock()

		w.Play(standin.Script{})
		t.Log("the longest wait was", w.wantSteadyTurns(lines, began, time.Now()))
		for i := range actors {
			w.wantTurns(keyOn(0, 1+i), ids...)
		}
	})
}

// fronts speak TLS for the scripted nodes, as slowly as a test wants.
type fronts struct {
	mu       sync.Mutex
	takes    time.Duration // each handshake
	underWay [standin.Nodes]int
	most     int // at one node
	begun    int
	open     []net.Conn
}

func frontURL(node int) string { return "https://" + standin.IP(node) + ":7701" }

func behindTLS(t *testing.T, test func(*world, *fronts)) {
	_, key, _ := ed25519.GenerateKey(cryptorand.Reader)
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	der, err := x509.CreateCertificate(cryptorand.Reader, template, template, key.Public(), key)
	if err != nil {
		t.Fatal(err)
	}
	config := &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: key}}}
	inWorld(t, client.Config{URLs: []string{frontURL(0)}, TLS: &tls.Config{InsecureSkipVerify: true}}, func(w *world) {
		f := new(fronts)
		for node := range standin.Nodes {
			listener, err := w.Net.Host(standin.IP(node)).Listen(standin.IP(node) + ":7701")
			if err != nil {
				w.Fatal(err)
			}
			defer listener.Close()
			go func() {
				for raw, err := listener.Accept(); err == nil; raw, err = listener.Accept() {
					go f.serve(w, node, raw, config)
				}
			}()
		}
		defer func() {
			w.c.Close()
			f.hangUp()
			time.Sleep(time.Minute) // for the last handshakes
		}()
		w.Play(standin.Script{Advertise: frontURL})
		w.warm()
		test(w, f)
	})
}

func (f *fronts) serve(w *world, node int, raw net.Conn, config *tls.Config) {
	defer raw.Close()
	f.mu.Lock()
	f.underWay[node]++
	f.most, f.begun, f.open = max(f.most, f.underWay[node]), f.begun+1, append(f.open, raw)
	takes := f.takes
	f.mu.Unlock()
	time.Sleep(takes)
	f.mu.Lock()
	f.underWay[node]--
	f.mu.Unlock()

	behind, err := w.Net.Host(standin.IP(node)).Dial(context.Background(), standin.IP(node)+":7700")
	if err != nil {
		return
	}
	defer behind.Close()
	conn := tls.Server(raw, config)
	go func() { _, _ = io.Copy(conn, behind) }()
	_, _ = io.Copy(behind, conn)
}

// take sets how long handshakes take from now on, and returns the counts since the last call.
func (f *fronts) take(d time.Duration) (most, begun int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	most, begun = f.most, f.begun
	f.takes, f.most, f.begun = d, 0, 0
	return most, begun
}

func (f *fronts) hangUp() {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, conn := range f.open {
		conn.Close()
	}
}

// Answers become slow, and handshakes slower still. So a batch that finds every connection busy gets
// one of them before its own is ready, and the next batch is in the same position.
func TestBugHandshakesFeedAnOverload(t *testing.T) {
	behindTLS(t, func(w *world, f *fronts) {
		f.take(time.Second)
		w.slowTo(100 * time.Millisecond)
		w.trickle("a", 2*time.Second)
		// One is for batches, and the routes may be fetched beside it.
		if most, _ := f.take(time.Second); most > 2 {
			w.Errorf("%d handshakes with one node were under way at once", most)
		}
		time.Sleep(20 * time.Second)
		if _, begun := f.take(0); begun > standin.Nodes+1 { // those that were on their way
			w.Errorf("%d handshakes began when every message had its answer", begun)
		}
	})
}

// Batches wait behind a handshake that hangs, but a probe does not, and they can use its connection.
func TestAHandshakeThatHangsKeepsNoNodeOutOfUse(t *testing.T) {
	behindTLS(t, func(w *world, f *fronts) {
		f.take(30 * time.Second)
		f.hangUp()
		time.Sleep(time.Millisecond)
		var all []*sent
		for i := range 300 {
			if i == 50 {
				f.take(0)
			}
			all = append(all, w.send(w.Context(), keyOn(i%standin.Shards, 0), strconv.Itoa(i), client.InOrderNew))
			time.Sleep(10 * time.Millisecond)
		}
		for i, s := range all {
			if got := s.want(nil).ack.Position; int(got) != i/standin.Shards+1 {
				w.Fatalf("message %d was told position %d", i, got)
			}
			s.within(10 * time.Second)
		}
	})
}
