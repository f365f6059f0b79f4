package membership

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/hashicorp/memberlist"

	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/test/memnet"
)

func joining(addrs ...string) func(*Config) { return func(cfg *Config) { cfg.Join = addrs } }

func ofCluster(c ident.Cluster) func(*Config) { return func(cfg *Config) { cfg.Self.Cluster = c } }

func TestADeadNodeIsSoonSeenDead(t *testing.T) {
	for _, size := range []int{3, 5} {
		t.Run(fmt.Sprint(size, " nodes"), func(t *testing.T) {
			settled(t, size, func(c *cluster) {
				defer c.keepLease(c.nodes[1:])()
				c.kill(c.nodes[0])
				c.within(3*time.Second, "the others drop it", c.nodes[1:].agreed)
			})
		})
	}
}

func TestLeavingIsQuickerThanDying(t *testing.T) {
	settled(t, 5, func(c *cluster) {
		var leaving sync.WaitGroup
		leaving.Go(c.nodes[0].Leave)
		c.within(500*time.Millisecond, "the others drop it", c.nodes[1:].agreed)
		leaving.Wait()
		c.kill(c.nodes[0])
		c.throughout(10*time.Second, "it stays gone", c.nodes[1:].agreed)
	})
}

func TestWillingnessSpreads(t *testing.T) {
	settled(t, 5, func(c *cluster) {
		n := c.nodes[0]
		for _, willing := range []bool{true, false, true} {
			seen := func(by *node) bool { return by.View().Willing(n.id) == willing }
			n.SetWilling(willing)
			c.within(0, "the node itself knows", func() bool { return seen(n) })
			c.within(500*time.Millisecond, "the others know", func() bool { return c.nodes.every(seen) })
		}
	})
}

func TestARestartedNodeIsSoonBack(t *testing.T) {
	for _, host := range []int{0, 9} {
		for _, down := range []time.Duration{time.Millisecond, time.Minute} {
			t.Run(fmt.Sprintf("on host %d after %v", host, down), func(t *testing.T) {
				settled(t, 3, func(c *cluster) {
					id := c.nodes[0].id
					c.nodes.setWilling(true)
					c.within(time.Second, "all are willing", c.nodes.seenWilling)
					c.kill(c.nodes[0])
					time.Sleep(down)
					c.nodes[0] = c.start(host, id, joining()) // the roster alone leads it back
					c.nodes[0].SetRoster(c.roster, 0)
					back := func() bool {
						return c.nodes.whole() && c.nodes.every(func(n *node) bool {
							m, _ := n.View().Member(id)
							return m.Addr == addrOf(host) && !m.Willing
						})
					}
					c.within(time.Second, "all see its new life", back)
					c.throughout(10*time.Second, "the death of its last life changes nothing", back)
				})
			})
		}
	}
}

// This is what a node does that is killed, and then finds that its disk is an old copy.
func TestALifeThatLeavesDoesNotReviveTheOneBefore(t *testing.T) {
	settled(t, 3, func(c *cluster) {
		id, others := c.nodes[0].id, c.nodes[1:]
		c.nodes.setWilling(true)
		c.within(time.Second, "all are willing", c.nodes.seenWilling)
		c.kill(c.nodes[0])
		time.Sleep(time.Millisecond)
		c.nodes[0] = c.start(0, id, joining(addrOf(1)))
		c.nodes[0].SetRoster(c.roster, 0)
		unwilling := func() bool { return others.every(func(n *node) bool { return !n.View().Willing(id) }) }
		c.within(time.Second, "all see its new life", unwilling)
		c.nodes[0].Leave()
		c.net.Crash(c.nodes[0].ip)
		c.throughout(10*time.Second, "nobody takes it for willing again", unwilling)
	})
}

