// Package membership tells a node who else is there, and whether it is on the
// majority side of the network. These are two questions with two mechanisms.
//
// The [View] comes from memberlist, which is SWIM with Lifeguard. It is quick
// and sometimes wrong. It chooses each shard's host, and a wrong choice costs
// only time, because the journal's fence decides whose writes count.
//
// The majority lease, [Membership.InMajority], does not trust the view: a
// failure detector needs a running process and many probes to notice that most
// of the cluster is gone. The lease instead runs out by itself unless it is
// renewed by proof of two-way contact with more than half of the roster. See
// contacts.go for the proof and lease.go for the packets that carry it.
//
// The same packets repair memberlist's weak spots. They keep knocking at seats
// that have gone silent, so a healed cut is found at once; they reveal member
// lists that differ, which are then reconciled (rejoin.go); they overrule a
// verdict of death on a member that is provably in touch (census.go); and they
// fill the view while memberlist is still finding a large cluster (hearsay.go).
//
// A copy of a disk has the identity of its original. twins.go decides which process counts.
// They also carry the time of day, so that one wrong clock is outvoted (clocks.go).
package membership

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/memberlist"

	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/wake"
)

// Config describes this node to [Start].
type Config struct {
	Env    env.Env
	Self   Member
	Listen string // host:port, for both TCP and UDP

	// Join lists other nodes' gossip addresses. It may name this node, host
	// names, and nodes that are down: those that are missing are tried for good.
	Join []string

	// Homes is the disk. Without one, nothing is remembered from life to life.
	Homes Homes

	// Passed, if set, remembers from life to life a time of day that has certainly come. Neither method may block.
	Passed interface {
		Passed() (unix int64)
		SetPassed(unix int64)
	}

	// Stamp, if set, is put on every lease packet and handed to the receiver's
	// Heard, several times a second, between random pairs of nodes. Neither may
	// block. Packets can be late, so a stamp may be older than the one before.
	Stamp func() Stamp
	Heard func(from ident.Node, s Stamp)

	// Noted, if set, receives what peers send with [Membership.Note], and may return
	// a note in reply. It must not block.
	Noted func(from ident.Node, note []byte) (reply []byte)

	// Signalled, if set, receives what peers send with [Membership.Signal]. It must not block.
	Signalled func(from ident.Node, packet []byte)

	// NoLease and Lie let a simulation show that safety rests on neither the
	// lease nor the view. NoLease makes InMajority true for any node with a
	// seat. Lie rewrites the list of members, several times a second.
	NoLease bool
	Lie     func(truth []Member) []Member
}

// Stamp is news of the layers above that rides on lease packets.
type Stamp struct {
	Table uint64 // the version of the sender's copy of the directory's table
	Syncs uint64 // the sync number of the sender's disk
	// Required is a version of the table which other nodes must have before they act on their leases, or zero.
	// Unlike the rest it is passed on, along with the contacts. See [Membership.LeasedWith].
	Required uint64

	// Membership fills these in. From another history they are all that comes.
	History ident.History
	Halted  bool // the sender withholds its lease
}

// Seat is a place in the roster of admitted nodes. A zero ID is an empty seat.
type Seat struct {
	ID ident.Node
	// As last recorded. See [Member].
	Name, Addr, URL, Machine, Zone string
	Resolved                       ident.Place
	// Contact with a Provisional seat does not count toward the lease.
	Provisional bool
}

