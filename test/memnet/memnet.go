// Package memnet is an in-memory network for tests under testing/synctest.
//
// Streams behave like TCP. They are buffered, push back on a fast writer, and
// lose nothing while they last; what cannot get through is sent again after
// ever longer waits, so a connection stays stuck well after a long cut has
// healed, as a real one does. Packets behave like UDP: they are lost, delayed,
// repeated and reordered.
//
// Each directed pair of hosts draws from a random source of its own, so the
// order in which unrelated goroutines happen to run does not change what a
// link does. Delays are drawn to the nanosecond, so two deliveries hardly ever
// fall on the same virtual instant.
//
// Hosts are named by IP address. A malformed one is a mistake in the test, and
// panics.
package memnet

import (
	"math/rand/v2"
	"net/netip"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/keelhaul/keelhaul/internal/base/env"
)

// Conditions describe one direction of a link.
type Conditions struct {
	Delay  time.Duration // every delivery takes this long,
	Jitter time.Duration // and up to this much more, which reorders packets
	Loss   float64       // chance that a packet is lost, or a segment must be sent again
	Repeat float64       // chance that a packet arrives twice
}

// LAN is how a new network behaves.
var LAN = Conditions{Delay: 100 * time.Microsecond, Jitter: 100 * time.Microsecond}

// Net is a network. Create and use it inside one synctest bubble.
type Net struct {
	seed uint64

	mu         sync.Mutex // guards everything in the package
	conditions Conditions
	hosts      map[netip.Addr]*host
	links      map[[2]netip.Addr]*link
}

// link is one direction between two hosts.
type link struct {
	net        *Net
	rand       *rand.Rand
	cut        bool
	conditions *Conditions // nil: the network's
}

// New returns a network on which every host reaches every other.
func New(seed uint64) *Net {
	return &Net{
		seed:       seed,
		conditions: LAN,
		hosts:      make(map[netip.Addr]*host),
		links:      make(map[[2]netip.Addr]*link),
	}
}

// Host returns the network as the process on that host sees it. After
// [Net.Crash] or [Net.PowerOff] it starts a new process; the old one's view
// stays dead.
func (n *Net) Host(ip string) env.Network {
	n.mu.Lock()
	defer n.mu.Unlock()
	h := n.host(netip.MustParseAddr(ip))
	h.off = false
	if h.process == nil {
		h.process = newProcess(h)
	}
	return h.process
}

// Cut separates every host in a from every host in b, both ways.
func (n *Net) Cut(a, b []string) {
	n.CutOneWay(a, b)
	n.CutOneWay(b, a)
}

// CutOneWay loses all that the hosts in from send to the hosts in to. Packets
// still flow the other way. Streams do not, for want of acknowledgements.
func (n *Net) CutOneWay(from, to []string) {
	n.eachLink(from, to, func(l *link) { l.cut = true })
}

// Degrade sets the conditions of the links from some hosts to others.
func (n *Net) Degrade(from, to []string, c Conditions) {
	n.eachLink(from, to, func(l *link) { l.conditions = &c })
}

// SetConditions sets the conditions of every link that is not degraded.
func (n *Net) SetConditions(c Conditions) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.conditions = c
}

// Heal undoes every [Net.Cut], [Net.CutOneWay] and [Net.Degrade].
func (n *Net) Heal() {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, l := range n.links {
		l.cut, l.conditions = false, nil
	}
}

// Reset breaks every stream that the host has open, as a firewall that forgot
// them would.
func (n *Net) Reset(ip string) {
	n.withProcess(ip, func(p *process) {
		for _, c := range p.streams() {
			c.abort(errReset)
		}
	})
}

// Freeze is SIGSTOP as the network sees it: the process receives nothing and
// sends nothing, while its kernel still accepts connections and buffers what
// arrives. The process's timers are beyond the network's reach, and still fire.
func (n *Net) Freeze(ip string) {
	n.withProcess(ip, func(p *process) { p.frozen = true })
}

// Thaw undoes [Net.Freeze].
func (n *Net) Thaw(ip string) { n.withProcess(ip, (*process).thaw) }

// Crash is SIGKILL: the process's sockets fail from now on, its peers see
// their streams reset, and dials are refused.
func (n *Net) Crash(ip string) { n.withProcess(ip, (*process).kill) }

// PowerOff is [Net.Crash] in silence: the host answers nothing at all until
// [Net.Host] starts it again.
func (n *Net) PowerOff(ip string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	h := n.host(netip.MustParseAddr(ip))
	h.off = true
	if h.process != nil {
		h.process.kill()
	}
}

func (n *Net) withProcess(ip string, f func(*process)) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if p := n.host(netip.MustParseAddr(ip)).process; p != nil {
		f(p)
	}
}

func (n *Net) eachLink(from, to []string, f func(*link)) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, a := range from {
		for _, b := range to {
			if a != b {
				f(n.link(netip.MustParseAddr(a), netip.MustParseAddr(b)))
			}
		}
	}
}

func (n *Net) host(ip netip.Addr) *host {
	h := n.hosts[ip]
	if h == nil {
		h = &host{net: n, ip: ip}
		n.hosts[ip] = h
	}
	return h
}

func (n *Net) link(from, to netip.Addr) *link {
	key := [2]netip.Addr{from, to}
	l := n.links[key]
	if l == nil {
		stream := xxhash.Sum64(append(from.AsSlice(), to.AsSlice()...))
		l = &link{net: n, rand: rand.New(rand.NewPCG(n.seed, stream))}
		n.links[key] = l
	}
	return l
}

func (l *link) current() *Conditions {
	if l.conditions != nil {
		return l.conditions
	}
	return &l.net.conditions
}

func (l *link) delay() time.Duration {
	c := l.current()
	return c.Delay + time.Duration(l.rand.Int64N(int64(c.Jitter)+1))
}

func (l *link) loses() bool   { return l.cut || l.chance(l.current().Loss) }
func (l *link) repeats() bool { return l.chance(l.current().Repeat) }

func (l *link) chance(p float64) bool { return p > 0 && l.rand.Float64() < p }
