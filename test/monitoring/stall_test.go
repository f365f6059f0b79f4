package monitoring_test

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"io"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/internal/replication/replicationpb"
	"github.com/keelhaul/keelhaul/internal/transport"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// alarm has work for ever once it is set, with no client to keep it up.
type (
	alarm struct{}
	set   struct{}
	ring  struct{}
)

func (set) Apply(t *actor.Turn[alarm]) error {
	t.RepeatTimer("ring", t.Now(), 100*time.Millisecond, ring{})
	return nil
}

func (ring) Apply(*actor.Turn[alarm]) error { return nil }

// ward is three nodes with one shard, whose Raft messages a test can lose one by one.
// Gossip, calls and the directory are left alone, so nothing else looks wrong.
type ward struct {
	*memcluster.Cluster
	t *testing.T

	mu    sync.Mutex
	loses func(*replicationpb.Message) bool
	log   strings.Builder // of all nodes
}

func inWard(t *testing.T, story func(*testing.T, *ward)) {
	types := []actor.Definition{actor.Define("alarm", actor.On[set]("set"), actor.On[ring]("ring"))}
	memcluster.Run(t, types, func(t *testing.T, c *memcluster.Cluster) {
		w := &ward{Cluster: c, t: t}
		for range 3 {
			c.Add().Tune = func(e *env.Env) {
				e.Net, e.Log = lossyNetwork{e.Net, w}, slog.New(slog.NewTextHandler(io.MultiWriter(w, t.Output()), nil))
			}
		}
		c.Found(3, `"shards": 1`)
		story(t, w)
	})
}

func (w *ward) Write(line []byte) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.log.Write(line)
}

func (w *ward) logged(words string) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return strings.Contains(w.log.String(), words)
}

func (w *ward) lose(match func(*replicationpb.Message) bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.loses = match
}

func (w *ward) setAlarm() {
	w.Must(client.Send(w.t.Context(), w.Client, "set", actor.Key[alarm]("a"), set{}))
}

func (w *ward) host() *memcluster.Node {
	name := w.vitals(w.Nodes[0]).Shards[0].Host
	return w.Nodes[slices.IndexFunc(w.Nodes, func(n *memcluster.Node) bool { return n.Config.Name == name })]
}

func (w *ward) vitals(n *memcluster.Node) (v api.Vitals) {
	_, body := n.Get("/v1/cluster/vitals")
	w.Must(json.Unmarshal([]byte(body), &v))
	return v
}

// wantStalled checks all that each node tells an operator.
func (w *ward) wantStalled(want int) {
	w.t.Helper()
	for _, n := range w.Nodes {
		var view api.Cluster
		_, body := n.Get("/v1/cluster")
		w.Must(json.Unmarshal([]byte(body), &view))
		if view.Shards != (api.ShardCounts{Total: 1, Stalled: want}) {
			w.t.Errorf("%s counts %+v", n.Config.Name, view.Shards)
		}
		if _, metrics := n.Get("/metrics"); !strings.Contains(metrics, fmt.Sprint(`keelhaul_cluster_shard_conditions{condition="stalled"} `, want)) {
			w.t.Errorf("%s's metric is not %d", n.Config.Name, want)
		}
		findings := w.vitals(n).Findings
		if slices.ContainsFunc(findings, func(f api.Finding) bool {
			return f.Check == "stalled" && f.Severity == api.Critical && strings.Contains(f.Problem, "shard 1") && len(f.Nodes) > 0
		}) != (want > 0) {
			w.t.Errorf("%s finds %+v", n.Config.Name, findings)
		}
	}
}

// wantStallToldUntilMended ends a story that has planted one.
func (w *ward) wantStallToldUntilMended() {
	w.t.Helper()
	w.wantStalled(1)
	if !w.logged("shards are stalled") || !w.logged("shards=[1]") {
		w.t.Error("no node has logged the stall")
	}
	w.lose(nil)
	time.Sleep(30 * time.Second)
	w.wantStalled(0)
	if !w.logged("no longer stalled") {
		w.t.Error("no node has logged the stall's end")
	}
}

// carries matches a message that has such an entry.
func carries(m *replicationpb.Message, match func(*journalpb.Entry) bool) bool {
	return slices.ContainsFunc(m.Entries, func(e *replicationpb.Entry) bool {
		command, entry := new(replicationpb.Command), new(journalpb.Entry)
		return command.UnmarshalVT(e.Data) == nil && entry.UnmarshalVT(command.GetMachine()) == nil && match(entry)
	})
}

