package transport

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/wake"
	"github.com/keelhaul/keelhaul/test/memnet"
)

// mesh is some transports, and their gossip. That shows every node alive.
type mesh struct {
	net     *memnet.Net
	nodes   map[ident.Node]*Transport
	blocks  atomic.Pointer[func(from, to ident.Node) bool] // which dials are dropped
	narrows atomic.Pointer[func(from, to ident.Node) bool] // which links drop the dialler's large packets
	silent  atomic.Uint64                                  // the node that is not heard from
	mute    atomic.Uint64                                  // the node to which signals are lost
	trip    atomic.Int64                                   // a dial takes three of these round trips, as with keys
	signals atomic.Int32
}

func meshIP(id ident.Node) string { return fmt.Sprintf("10.0.%d.%d", id>>8, id&255) }

func withMesh(t *testing.T, size ident.Node, test func(*testing.T, *mesh)) {
	synctest.Test(t, func(t *testing.T) {
		m := &mesh{net: memnet.New(1), nodes: map[ident.Node]*Transport{}}
		m.block(func(_, _ ident.Node) bool { return false })
		byAddr := map[string]ident.Node{}
		for id := ident.Node(1); id <= size; id++ {
			addr := meshIP(id) + ":7001"
			n := must(New(Config{
				Env: env.Env{
					Rand: env.Seeded(1, uint64(id)), Net: meshNode{m.net.Host(meshIP(id)), m, id, byAddr},
					Log: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(),
				},
				Listen: addr, Self: id, Gossip: meshNode{mesh: m, id: id},
				Cluster:   func() ident.Cluster { return 1 },
				RoundTrip: func() time.Duration { return time.Duration(m.trip.Load()) },
				Resolve:   func(id ident.Node) (string, bool) { return meshIP(id) + ":7001", true },
			}))
			n.HandleCall(kindEcho, func(_ ident.Node, payload []byte, answer func([]byte)) { answer(payload) })
			n.HandleStream(kindEcho, func(_ ident.Node, c net.Conn) { io.CopyN(c, c, 1<<20) })
			m.nodes[id], byAddr[addr] = n, id
			n.Start()
			t.Cleanup(n.Close)
		}
		test(t, m)
	})
}

func (m *mesh) block(f func(from, to ident.Node) bool) { m.blocks.Store(&f) }

// wantAnswer calls until it gets an answer.
func (m *mesh) wantAnswer(t *testing.T, from, to ident.Node, within time.Duration) {
	t.Helper()
	for began := time.Now(); ; time.Sleep(tick) {
		_, err := m.nodes[from].Call(t.Context(), to, kindEcho, nil)
		if time.Since(began) > within {
			t.Errorf("after %v, node %d gets from node %d: %v", within, from, to, err)
		} else if err != nil {
			continue
		}
		return
	}
}

// meshNode is one node's network, and its gossip.
type meshNode struct {
	env.Network
	mesh   *mesh
	id     ident.Node
	byAddr map[string]ident.Node
}