func TestAWipedNodeIsANewMember(t *testing.T) {
	settled(t, 3, func(c *cluster) {
		defer c.keepLease(c.nodes[1:])()
		c.kill(c.nodes[0])
		c.nodes[0] = c.start(0, 100, ofCluster(0), joining(addrOf(0))) // the others must find it
		c.within(3*time.Second, "the new identity replaces the old", c.nodes.agreed)
		c.roster[0].ID = 100
		c.nodes.setRoster(c.roster)
		c.within(time.Second, "it gains the lease with its seat", c.nodes.leased)
	})
}

func TestSeedsMayBeDownAtFirst(t *testing.T) {
	simulate(t, 0, func(c *cluster) {
		first := c.start(0, 1, ofCluster(0))
		time.Sleep(time.Minute)
		if got := first.log.count("no other node has been reached"); got < 1 || got > 3 {
			c.t.Errorf("in a minute alone, the node said so %d times", got)
		}
		c.start(2, 2, ofCluster(0), joining())
		c.within(time.Second, "the first node finds the second", c.all.agreed)
	})
}

func TestBothSidesMergeAfterALongCut(t *testing.T) {
	for name, admitted := range map[string]bool{"by roster": true, "by seeds": false} {
		t.Run(name, func(t *testing.T) {
			settled(t, 7, func(c *cluster) {
				if !admitted {
					c.nodes.setRoster(nil)
				}
				a, b := c.nodes[:3], c.nodes[3:]
				c.net.Cut(a.ips(), b.ips())
				time.Sleep(5 * time.Minute)
				c.within(0, "each side has forgotten the other", func() bool { return a.agreed() && b.agreed() })
				c.net.Heal()
				c.within(3*time.Second, "the views merge", c.nodes.agreed)
			}, func(cfg *Config) {
				if admitted {
					cfg.Join = nil
				}
			})
		})
	}
}

// The node here never says that it is behind, as one that has just woken has not yet.
func TestANodeThatComesBackIsBehindAtFirst(t *testing.T) {
	settled(t, 5, func(c *cluster) {
		away, peer := c.nodes[0], c.nodes[1]
		id := away.name.id
		c.net.Cut(c.nodes[:1].ips(), c.nodes[1:].ips())
		c.within(10*time.Second, "it is missed", func() bool { return !peer.View().Alive(id) })
		c.net.Heal()
		c.within(10*time.Second, "it is back", func() bool { return peer.View().Alive(id) })
		c.throughout(returnTime*9/10, "it is behind", func() bool { return peer.View().Behind(id) })
		c.within(time.Second, "it is taken at its word", func() bool { return peer.View().Alive(id) && !peer.View().Behind(id) })
	})
}

func TestANodeOfAnotherClusterIsRefused(t *testing.T) {
	settled(t, 3, func(c *cluster) {
		others := group{c.start(10, 10, ofCluster(0xbad), joining()), c.start(11, 11, ofCluster(0), joining(addrOf(10)))}
		c.within(time.Second, "the other cluster forms", others.agreed)
		stray := c.start(12, 12, ofCluster(0xbad), joining(addrOf(10), addrOf(0)))
		others = append(others, stray)
		c.within(time.Second, "the stray joins its own cluster", others.agreed)
		c.throughout(time.Minute, "the clusters stay apart", func() bool { return c.nodes.whole() && others.agreed() })
		for _, n := range []*node{c.nodes[0], stray} {
			if got := n.log.count("refused a node of another cluster"); got < 1 || got > 3 {
				c.t.Errorf("%s logged the refusal %d times in a minute", n.ip, got)
			}
		}
	})
}

func TestANodeThatJoinsAnotherClusterIsDropped(t *testing.T) {
	settled(t, 3, func(c *cluster) {
		n := c.start(3, 100, ofCluster(0))
		c.within(time.Second, "a node without a cluster is let in", c.all.agreed)
		n.SetCluster(0xbad)
		apart := func() bool { return c.nodes.agreed() && group{n}.agreed() }
		c.within(time.Second, "they part", apart)
		c.throughout(2*time.Minute, "they stay apart", apart)
	})
}