func hasTurns(e *journalpb.Entry) bool { return len(e.Turns) > 0 }

func TestShardWhoseEntryNeverArrivesIsReported(t *testing.T) {
	inWard(t, func(t *testing.T, w *ward) {
		w.setAlarm()
		w.lose(func(m *replicationpb.Message) bool { return carries(m, hasTurns) })
		time.Sleep(20 * time.Second)
		w.wantStallToldUntilMended()
	})
}

func TestLeaderThatNeverBecomesHostIsReported(t *testing.T) {
	for name, match := range map[string]func(*journalpb.Entry) bool{
		"first entry": func(*journalpb.Entry) bool { return true },
		"fence":       func(e *journalpb.Entry) bool { return e.Fence != nil },
	} {
		t.Run(name, func(t *testing.T) {
			inWard(t, func(t *testing.T, w *ward) {
				host := w.host()
				w.lose(func(m *replicationpb.Message) bool { return carries(m, match) })
				w.Must(host.Stop())
				host.Start()
				time.Sleep(45 * time.Second)
				w.wantStallToldUntilMended()
			})
		})
	}
}

// Here the log keeps growing, by elections and fences.
func TestShardThatLosesItsHostWithEveryTurnIsReported(t *testing.T) {
	inWard(t, func(t *testing.T, w *ward) {
		w.setAlarm()
		deposed := map[uint64]bool{} // by term
		w.lose(func(m *replicationpb.Message) bool {
			deposed[m.Term] = deposed[m.Term] || carries(m, hasTurns)
			return deposed[m.Term] && (m.Beat != 0 || len(m.Entries) > 0)
		})
		time.Sleep(2 * time.Minute)
		w.wantStallToldUntilMended()
	})
}

func TestIdlenessLoadAndFailoversAreNoStall(t *testing.T) {
	inWard(t, func(t *testing.T, w *ward) {
		time.Sleep(time.Minute)
		w.setAlarm()
		for range 3 {
			host := w.host()
			for _, n := range w.Nodes {
				if n != host {
					w.Net.Cut([]string{host.IP}, []string{n.IP})
				}
			}
			time.Sleep(30 * time.Second)
			w.Net.Heal()
			time.Sleep(30 * time.Second)
		}
		if w.wantStalled(0); w.logged("shards are stalled") {
			t.Error("a node has logged a stall")
		}
	})
}

type lossyNetwork struct {
	env.Network
	ward *ward
}

func (n lossyNetwork) Dial(ctx context.Context, addr string) (net.Conn, error) {
	c, err := n.Network.Dial(ctx, addr)
	if err != nil {
		return nil, err
	}
	return lossyConn{c, n.ward}, nil
}

func (n lossyNetwork) Listen(addr string) (net.Listener, error) {
	l, err := n.Network.Listen(addr)
	if err != nil {
		return nil, err
	}
	return lossyListener{l, n.ward}, nil
}

type lossyListener struct {
	net.Listener
	ward *ward
}

func (l lossyListener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return lossyConn{c, l.ward}, nil
}

type lossyConn struct {
	net.Conn
	ward *ward
}

// Write relies on the transport writing whole frames, laid out as its frame.go says.
// Anything else fails their checksum, and passes as it is.
func (c lossyConn) Write(data []byte) (int, error) {
	const header = 34
	var kept []byte
	rest := data
	for len(rest) >= header {
		size := header + int(binary.BigEndian.Uint32(rest[4:]))
		if size > len(rest) || binary.BigEndian.Uint32(rest) != crc32.Checksum(rest[4:size], crc32.MakeTable(crc32.Castagnoli)) {
			break
		}
		if transport.Kind(rest[9]) != transport.KindRaft || !c.ward.isLost(rest[header:size]) {
			kept = append(kept, rest[:size]...)
		}
		rest = rest[size:]
	}
	_, err := c.Conn.Write(append(kept, rest...))
	return len(data), err
}

func (w *ward) isLost(payload []byte) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	m := new(replicationpb.Message)
	return w.loses != nil && m.UnmarshalVT(payload) == nil && m.Shard == 1 && w.loses(m)
}
