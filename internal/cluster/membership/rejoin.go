package membership

import (
	"context"
	"maps"
	"net/netip"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/wake"
)

// memberlist joins once, stops talking to the dead, and repairs lost rumours
// only every minute or two in a large cluster. Left alone, the two sides of a
// long cut would never meet again. Two loops see to it that they do. Both end
// in memberlist's Join, which swaps whole member lists over TCP.

const (
	// seekers is about how many members of a large cluster seek in any one round.
	// If all did, a seed that looked dead would be kept so by their requests.
	seekers = 10

	seekInterval = 500 * time.Millisecond
	seekTries    = 3                // addresses tried in one round
	seekRest     = 30 * time.Second // for an address that answered, yet is no member's
	nameRest     = time.Second      // for a name, while members are missing: it may stand for them too
)

// patience is how long the lists of n members may differ before we stop trusting
// rumours to settle it. Below ten members it is zero: there a swap costs next to
// nothing, and a rumour is repeated so few times that it can miss a node.
func patience(n int) time.Duration {
	return min(750*time.Millisecond, time.Duration(n/10)*250*time.Millisecond)
}

// exchangeInterval spaces one node's swaps in a cluster of n. A list grows with
// the cluster, so this keeps the bytes a second the same at every size.
func exchangeInterval(n int) time.Duration {
	return max(250*time.Millisecond, time.Duration(n)*7*time.Millisecond)
}

// compareLists is told of each peer that has just answered us. It asks for a
// swap if that peer is missing from our view, or if no peer has agreed with our
// list for a while. The caller holds mu.
func (m *Membership) compareLists(peer ident.Node, addr netip.AddrPort, digest uint32, now instant) {
	if digest == m.census.digest {
		m.atOdds = never
		return
	}
	if m.atOdds == never {
		m.atOdds = now
	}
	if m.census.addrs[peer] != addr || now.since(m.atOdds) >= patience(len(m.census.listed)) {
		select {
		case m.reconcile <- addr:
		default: // a swap is under way, or was a moment ago
		}
	}
}

// showList has every member of a small cluster compare its list with ours now, and so
// fetch a rumour that has missed it. In a larger one, nobody would swap so soon.
func (m *Membership) showList() {
	m.mu.Lock()
	var peers []netip.AddrPort
	if patience(len(m.census.listed)) == 0 {
		peers = slices.SortedFunc(maps.Values(m.census.addrs), netip.AddrPort.Compare)
	}
	question := m.newBeat()
	question.Clock = uint64(m.clock.now())
	m.mu.Unlock()
	m.send(question, peers...)
}

// reconcileLists makes the swaps that compareLists asks for.
func (m *Membership) reconcileLists(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case addr := <-m.reconcile:
			_ = m.exchange(addr) // if it still matters, we are asked again
			// Hearsay makes lists less urgent, except to learn the addresses behind host names.
			wake.After(ctx, exchangeInterval(m.reachable()))
		}
	}
}

func (m *Membership) exchange(addr netip.AddrPort) error {
	m.metrics.exchanges.Inc()
	_, err := m.list.Join([]string{addr.String()})
	return err
}

// seek keeps trying the seeds and the seats at whose address we see no member.
// It makes the first contact of a node without a roster, and it is the only
// place where other nodes' host names are looked up.
func (m *Membership) seek(ctx context.Context) {
	resting := map[string]time.Time{}
	for {
		if m.cfg.Env.Rand.IntN(max(len(m.View().members), 1)) < seekers {
			m.seekOnce(ctx, resting)
		}
		if !wake.After(ctx, m.cfg.Env.Pulse.Until(seekInterval)) {
			return
		}
	}
}

func (m *Membership) seekOnce(ctx context.Context, resting map[string]time.Time) {
	addrs, alone := m.missing(), len(m.View().members) <= 1
	maps.DeleteFunc(resting, func(addr string, since time.Time) bool {
		rest := seekRest
		if IsHostName(addr) && (!m.InMajority() || m.lacksSeats()) {
			rest = nameRest
		}
		return alone || time.Since(since) > rest || !slices.Contains(addrs, addr)
	})
	addrs = slices.DeleteFunc(addrs, func(addr string) bool { return !resting[addr].IsZero() })
	for _, i := range m.cfg.Env.Rand.Perm(len(addrs))[:min(len(addrs), seekTries)] {
		err := m.join(ctx, addrs[i])
		if err == nil {
			resting[addrs[i]] = time.Now()
			return // one list may well hold the others
		}
		if alone {
			m.log.alone(addrs[i], err)
		}
	}
}

func (m *Membership) lacksSeats() bool {
	v := m.View()
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.ContainsFunc(m.contacts.seats, func(s Seat) bool { return s.ID != 0 && !v.Alive(s.ID) })
}

// missing lists the addresses to seek. Seats that have an IP address are not
// among them: beats reach those at less cost.
func (m *Membership) missing() []string {
	v := m.View()
	addrs := slices.Clone(m.cfg.Join)
	m.mu.Lock()
	for _, s := range m.contacts.seats {
		if s.ID != 0 && !v.Alive(s.ID) && IsHostName(s.Addr) {
			addrs = append(addrs, s.Addr)
		}
	}
	m.mu.Unlock()

	wanted := make(map[string]bool, len(addrs))
	for _, addr := range addrs {
		wanted[addr] = true
	}
	for i := range v.members {
		delete(wanted, v.members[i].Addr)
	}
	return slices.DeleteFunc(addrs, func(addr string) bool { return !wanted[addr] })
}

// join swaps lists with a node at hostPort. A name may stand for many nodes,
// so those that this one has not met are tried in random order until one answers.
func (m *Membership) join(ctx context.Context, hostPort string) error {
	addrs, err := Resolve(ctx, m.cfg.Env, hostPort)
	met := map[netip.AddrPort]bool{m.addr: true}
	if IsHostName(hostPort) {
		m.mu.Lock()
		for _, addr := range m.census.addrs {
			met[addr] = true
		}
		m.mu.Unlock()
	}
	addrs = slices.DeleteFunc(addrs, func(a netip.AddrPort) bool { return met[a] })
	for _, i := range m.cfg.Env.Rand.Perm(len(addrs))[:min(len(addrs), seekTries)] {
		if err = m.exchange(addrs[i]); err == nil {
			break
		}
	}
	return err
}