// A node without a seat asks one peer at random each beat, so about one run in fifty takes
// over 5 s to hear the last. Nine in forty would do so once in ten million tests.
func TestStampsReachNodesWithoutASeat(t *testing.T) {
	const runs, mayBeLate = 40, 8
	late := 0
	for range runs {
		if stampsReachAllAfter(t) > 5*time.Second {
			late++
		}
	}
	if late > mayBeLate {
		t.Errorf("in %d runs of %d it took over 5 s for every node to hear every other", late, runs)
	}
}

func stampsReachAllAfter(t *testing.T) (took time.Duration) {
	var heard sync.Map
	stamped := func(cfg *Config) {
		id := cfg.Self.ID
		cfg.Stamp = func() Stamp { return Stamp{Table: uint64(id), Syncs: ^uint64(id)} }
		cfg.Heard = func(from ident.Node, s Stamp) { heard.Store([2]ident.Node{id, from}, s) }
	}
	settled(t, 3, func(c *cluster) {
		hears := func(to, from *node) bool {
			s, _ := heard.Load([2]ident.Node{to.id, from.id})
			return to == from || s == Stamp{Table: uint64(from.id), Syncs: ^uint64(from.id)}
		}
		allHear := func(g group) bool {
			return g.every(func(to *node) bool { return g.every(func(from *node) bool { return hears(to, from) }) })
		}
		n, began := c.start(3, 100, stamped), time.Now()
		// One stamp is enough to tell it of a newer table.
		c.within(time.Second, "the seated hear each other, and it and one of them do", func() bool {
			return allHear(c.nodes) && slices.ContainsFunc(c.nodes, func(peer *node) bool { return allHear(group{n, peer}) })
		})
		c.within(19*time.Second, "every node hears every other", func() bool { return allHear(c.all) })
		took = time.Since(began)
	}, stamped)
	return took
}

func TestALossyNetworkKillsNobody(t *testing.T) {
	settled(t, 10, func(c *cluster) {
		defer c.keepLease(c.nodes)()
		c.net.SetConditions(memnet.Conditions{Jitter: 50 * time.Millisecond, Loss: 0.1})
		c.throughout(time.Minute, "all see all", c.nodes.agreed)
	})
}

func TestSlowAnswersKillNobody(t *testing.T) {
	settled(t, 9, func(c *cluster) {
		defer c.keepLease(c.nodes)()
		// As on starved processors: every probe times out, and so do most refutations.
		c.net.SetConditions(memnet.Conditions{Delay: 100 * time.Millisecond, Jitter: 300 * time.Millisecond})
		c.throughout(time.Minute, "all see all", c.nodes.agreed)
	})
}

func TestGarbageHarmsNothing(t *testing.T) {
	settled(t, 3, func(c *cluster) {
		defer c.keepLease(c.nodes)()
		before := c.nodes[0].log.count("\n")
		random := env.Seeded(2, 2)
		for i := range 1000 {
			garbage := make([]byte, random.IntN(1400))
			for j := range garbage {
				garbage[j] = byte(random.Uint32())
			}
			c.pelt(garbage, i%2 == 0)
			time.Sleep(10 * time.Millisecond)
		}
		c.within(0, "the cluster is whole", c.nodes.whole)
		if lines := c.nodes[0].log.count("\n") - before; lines != 1 {
			c.t.Errorf("the garbage caused %d lines of log, want 1", lines)
		}
		c.start(3, 100, joining(addrOf(0)))
		c.within(time.Second, "a node can join", c.all.agreed)
	})
}

