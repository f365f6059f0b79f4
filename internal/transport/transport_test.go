package transport

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/test/memnet"
)

// Test nodes handle these kinds.
const (
	kindEcho   = KindActor
	kindIgnore = KindDirectory // never answered
)

type testNode struct {
	*Transport
	ip      string
	cluster atomic.Uint64
	mourns  atomic.Bool // its gossip holds every peer dead
	posts   chan []byte

	mu  sync.Mutex
	log strings.Builder
}

func (n *testNode) Write(b []byte) (int, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.log.Write(b)
}

func (n *testNode) logged() string {
	synctest.Wait()
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.log.String()
}

// ipOf gives nodes 2 and 102 the same address.
func ipOf(id ident.Node) string { return fmt.Sprintf("10.0.0.%d", id%100) }

func startNode(t *testing.T, network *memnet.Net, id ident.Node, prepare ...func(*Transport)) *testNode {
	n := &testNode{ip: ipOf(id), posts: make(chan []byte, 10_000)}
	n.Transport = must(New(Config{
		Env: env.Env{
			Rand: env.Seeded(1, uint64(id)), Net: network.Host(n.ip),
			Log: slog.New(slog.NewTextHandler(n, nil)), Metrics: prometheus.NewRegistry(),
		},
		Listen:  n.ip + ":7001",
		Self:    id,
		Cluster: func() ident.Cluster { return ident.Cluster(n.cluster.Load()) },
		Resolve: func(id ident.Node) (string, bool) { return ipOf(id) + ":7001", id < 1000 },
		Dead:    func(ident.Node) bool { return n.mourns.Load() },
	}))
	n.HandlePost(KindRaft, func(_ ident.Node, payload []byte) { n.posts <- payload })
	n.HandleCall(kindEcho, func(_ ident.Node, payload []byte, answer func([]byte)) { answer(payload) })
	n.HandleCall(kindIgnore, func(ident.Node, []byte, func([]byte)) {})
	n.HandleStream(kindEcho, func(_ ident.Node, c net.Conn) { io.Copy(c, c) })
	for _, p := range prepare {
		p(n.Transport)
	}
	n.Start()
	t.Cleanup(n.Close)
	return n
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// withPair runs a test on nodes 1 and 2.
func withPair(t *testing.T, test func(t *testing.T, network *memnet.Net, a, b *testNode)) {
	synctest.Test(t, func(t *testing.T) {
		network := memnet.New(1)
		test(t, network, startNode(t, network, 1), startNode(t, network, 2))
	})
}

// wantCall makes a call and checks its error: none, or all of those given.
func (n *testNode) wantCall(t *testing.T, to ident.Node, k Kind, want ...error) error {
	t.Helper()
	answer, err := n.Call(t.Context(), to, k, []byte("hello"))
	if len(want) == 0 && (err != nil || string(answer) != "hello") {
		t.Fatalf("call: got %q, %v", answer, err)
	}
	for _, w := range want {
		if !errors.Is(err, w) {
			t.Fatalf("call: got error %v, want %v", err, w)
		}
	}
	return err
}

func pattern(size int) []byte {
	b := make([]byte, size)
	for i := range b {
		b[i] = byte(i + i>>8 + size)
	}
	return b
}

// sizes lie on both sides of each buffer's limit.
var sizes = []int{
	0, 1, 300, ownBuffer - headerSize, ownBuffer - headerSize + 1, 7,
	borrowedBuffer - headerSize, borrowedBuffer - headerSize + 1, 9, 3 << 20, 1 << 20, 11,
}

func TestPostsArriveWholeAndInOrder(t *testing.T) {
	withPair(t, func(t *testing.T, _ *memnet.Net, a, b *testNode) {
		for _, size := range sizes {
			payload := pattern(size)
			a.Post(2, KindRaft, payload)
			clear(payload)
		}
		time.Sleep(time.Second) // so that a payload still in a shared buffer is overwritten
		for _, size := range sizes {
			if got := <-b.posts; !bytes.Equal(got, pattern(size)) {
				t.Fatalf("a post of %d bytes arrived as %d other bytes", size, len(got))
			}
		}
	})
}

func TestCallsGetTheirOwnAnswers(t *testing.T) {
	withPair(t, func(t *testing.T, _ *memnet.Net, a, _ *testNode) {
		var callers sync.WaitGroup
		for _, to := range []ident.Node{1, 2} {
			for _, size := range sizes {
				callers.Go(func() {
					if got, err := a.Call(t.Context(), to, kindEcho, pattern(size)); err != nil || !bytes.Equal(got, pattern(size)) {
						t.Errorf("echo of %d bytes from node %d: %d bytes, %v", size, to, len(got), err)
					}
				})
			}
		}
		callers.Wait()
	})
}

func TestStream(t *testing.T) {
	withPair(t, func(t *testing.T, _ *memnet.Net, a, b *testNode) {
		c := must(a.Stream(t.Context(), 2, kindEcho))
		defer c.Close()
		sent, got := pattern(1<<20), make([]byte, 1<<20)
		go c.Write(sent)
		if _, err := io.ReadFull(c, got); err != nil || !bytes.Equal(got, sent) {
			t.Fatalf("the echo differs: %v", err)
		}
		if _, err := a.Stream(t.Context(), 2, KindStats); !errors.Is(err, unhandled) {
			t.Errorf("stream without a handler: %v", err)
		}
		b.Close()
		if _, err := c.Read(got); err == nil {
			t.Error("the stream outlived its transport")
		}
	})
}

func TestCallsThatCannotBeSent(t *testing.T) {
	withPair(t, func(t *testing.T, _ *memnet.Net, a, _ *testNode) {
		a.wantCall(t, 2, KindStats, ErrNotSent, unhandled)
		a.wantCall(t, 102, kindEcho, ErrNotSent, otherNode)
		a.wantCall(t, 3, kindEcho, ErrNotSent)
		a.wantCall(t, 1000, kindEcho, ErrNotSent, errNoAddress)
		for id, want := range map[ident.Node]bool{2: false, 102: true, 3: true, 1000: false} {
			if a.Refused(id) != want {
				t.Errorf("Refused(%d) is not %v", id, want)
			}
		}
		if _, err := a.Call(t.Context(), 2, kindEcho, make([]byte, MaxPayload+1)); !errors.Is(err, ErrNotSent) {
			t.Errorf("oversized call: %v", err)
		}
		a.Close()
		a.wantCall(t, 2, kindEcho, ErrNotSent, errClosed)
		a.wantCall(t, 4, kindEcho, ErrNotSent, errClosed)
	})
}

func TestSlowAnswerIsNotSilence(t *testing.T) {
	withPair(t, func(t *testing.T, _ *memnet.Net, a, _ *testNode) {
		deadline := time.Now().Add(10 * idlePeriod)
		done := make(chan error)
		a.Go(2, kindIgnore, nil, deadline, func(_ []byte, err error) { done <- err })
		if err, late := <-done, time.Since(deadline); err != context.DeadlineExceeded || late < 0 || late > tick {
			t.Fatalf("got %v, %v after the deadline", err, late)
		}
	})
}

func TestQueuesAreBounded(t *testing.T) {
	withPair(t, func(t *testing.T, network *memnet.Net, a, b *testNode) {
		for range defaultMemory / callCost {
			a.Go(2, kindIgnore, nil, time.Time{}, func([]byte, error) {})
		}
		a.wantCall(t, 2, kindEcho, ErrNotSent, ErrBusy)

		network.Freeze(b.ip)
		payload, taken := make([]byte, 1<<20), 0
		for a.Post(2, KindRaft, payload) {
			if taken += len(payload); taken > defaultMemory {
				t.Fatalf("%d bytes are queued for a peer that reads nothing", taken)
			}
		}
	})
}

func TestClustersRefuseEachOther(t *testing.T) {
	withPair(t, func(t *testing.T, _ *memnet.Net, a, b *testNode) {
		a.wantCall(t, 2, kindEcho)
		a.cluster.Store(7)
		a.wantCall(t, 2, kindEcho)

		b.cluster.Store(8) // while the connection lasts
		if _, err := a.Call(t.Context(), 2, kindEcho, nil); err == nil {
			t.Fatal("a node of another cluster answered")
		}
		a.wantCall(t, 2, kindEcho, ErrNotSent, otherCluster)
		if !strings.Contains(a.logged(), "different clusters") || !strings.Contains(b.logged(), "different clusters") {
			t.Errorf("both should say why:\n%s%s", a.logged(), b.logged())
		}
	})
}
