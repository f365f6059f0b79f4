package membership

import (
	"math"
	"net/netip"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// viewInterval is the least time between two views made from gossip, so that a
// burst of rumours wakes the rest of the node once and not hundreds of times.
// A view of n members takes time in proportion to make. The beats make views too,
// so no news waits longer than for the next of those.
func viewInterval(n int) time.Duration {
	return max(10*time.Millisecond, time.Duration(n)*time.Millisecond)
}

// reprieveTime is an age that a contact with one of n live members hardly ever
// reaches, even if a tenth of all packets is lost: 1.6 s at 10, 2.5 s at 300.
// A true verdict takes nearly as long to arrive, so a reprieve delays it little.
// Where answers are slow, as on starved processors, all contacts are older.
func reprieveTime(n int, roundTrip time.Duration) time.Duration {
	spread := time.Duration((1 + 0.6*math.Log10(float64(max(n, 1)))) * float64(time.Second))
	return min(spread+6*roundTrip, leaseTerm)
}

// census is our copy of memberlist's list, from which views are made.
//
// It differs from that list in two ways. One is in hearsay.go. The other: when a cut
// heals, each side tells the other that all of its members are dead, and hundreds of
// refutations do not spread before the suspicions run out; an overloaded node spreads
// false deaths too. So a member that memberlist condemns is reprieved for as long as
// the lease has proof of contact with it within the last [reprieveTime].
//
// A life that has left is remembered for a [leaseTerm] instead. The node's life
// before that may have crashed so lately that it is still listed, and must not
// take the place of the one that left, as if the node were well.
type census struct {
	listed    map[gossipName]entry
	reprieved map[gossipName]entry
	digest    uint32 // of listed; equal lists have equal digests

	// What the latest view was made of.
	latest  map[ident.Node]entry          // of each other node's latest life
	addrs   map[ident.Node]netip.AddrPort // of those among them that are present
	hearsay []Member
	dirty   bool // latest and addrs may be out of date

	// lastKnown is where each node with a host name was last present, so that it is found again without a name server.
	lastKnown map[ident.Node]namedAddr
}

type namedAddr struct {
	name string
	addr netip.AddrPort
}

type entry struct {
	profile
	addr  netip.AddrPort
	hash  uint32
	heard instant // when memberlist last told of it
	gone  instant // when it was condemned
}

func newCensus() census {
	return census{
		listed:    map[gossipName]entry{},
		reprieved: map[gossipName]entry{},
		latest:    map[ident.Node]entry{},
		addrs:     map[ident.Node]netip.AddrPort{},
		lastKnown: map[ident.Node]namedAddr{},
	}
}

func (c *census) list(name gossipName, e entry) {
	c.forget(name)
	c.listed[name] = e
	c.digest ^= e.hash
	c.dirty = true
}

func (c *census) condemn(name gossipName, now instant) {
	if e, ok := c.listed[name]; ok {
		c.forget(name)
		e.gone = now
		// The verdict can overtake the profile which says that the life has left.
		for other := range c.listed {
			e.left = e.left || other.id == name.id && other.born < name.born
		}
		c.reprieved[name] = e
	}
}

func (c *census) forget(name gossipName) {
	if e, ok := c.listed[name]; ok {
		delete(c.listed, name)
		c.digest ^= e.hash
		c.dirty = true
	}
	delete(c.reprieved, name)
}

// endReprieves drops the condemned members that are not in touch.
func (c *census) endReprieves(now instant, inTouch func(ident.Node) bool) {
	for name, e := range c.reprieved {
		if e.left && now.since(e.gone) > leaseTerm || !e.left && !inTouch(name.id) {
			delete(c.reprieved, name)
			c.dirty = true
		}
	}
}

// resolve finds the life that counts, of every node but self.
func (c *census) resolve(self Member, twins *twins) {
	type residence struct {
		id   ident.Node
		addr netip.AddrPort
	}
	latest := make(map[residence]life, len(c.listed))
	left := map[ident.Node]life{}
	for name, e := range c.listed {
		if at := (residence{name.id, e.addr}); latest[at].born <= name.born {
			latest[at] = life{name, e, true}
		}
	}
	for name, e := range c.reprieved {
		at := residence{name.id, e.addr}
		if other, ok := latest[at]; !ok || other.born < name.born && (e.left || !other.listed) {
			latest[at] = life{name, e, false}
		}
	}
	lives := make(map[ident.Node][]life, len(latest))
	for at, l := range latest {
		if l.left && left[at.id].born <= l.born {
			left[at.id] = l
		} else if !l.left && at.id != self.ID {
			lives[at.id] = append(lives[at.id], l)
		}
	}
	for id, l := range left {
		// One that came before it has crashed, unless the one that left was its twin.
		if ident.PlaceOf(l.addr) == twins.homes.Home(id).Place || len(lives[id]) == 0 {
			lives[id] = slices.DeleteFunc(lives[id], func(earlier life) bool { return earlier.born < l.born })
		}
	}

	clear(c.latest)
	clear(c.addrs)
	for id, l := range left {
		c.latest[id] = l.entry
	}
	delete(c.latest, self.ID)
	for id, l := range twins.choose(lives) {
		c.latest[id] = l.entry
		if l.present(self.Cluster) {
			c.addrs[id] = l.addr
			if IsHostName(l.Addr) {
				c.lastKnown[id] = namedAddr{l.Addr, l.addr}
			}
		}
	}
	for name, e := range c.reprieved {
		if chosen, ok := c.latest[name.id]; ok && chosen != e && !e.left {
			delete(c.reprieved, name) // the contact is with its next life
		}
	}
	c.dirty = false
}

// members returns self and every other live node.
func (c *census) members(self Member) []Member {
	members := append(make([]Member, 0, 1+len(c.addrs)+len(c.hearsay)), self)
	heardOf := make(map[ident.Node]bool, len(c.hearsay))
	for _, m := range c.hearsay {
		members, heardOf[m.ID] = append(members, m), true
	}
	for id := range c.addrs {
		if !heardOf[id] {
			members = append(members, c.latest[id].Member)
		}
	}
	return members
}

// reachable is how many members of the view have a known address, this one included.
func (m *Membership) reachable() int {
	m.mu.Lock()
	defer m.mu.Unlock()
	n := 1
	for _, member := range m.View().members {
		if _, ok := m.addrOf(member.ID); ok && member.ID != m.name.id {
			n++
		}
	}
	return n
}

// refresh brings the view up to date with memberlist, and memberlist with our profile.
func (m *Membership) refresh() {
	m.mu.Lock()
	m.publish(false)
	e, listed := m.census.listed[m.name]
	stale := listed && e.profile != m.self
	m.mu.Unlock()

	m.askChallenged()
	m.askInquiries()
	m.askForSets()

	// Comparing, rather than remembering an edit, also repeats an update that
	// memberlist dropped because it raced with a refutation.
	if stale {
		_ = m.list.UpdateNode(time.Nanosecond) // the error says that it is still spreading
	}
}

// publish makes a new view if there is cause. The caller holds mu.
func (m *Membership) publish(edited bool) {
	old := m.View()
	now := m.clock.now()
	reprieve := reprieveTime(len(old.members), m.roundTrip)
	m.census.endReprieves(now, func(id ident.Node) bool { return now.since(m.contacts.with(id)) < reprieve })
	changed := m.twins.judge(now, m.roundTrip) || edited || m.census.dirty
	if changed {
		m.census.resolve(m.self.Member, &m.twins)
	}
	hearsay := m.hearsay(now, reprieve)
	if !changed && slices.Equal(hearsay, m.census.hearsay) && !m.returns.recent() && len(m.largeSets) == 0 && m.cfg.Lie == nil {
		return
	}
	m.census.hearsay = hearsay
	members := m.census.members(m.self.Member)
	m.largeSets.fill(members, old, now)
	if m.cfg.Lie != nil {
		members = m.cfg.Lie(members)
	}
	m.returns.mark(members, now)
	v := newView(members)
	if slices.Equal(v.members, old.members) {
		return
	}
	m.returns.miss(old, v, m.contacts.index)
	m.view.Store(v)
	m.signal()

	m.metrics.departures.Add(float64(len(old.Without(v))))
}