// pelt sends bytes to node 0 as a packet and as a stream, with or without the
// label that gets them past memberlist's first check.
func (c *cluster) pelt(garbage []byte, labelled bool) {
	if labelled {
		garbage, _ = memberlist.AddLabelHeaderToPacket(garbage, label)
	}
	outsider := c.net.Host("10.9.9.9")
	udp, err := outsider.ListenPacket("10.9.9.9:1")
	if err != nil {
		c.t.Fatal(err)
	}
	defer udp.Close()
	_, _ = udp.WriteTo(garbage, net.UDPAddrFromAddrPort(c.nodes[0].addr))
	tcp, err := outsider.Dial(context.Background(), addrOf(0))
	if err != nil {
		c.t.Fatal(err)
	}
	defer tcp.Close()
	_, _ = tcp.Write(garbage)
}

// FuzzPort reaches memberlist's own decoders, of packets and of streams.
func FuzzPort(f *testing.F) {
	for kind := range byte(14) {
		f.Add([]byte{kind, 0x81, 0xa4, 'N', 'o', 'd', 'e', 0xa1, 'x'})
	}
	f.Fuzz(func(t *testing.T, garbage []byte) {
		simulate(t, 1, func(c *cluster) {
			c.pelt(garbage, true)
			c.throughout(time.Second, "the node carries on", c.nodes.leased)
		})
	})
}

func FuzzProfile(f *testing.F) {
	f.Add(gossipName{7, 1e12}.String(), profile{Member: Member{Name: "a", Addr: "a:1", Cluster: 3}, left: true}.encode())
	f.Add("7.-1", []byte{0x12, 0x7f})
	f.Fuzz(func(t *testing.T, name string, meta []byte) {
		n, p, err := decodeProfile(&memberlist.Node{Name: name, Meta: meta})
		if err != nil {
			return
		}
		n2, p2, err := decodeProfile(&memberlist.Node{Name: n.String(), Meta: p.encode()})
		if err != nil || n2 != n || p2 != p || TransportAddr(p.Addr) == "" {
			t.Errorf("%v, %+v came back as %v, %+v, %v", n, p, n2, p2, err)
		}
	})
}

func TestStartSaysWhatIsWrong(t *testing.T) {
	for want, spoil := range map[string]func(*Config){
		"no identity":      func(cfg *Config) { cfg.Self.ID = 0 },
		"HOST:PORT":        joining("10.0.0.1"),
		"give --advertise": func(cfg *Config) { cfg.Self.Addr = "0.0.0.0:7400" },
		"shorten them":     func(cfg *Config) { cfg.Self.Zone = strings.Repeat("z", 500) },
		"cannot listen":    func(*Config) {},
	} {
		simulate(t, 1, func(c *cluster) {
			cfg := c.nodes[0].cfg
			spoil(&cfg)
			if _, err := Start(cfg); err == nil || !strings.Contains(err.Error(), want) {
				c.t.Errorf("got %v, want an error with %q", err, want)
			}
		})
	}
}

func TestHostNamesOnRealSockets(t *testing.T) {
	var nodes []*Membership
	var addrs []string
	for attempt := 0; len(nodes) < 2; attempt++ {
		probe, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		listen := netip.MustParseAddrPort(probe.Addr().String())
		probe.Close()
		addr := fmt.Sprint("localhost:", listen.Port())
		m, err := Start(Config{
			Env:    env.System(slog.New(slog.DiscardHandler)),
			Self:   Member{ID: ident.Node(len(nodes) + 1), Addr: addr},
			Listen: listen.String(),
			Join:   append(slices.Clone(addrs), addr),
		})
		if err != nil && attempt < 10 {
			continue // somebody took the port
		} else if err != nil {
			t.Fatal(err)
		}
		defer m.Close()
		nodes, addrs = append(nodes, m), append(addrs, addr)
	}
	for _, m := range nodes {
		m.SetRoster([]Seat{{ID: 1, Addr: addrs[0]}, {ID: 2, Addr: addrs[1]}}, 0)
	}
	for _, m := range nodes {
		for changed := m.Changed(); !m.InMajority() || len(m.View().Members()) < 2; changed = m.Changed() {
			select {
			case <-changed:
			case <-time.After(time.Minute):
				t.Fatal("the nodes did not find each other")
			}
		}
	}
}
