package membership

import (
	"errors"
	"log"
	"net/netip"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/hashicorp/memberlist"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/wake"
)

// memberlist's defaults are for a catalogue of services, where a quarter of a
// minute to notice a death is fine. Here actors wait for it.
const (
	probeInterval  = 250 * time.Millisecond
	probeTimeout   = 120 * time.Millisecond
	gossipInterval = 100 * time.Millisecond

	// rumourPacket bounds a storm of rumours, in which a node sends 38 full
	// packets a second. It must hold the largest profile, with about 150 bytes
	// around it. Beats are not bound by it.
	rumourPacket = 1000
)

func (m *Membership) swimConfig() *memberlist.Config {
	c := memberlist.DefaultLANConfig()
	c.Name = m.name.String()
	c.Transport = m.wire
	c.Logger = log.New(m.log, "", 0)
	c.Label = label
	c.ProtocolVersion = 5 // fixed, since memberlist refuses members that speak a later one than it knows

	c.ProbeInterval = probeInterval
	c.ProbeTimeout = probeTimeout
	c.GossipInterval = gossipInterval
	c.SuspicionMult = 3 // a suspect has 0.75 s to refute among 10 members, 1.9 s among 300
	c.SuspicionMaxTimeoutMult = 3
	c.AwarenessMaxMultiplier = 4
	c.UDPBufferSize = rumourPacket
	c.TCPTimeout = 5 * time.Second
	c.DisableTcpPings = true    // a node that UDP cannot reach has no lease either
	c.EnableCompression = false // it allocates 64 kB for every packet, however small
	c.HandoffQueueDepth = 4096  // lease packets share this queue with every rumour

	d := delegate{m}
	c.Delegate, c.Events, c.Alive, c.Merge = d, d, d, d
	return c
}

// delegate receives memberlist's callbacks.
type delegate struct{ m *Membership }

func (d delegate) NodeMeta(int) []byte {
	d.m.mu.Lock()
	defer d.m.mu.Unlock()
	return d.m.self.encode()
}

func (d delegate) NotifyMsg(packet []byte) { d.m.receive(packet) }

// We add nothing to memberlist's own broadcasts and exchanges.
func (delegate) GetBroadcasts(int, int) [][]byte { return nil }
func (delegate) LocalState(bool) []byte          { return nil }
func (delegate) MergeRemoteState([]byte, bool)   {}

func (d delegate) NotifyJoin(n *memberlist.Node) { d.NotifyUpdate(n) }

func (d delegate) NotifyUpdate(n *memberlist.Node) {
	name, p, err := decodeProfile(n)
	if err != nil {
		return // NotifyAlive has let none such in
	}
	ip, _ := netip.AddrFromSlice(n.Addr)
	addr := netip.AddrPortFrom(ip.Unmap(), n.Port)
	p.Resolved = resolved(p.Addr, addr)
	d.m.mu.Lock()
	defer d.m.mu.Unlock()
	d.m.census.list(name, entry{
		profile: p,
		addr:    addr,
		heard:   d.m.clock.now(),
		hash:    uint32(xxhash.Sum64String(n.Name + string(n.Meta))),
	})
	wake.Up(d.m.stirred)
}

func (d delegate) NotifyLeave(n *memberlist.Node) {
	name, err := parseGossipName(n.Name)
	if err != nil {
		return // as above
	}
	d.m.mu.Lock()
	defer d.m.mu.Unlock()
	d.m.census.condemn(name, d.m.clock.now())
	wake.Up(d.m.stirred)
}

var errForeign = errors.New("it belongs to another cluster")

// NotifyAlive vets every rumour of a live member.
func (d delegate) NotifyAlive(n *memberlist.Node) error {
	name, p, err := decodeProfile(n)
	if err != nil {
		return err
	}
	d.m.mu.Lock()
	defer d.m.mu.Unlock()
	if ours := d.m.self.Cluster; foreign(ours, p.Cluster) {
		d.m.census.forget(name) // we may have met it before it had a cluster
		d.m.log.refused(p.Name, p.Addr, p.Cluster, ours)
		return errForeign
	}
	return nil
}

// NotifyMerge vets a whole member list, on both sides of a join. Turning away
// only the foreign members would let in that cluster's newcomers, who have no
// cluster yet. For the same reason a newcomer sides with the first cluster that
// it meets, and cannot become a bridge between two.
func (d delegate) NotifyMerge(nodes []*memberlist.Node) error {
	ours := d.m.side()
	var stranger *profile
	for _, n := range nodes {
		_, p, err := decodeProfile(n)
		switch {
		case err != nil || n.State != memberlist.StateAlive || p.Cluster == 0:
		case !foreign(ours, p.Cluster):
			return nil
		default:
			stranger = &p
		}
	}
	if stranger == nil {
		return nil
	}
	d.m.log.refused(stranger.Name, stranger.Addr, stranger.Cluster, ours)
	d.m.refusal.Store(&refusal{stranger.Member, time.Now()})
	return errForeign
}

// A refusal is of a list with a member of another cluster.
type refusal struct {
	stranger Member
	at       time.Time
}

// Stranger returns a member of another cluster whose list this node has lately refused. A seed is tried again and again, so that lasts while it runs.
func (m *Membership) Stranger() (_ Member, ok bool) {
	if r := m.refusal.Load(); r != nil && time.Since(r.at) < seekRest {
		return r.stranger, true
	}
	return Member{}, false
}

// side returns this node's cluster or, failing that, the one whose members it sees.
func (m *Membership) side() ident.Cluster {
	v := m.View()
	if self, _ := v.Member(m.name.id); self.Cluster != 0 {
		return self.Cluster
	}
	for i := range v.members {
		if c := v.members[i].Cluster; c != 0 {
			return c
		}
	}
	return 0
}