// Membership is one node's part in the gossip. It is safe for concurrent use.
type Membership struct {
	cfg     Config
	name    gossipName
	addr    netip.AddrPort // cfg.Self.Addr, resolved
	clock   clock
	wire    *wire
	list    *memberlist.Memberlist
	log     *logger
	metrics *metrics

	view       atomic.Pointer[View]
	changed    atomic.Pointer[chan struct{}]
	leaseEnd   atomic.Int64  // an instant; written under mu
	leaseSpell atomic.Uint64 // likewise, and first
	refusal    atomic.Pointer[refusal]

	wallClocks wallClocks // written under mu
	distances  distances  // likewise

	// memberlist calls in with its own lock held, so never call it under mu.
	mu        sync.Mutex
	self      profile
	census    census
	twins     twins
	returns   returns
	largeSets largeSets
	contacts  contacts
	links     links
	retired   []ident.Node  // sorted
	roundTrip time.Duration // of our questions, smoothed
	held      bool          // the lease, as last signalled
	withheld  bool          // see [Membership.WithholdLease]
	required  requirement   // the highest [Stamp.Required] that has been heard
	atOdds    instant       // since when every peer's census has differed from ours, or never

	stirred   chan struct{}       // wakes run, for a rumour
	edited    chan struct{}       // and for news of our own, which does not wait
	reconcile chan netip.AddrPort // a peer to exchange member lists with
	stop      context.CancelFunc
	running   sync.WaitGroup
	closing   sync.Once
}

// Start listens, and joins the other nodes in the background.
func Start(cfg Config) (*Membership, error) {
	if cfg.Self.ID == 0 {
		return nil, errors.New("membership: the node has no identity")
	}
	for _, seed := range cfg.Join {
		if _, _, err := splitAddr(seed); err != nil {
			return nil, fmt.Errorf("cannot join %q: %w", seed, err)
		}
	}
	self := profile{Member: cfg.Self, starting: !cfg.Self.Willing}
	if err := self.checkSize(); err != nil {
		return nil, err
	}
	addr, err := advertised(cfg.Env, cfg.Self.Addr)
	if err != nil {
		return nil, fmt.Errorf("cannot advertise %q: %w", cfg.Self.Addr, err)
	}

	self.Resolved = resolved(self.Addr, addr)

	if cfg.Homes == nil {
		cfg.Homes = forgetful{}
	}
	moves := cfg.Homes.Arrive(ident.PlaceOf(addr))
	self.setMoves(moves)

	ctx, stop := context.WithCancel(context.Background())
	m := &Membership{
		cfg:       cfg,
		name:      gossipName{cfg.Self.ID, cfg.Env.Now().UnixMilli()},
		addr:      addr,
		clock:     newClock(cfg.Env),
		log:       newLogger(ctx, cfg.Env.Log),
		self:      self,
		census:    newCensus(),
		returns:   returns{},
		largeSets: largeSets{},
		links:     links{},
		contacts:  contacts{self: cfg.Self.ID},
		stirred:   make(chan struct{}, 1),
		edited:    make(chan struct{}, 1),
		reconcile: make(chan netip.AddrPort),
		stop:      stop,
	}
	m.twins = twins{homes: cfg.Homes, moves: moves, join: cfg.Join, contacts: &m.contacts, log: m.log}
	m.metrics = newMetrics(m)
	m.changed.Store(new(make(chan struct{})))
	m.view.Store(newView([]Member{cfg.Self}))

	if m.wire, err = listen(cfg.Env.Net, cfg.Listen, addr, m.metrics, m.log); err != nil {
		stop()
		return nil, err
	}
	if m.list, err = memberlist.Create(m.swimConfig()); err != nil {
		stop()
		return nil, errors.Join(fmt.Errorf("starting gossip: %w", err), m.wire.Shutdown())
	}
	cfg.Env.Pulse.Start() // memberlist has just started its tickers
	m.metrics.register(m.cfg.Env.Metrics)
	m.wire.start() // only now, because a packet's handler uses m.list
	m.running.Go(func() { m.run(ctx) })
	m.running.Go(func() { m.seek(ctx) })
	m.running.Go(func() { m.reconcileLists(ctx) })
	return m, nil
}

// Leave tells the others that this node is about to exit, so that they need not
// find out. It takes a few hundred milliseconds. Call Close next.
func (m *Membership) Leave() {
	m.edit(func(p *profile) { p.Willing, p.left = false, true })
	// memberlist does not tell its user a departure from a death, so the news
	// goes out in the profile first. If either message is lost, the others'
	// probes find out soon enough.
	time.Sleep(gossipInterval)
	m.showList()
	time.Sleep(gossipInterval)
	_ = m.list.Leave(2 * gossipInterval)
}