func (n meshNode) Dial(ctx context.Context, addr string) (net.Conn, error) {
	if (*n.mesh.blocks.Load())(n.id, n.byAddr[addr]) {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	if trip := time.Duration(n.mesh.trip.Load()); trip > 0 {
		wake.After(ctx, 3*trip)
	}
	c, err := n.Network.Dial(ctx, addr)
	if narrows := &n.mesh.narrows; err == nil && narrows.Load() != nil {
		c = &narrowConn{Conn: c, narrow: func() bool { return (*narrows.Load())(n.id, n.byAddr[addr]) }}
	}
	return c, err
}

func (meshNode) Admitted(ident.Node) bool { return true }
func (n meshNode) Alive() []ident.Node    { return slices.Sorted(maps.Keys(n.mesh.nodes)) }

func (meshNode) MayRelay(ident.Node) bool { return true }

func (n meshNode) HeardSince(id ident.Node, _ time.Time) bool {
	return n.mesh.silent.Load() != uint64(id)
}

func (n meshNode) Signal(to ident.Node, packet []byte) {
	n.mesh.signals.Add(1)
	if n.mesh.mute.Load() != uint64(to) {
		n.mesh.nodes[to].Signalled(n.id, packet)
	}
}

func TestPeerIsReachedByAnyPathAndDirectlyOnceThatWorks(t *testing.T) {
	for name, c := range map[string]struct {
		blocks func(from, to ident.Node) bool
		want   Indirect
	}{
		"cut":                 {func(from, to ident.Node) bool { return from+to == 1+2 }, Indirect{2, 3, true}},
		"one cannot call out": {func(from, _ ident.Node) bool { return from == 1 }, Indirect{2, 0, false}},
		"neither can":         {func(from, _ ident.Node) bool { return from != 3 }, Indirect{2, 3, true}},
		"neither is called":   {func(_, to ident.Node) bool { return to != 3 }, Indirect{2, 3, true}},
	} {
		t.Run(name, func(t *testing.T) {
			withMesh(t, 3, func(t *testing.T, m *mesh) {
				a := m.nodes[1]
				m.block(c.blocks)
				m.wantAnswer(t, 1, 2, 7*time.Second)
				if got := a.Indirect(); !slices.Contains(got, c.want) || a.Refused(2) {
					t.Errorf("the paths are %v, want %v", got, c.want)
				}

				// The far end closes as soon as it has written the last byte.
				stream, sent := must(a.Stream(t.Context(), 2, kindEcho)), pattern(1<<20)
				var writer sync.WaitGroup
				writer.Go(func() { stream.Write(sent) })
				if got, err := io.ReadAll(stream); !bytes.Equal(got, sent) {
					t.Errorf("a stream brought back %d of %d bytes: %v", len(got), len(sent), err)
				}
				writer.Wait()
				stream.Close()

				m.block(func(_, _ ident.Node) bool { return false })
				time.Sleep(2 * directEvery)
				m.wantAnswer(t, 1, 2, time.Second)
				time.Sleep(time.Second)
				if a.Indirect() != nil || len(m.nodes[3].tunnels) > 0 {
					t.Errorf("after the heal the paths are %v, and %d tunnels are open", a.Indirect(), len(m.nodes[3].tunnels))
				}
			})
		})
	}
}

func TestGoBetweenThatDiesIsReplaced(t *testing.T) {
	withMesh(t, 4, func(t *testing.T, m *mesh) {
		a := m.nodes[1]
		m.block(func(from, to ident.Node) bool { return from+to == 1+2 })
		m.wantAnswer(t, 1, 2, 7*time.Second)
		if time.Sleep(time.Second); a.ReliantFor(2) {
			t.Error("the second go-between has not been found")
		}
		m.nodes[a.Indirect()[0].Via].Close()
		if a.Call(t.Context(), 2, kindEcho, nil); a.Refused(2) {
			t.Error("the go-between's death is taken for the peer's")
		}
		m.wantAnswer(t, 1, 2, 7*time.Second)
		if time.Sleep(5 * time.Second); !a.ReliantFor(2) {
			t.Error("the last go-between is not known to be the last")
		}
	})
}

func TestNoPathIsSoughtToAPeerThatIsNotHeardFrom(t *testing.T) {
	withMesh(t, 5, func(t *testing.T, m *mesh) {
		m.silent.Store(2)
		m.net.PowerOff(meshIP(2))
		for range 100 {
			m.nodes[1].Post(2, KindRaft, nil)
			time.Sleep(tick)
		}
		if sent := m.signals.Load(); sent > 0 {
			t.Errorf("%d signals were sent", sent)
		}
	})
}

// The search begins while the peer stops, and its machine comes back between two of the tries.
func TestPeerThatWasOnlyAwayKeepsNoPath(t *testing.T) {
	for away := tick; away < 5*time.Second; away += 3 * tick {
		withMesh(t, 3, func(t *testing.T, m *mesh) {
			m.block(func(from, to ident.Node) bool { return from == 2 || to == 2 })
			time.AfterFunc(away, func() { m.block(func(_, _ ident.Node) bool { return false }) })
			for range 100 {
				m.nodes[1].Post(2, KindRaft, nil)
				if time.Sleep(tick); m.nodes[1].Indirect() != nil {
					t.Fatalf("after %v away, its path is %v", away, m.nodes[1].Indirect())
				}
			}
		})
	}
}
