package membership

import (
	"bytes"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/test/memnet"
)

const (
	testCluster ident.Cluster = 0xc1
	pollEvery                 = 20 * time.Millisecond
)

// cluster is some nodes on one in-memory network, under virtual time.
type cluster struct {
	t      *testing.T
	net    *memnet.Net
	nodes  group // the founders
	roster []Seat
	all    group // every process that was started
}

type node struct {
	*Membership
	id  ident.Node
	ip  string
	log logBuffer
}

type group []*node

// simulate runs a test on n admitted nodes that have just been started.
func simulate(t *testing.T, n int, test func(*cluster), options ...func(*Config)) {
	synctest.Test(t, func(t *testing.T) {
		c := &cluster{t: t, net: memnet.New(1)}
		defer func() {
			var closing sync.WaitGroup
			for _, n := range c.all {
				closing.Go(n.Close)
			}
			closing.Wait()
		}()
		ids := env.Seeded(1, 1<<32)
		for i := range n {
			c.roster = append(c.roster, Seat{ID: ident.Node(ids.Uint64()), Addr: addrOf(i)})
		}
		for i, s := range c.roster {
			c.nodes = append(c.nodes, c.start(i, s.ID, options...))
			c.nodes[i].SetRoster(c.roster, 0)
		}
		test(c)
	})
}

// settled is simulate, from the moment when all is well.
func settled(t *testing.T, n int, test func(*cluster), options ...func(*Config)) {
	simulate(t, n, func(c *cluster) {
		c.within(15*time.Second, "the cluster forms", c.nodes.whole)
		time.Sleep(2 * time.Second)
		test(c)
	}, options...)
}

func ipOf(host int) string   { return fmt.Sprintf("10.0.%d.%d", host/250, host%250+1) }
func addrOf(host int) string { return ipOf(host) + ":7400" }

// start runs a node with the given identity on a host. It has no roster yet.
func (c *cluster) start(host int, id ident.Node, options ...func(*Config)) *node {
	n := &node{id: id, ip: ipOf(host)}
	cfg := Config{
		Env: env.Env{
			Now:     time.Now,
			Rand:    env.Seeded(1, uint64(len(c.all))),
			Net:     c.net.Host(n.ip),
			Log:     slog.New(slog.NewTextHandler(&n.log, nil)),
			Metrics: prometheus.NewRegistry(),
		},
		Self: Member{
			ID: id, Name: fmt.Sprintf("node%d", host), Addr: addrOf(host), URL: "http://" + n.ip + ":7480",
			Machine: fmt.Sprintf("machine%d", host), Zone: "eu-west-1a", Cluster: testCluster, Version: 1,
		},
		Listen: addrOf(host),
		Join:   []string{addrOf(0), addrOf(1), addrOf(2)},
	}
	for _, option := range options {
		option(&cfg)
	}
	var err error
	if n.Membership, err = Start(cfg); err != nil {
		c.t.Fatal(err)
	}
	c.all = append(c.all, n)
	return n
}

func (c *cluster) kill(g ...*node) {
	for _, n := range g {
		c.net.Crash(n.ip)
		go n.Close()
	}
}

// within waits until cond is true, and returns how long that took.
func (c *cluster) within(limit time.Duration, what string, cond func() bool) time.Duration {
	c.t.Helper()
	start := time.Now()
	for !cond() {
		if time.Since(start) >= limit {
			c.t.Fatalf("not within %v: %s", limit, what)
		}
		time.Sleep(pollEvery)
	}
	return time.Since(start)
}

// throughout checks that cond stays true for d.
func (c *cluster) throughout(d time.Duration, what string, cond func() bool) {
	c.t.Helper()
	for start := time.Now(); time.Since(start) < d; time.Sleep(pollEvery) {
		if !cond() {
			c.t.Fatalf("no longer true after %v: %s", time.Since(start), what)
		}
	}
}

// keepLease checks, when the returned function is called, that no node of g has
// lost its lease in between, however briefly.
func (c *cluster) keepLease(g group) func() {
	before := g.total(lapses)
	return func() {
		c.t.Helper()
		if lost := g.total(lapses) - before; lost > 0 || !g.leased() {
			c.t.Errorf("nodes in the majority lost their lease %v times", lost)
		}
	}
}

func (g group) every(cond func(*node) bool) bool {
	return !slices.ContainsFunc(g, func(n *node) bool { return !cond(n) })
}

func (g group) leased() bool   { return g.every((*node).InMajority) }
func (g group) unleased() bool { return g.every(func(n *node) bool { return !n.InMajority() }) }

// agreed reports whether every node of g sees g, and nobody else.
func (g group) agreed() bool {
	return g.every(func(n *node) bool { return len(n.View().members) == len(g) }) &&
		g.every(func(n *node) bool {
			v := n.View()
			return g.every(func(other *node) bool { return v.Alive(other.id) })
		})
}

func (g group) whole() bool { return g.leased() && g.agreed() }

func (g group) ips() (ips []string) {
	for _, n := range g {
		ips = append(ips, n.ip)
	}
	return ips
}

func (g group) setRoster(seats []Seat) {
	for _, n := range g {
		n.SetRoster(seats, 0)
	}
}

const (
	lapses     = "keelhaul_lease_lapses_total"
	departures = "keelhaul_gossip_departures_total"
	sentBytes  = "keelhaul_gossip_sent_bytes_total"
)

// total adds up a counter over g.
func (g group) total(counter string) (sum float64) {
	for _, n := range g {
		families, _ := n.cfg.Env.Metrics.Gather()
		for _, f := range families {
			if f.GetName() == counter {
				sum += f.Metric[0].GetCounter().GetValue()
			}
		}
	}
	return sum
}

type logBuffer struct {
	mu  sync.Mutex
	buf bytes.Buffer
}

func (b *logBuffer) Write(p []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.buf.Write(p)
}

func (b *logBuffer) count(s string) int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return strings.Count(b.buf.String(), s)
}