// Close stops without a word to the others, as a crash would, and gives up the lease.
func (m *Membership) Close() {
	m.closing.Do(func() {
		m.stop()
		_ = m.list.Shutdown() // always nil
		m.running.Wait()
		m.SetRoster(nil, 0)
		m.metrics.unregister(m.cfg.Env.Metrics)
		// memberlist does not wait for a probe in flight, which ends only by its timer.
		time.Sleep(time.Duration(m.list.GetHealthScore()+1) * probeInterval)
	})
}

// View returns the members that are alive now, this node included.
func (m *Membership) View() *View { return m.view.Load() }

// Changed returns a channel that is closed at the next change of the view or
// of InMajority. Take the channel first, and then look at those.
func (m *Membership) Changed() <-chan struct{} { return *m.changed.Load() }

// SetCluster records the cluster that this node founded or joined. From then
// on it refuses the nodes of any other.
func (m *Membership) SetCluster(c ident.Cluster) {
	m.edit(func(p *profile) { p.Cluster, p.SetAside = c, false })
}

// SetHistory tells every node this one's. Nodes of different histories give each other no lease, note or stamp.
func (m *Membership) SetHistory(h ident.History) { m.edit(func(p *profile) { p.History = h }) }

// SetWilling tells every node whether this one wants to host shards.
func (m *Membership) SetWilling(willing bool) {
	m.edit(func(p *profile) { p.Willing = willing && !p.left })
}

// SetBehind tells every node whether this one has yet to catch up.
func (m *Membership) SetBehind(behind bool) { m.edit(func(p *profile) { p.Behind = behind }) }

// SetStalled tells every node how many shards are stalled on this one.
func (m *Membership) SetStalled(shards int) { m.edit(func(p *profile) { p.Stalled = uint32(shards) }) }

// SetReliant tells every node whether this one would lose a peer with a go-between.
func (m *Membership) SetReliant(reliant bool) { m.edit(func(p *profile) { p.Reliant = reliant }) }

// SetVoteless tells every node in which shards this one's replicas wait.
func (m *Membership) SetVoteless(shards Shards) {
	m.edit(func(p *profile) {
		if p.setVoteless(shards); p.Voteless != shards {
			m.largeSets[p.ID] = &largeSet{digest: p.Voteless, set: shards}
		}
	})
}

// SetRoom tells every node how short of space this one's disk is.
func (m *Membership) SetRoom(room ident.Room) { m.edit(func(p *profile) { p.Room = room }) }

// edit changes this node's profile: in its own view at once, and then in the others'.
func (m *Membership) edit(change func(*profile)) {
	m.mu.Lock()
	before := m.self
	change(&m.self)
	m.self.starting = m.self.starting && !m.self.Willing
	m.self.Reliant = m.self.Reliant && m.self.Willing
	m.contacts.declare(m.self.Willing)
	edited := m.self != before
	if edited {
		m.publish(true)
	}
	m.mu.Unlock()
	if edited {
		wake.Up(m.edited)
	}
}

// run does the periodic work, and the work that memberlist's callbacks put off.
func (m *Membership) run(ctx context.Context) {
	// Nodes that start together should not all ask their first question at once.
	tick := time.NewTimer(m.cfg.Env.Jitter(beatInterval))
	defer tick.Stop()
	stirred := m.stirred // nil from one view until rested
	var rested <-chan time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case <-tick.C:
			tick.Reset(m.cfg.Env.Pulse.Until(beatInterval))
			m.beat()
			m.refresh()
		case <-m.edited:
			m.refresh()
		case <-stirred:
			m.refresh()
			stirred, rested = nil, time.After(viewInterval(len(m.View().members)))
		case <-rested:
			stirred = m.stirred
		}
	}
}

// signal wakes all who wait on Changed.
func (m *Membership) signal() { close(*m.changed.Swap(new(make(chan struct{})))) }

// TransportAddr returns the address of a node's transport, which listens one
// port above its gossip. It returns "" for a malformed address.
func TransportAddr(gossipAddr string) string {
	host, port, err := splitAddr(gossipAddr)
	if err != nil {
		return ""
	}
	return net.JoinHostPort(host, strconv.Itoa(int(port)+1))
}
