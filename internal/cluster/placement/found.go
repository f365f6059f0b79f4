package placement

import (
	"cmp"
	"fmt"
	"math"
	"math/bits"
	"slices"
	"strings"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// FirstVersion is the version of a table that has just been founded.
const FirstVersion = 1

// Defaults of a [Charter].
const (
	DefaultReplicas  = 3
	DefaultRetention = 7 * 24 * time.Hour
)

// DefaultPeers is the default of [Charter.Peers]. It is low in a large cluster, where
// packets are the main cost, and messages to the same peer share one. Small clusters,
// and groups of five, need more for a dead node's work to spread evenly.
func DefaultPeers(nodes, replicas int) int {
	if nodes >= 100 && replicas <= 3 {
		return 6
	}
	return 16
}

// DefaultShards gives each node a shard for every other node, up to 8. That is
// enough to spread a dead node's work, and more would only make entries smaller.
// It is a power of two, so that shards are equal and stay equal when they split.
func DefaultShards(nodes int) int {
	shards := max(nodes*min(nodes-1, 8), 8)
	return min(1<<bits.Len(uint(shards-1)), ident.Slices)
}

// A Charter says what cluster to found. Zero means the default.
type Charter struct {
	Shards    int
	Replicas  int
	Retention time.Duration
	// Peers is about how many other nodes each node shares shards with. With few,
	// Raft's messages batch well and two dead nodes seldom have a shard in common.
	// With many, a dead node's work spreads thinly.
	Peers int

	// Schemas is the record of schemas to begin with, if any.
	Schemas string

	// Backup, if set, is the id of a backup that is to be restored. The shards then
	// begin with this Epoch.
	Backup      string
	Epoch       uint32
	TokenFloor  ident.Token
	Ancestor    ident.Cluster
	HoldDates   []int64 // as of the backup
	BackupDated bool

	ServiceHolds   api.ServiceHolds // as of the backup
	LeastRetention time.Duration    // likewise
	// Unconfirmed is that of the backup's [Settings].
	Unconfirmed bool

	History            ident.History
	DisksNeverRestored bool
	Standby            api.Standby // its edges take the place of Shards
}

// Check reports what is wrong with the charter, if anything.
func (c Charter) Check() error {
	switch {
	case c.Shards < 0 || c.Shards > ident.Slices:
		return fmt.Errorf("shards must be from 1 to %d, not %d", ident.Slices, c.Shards)
	case !slices.Contains([]int{0, 1, 3, 5}, c.Replicas):
		return fmt.Errorf("replicas must be 1, 3 or 5, not %d", c.Replicas)
	case c.Retention < 0:
		return fmt.Errorf("retention must be positive, not %v", c.Retention)
	}
	return nil
}

// Found lays out a new cluster. It gives the founders their seats.
func Found(cluster ident.Cluster, clusterVersion uint32, founders []Member, c Charter) (*Table, error) {
	if err := c.Check(); err != nil {
		return nil, err
	}
	members, err := seatFounders(founders)
	if err != nil {
		return nil, err
	}
	shards := cmp.Or(len(c.Standby.Edges), c.Shards, DefaultShards(len(members)))
	perNode := 4
	if c.Shards != 0 {
		perNode = min(perNode, shards/len(members))
	}
	rows := Rows{Members: members, Settings: &Settings{
		Cluster:        cluster,
		History:        c.History,
		ClusterVersion: clusterVersion,
		Replicas:       cmp.Or(c.Replicas, DefaultReplicas),
		Retention:      cmp.Or(c.Retention, DefaultRetention),
		LeastRetention: min(c.LeastRetention, cmp.Or(c.Retention, DefaultRetention)),
		Unconfirmed:    c.Unconfirmed,
		Pieces:         shards,
		PiecesPerNode:  perNode,
		Backup:         c.Backup,
		Restoring:      c.Backup != "",
		BackupDated:    c.BackupDated,
		CallsReleased:  c.firstRelease(),
		Ancestor:       c.Ancestor,
		ServiceHolds:   c.ServiceHolds,
		Standby:        c.Standby,

		DisksNeverRestored: c.DisksNeverRestored,
		Descent:            Descent{TokenFloor: c.TokenFloor},
	}}
	if c.Backup == "" {
		rows.Settings.SweptAt = 1 + ident.Slices*uint64(c.Epoch) // see [Table.SweepMark]
	}
	if c.Schemas != "" {
		rows.Schemas = &Schemas{Record: c.Schemas}
	}
	t := (*Table)(nil).With(FirstVersion, rows.Stamped(FirstVersion))
	t = t.With(FirstVersion, Rows{Shards: deal(t, cmp.Or(c.Peers, DefaultPeers(len(members), t.Replicas)), c.Epoch)}.Stamped(FirstVersion))

	// What the planner would improve is improved now, while moving costs nothing.
	for {
		better := Plan(t, Outlook{Moves: math.MaxInt})
		if better.Empty() {
			return t, nil
		}
		for i := range better.Shards {
			s := &better.Shards[i]
			s.Replicas, s.Target = s.Goal(), nil
		}
		t = t.With(FirstVersion, better.Stamped(FirstVersion))
	}
}

func seatFounders(founders []Member) ([]Member, error) {
	if len(founders) < 1 || len(founders) > MaxSeats {
		return nil, fmt.Errorf("a cluster has from 1 to %d nodes, not %d", MaxSeats, len(founders))
	}
	members := slices.Clone(founders)
	slices.SortFunc(members, func(a, b Member) int { return strings.Compare(a.Name, b.Name) })
	for i := range members {
		m := &members[i]
		if i > 0 && m.Name == members[i-1].Name {
			return nil, fmt.Errorf("the nodes at %s and %s are both named %q: give each its own --name", members[i-1].Addr, m.Addr, m.Name)
		}
		m.Seat, m.State, m.Admitted = i, Active, FirstVersion
	}
	return members, nil
}

// deal gives every group its first replicas. Shards are not placed one by one
// but dealt out to a limited number of sets of nodes (Cidon et al., "Copysets",
// 2013): a node that is in k sets of r has at most k(r-1) peers.
func deal(t *Table, peers int, epoch uint32) []Shard {
	l := newLayout(t, func(ident.Node) bool { return true })
	groups := make([]Shard, 1+t.Pieces)
	groups[0] = Shard{ID: ident.Directory, Generation: 1, Replicas: ids(l.freshSet(t.Copies(ident.Directory)))}

	size := t.Copies(1)
	sets := len(t.Members) * max(1, peers/max(1, size-1)) / size
	if peers >= len(t.Members)-1 {
		sets = t.Pieces // everyone may know everyone
	}
	sets = max(1, min(sets, t.Pieces))

	// A shard's host is the member of its set that hosts least. By that alone, a node
	// could host only beside the same few peers, who would get all of its work when
	// it died. So a tie goes to the one that has hosted least beside these peers.
	hosted := make(map[[2]*site]int)
	hostedAmong := func(host *site, set []*site) (n int) {
		for _, peer := range set {
			n += hosted[[2]*site{host, peer}]
		}
		return n
	}
	edge := func(i int) ident.Slice {
		if i < len(t.Standby.Edges) {
			return t.Standby.Edges[i]
		}
		return ident.Slice(i * ident.Slices / t.Pieces)
	}
	for _, h := range l.hands(sets, size, t.Pieces) {
		set := h.set
		for _, i := range h.pieces {
			slices.SortStableFunc(set, func(a, b *site) int {
				return cmp.Or(cmp.Compare(a.hosts, b.hosts), cmp.Compare(hostedAmong(a, set), hostedAmong(b, set)))
			})
			set[0].hosts++
			for _, peer := range set[1:] {
				hosted[[2]*site{set[0], peer}]++
			}
			groups[i+1] = Shard{ID: ident.Shard(i + 1), Range: ident.Range{Start: edge(i), End: edge(i + 1)}, Generation: 1, Epoch: epoch, Replicas: ids(set)}
		}
	}
	return groups
}

// A hand is a set of nodes, and the pieces of the key space that it is dealt.
type hand struct {
	set    []*site
	pieces []int
}

func (h hand) load() (replicas int) {
	for _, s := range h.set {
		replicas += s.replicas
	}
	return replicas
}

// hands deals out the pieces, and tallies them.
func (l *layout) hands(sets, size, pieces int) []hand {
	hands := make([]hand, sets)
	for first := range hands {
		h := &hands[first]
		h.set = l.freshSet(size)
		for i := first; i < pieces; i += sets {
			h.pieces = append(h.pieces, i)
		}
		tally(h.set, len(h.pieces))
	}
	// In zones of unequal size some nodes are in one set more than others. Passing
	// pieces between the sets evens that out and makes no new peers, as the planner's
	// moves of single replicas would. Each pass lowers the sum of the squares of the loads.
	for passed := true; passed; {
		passed = false
		for i := range hands {
			from := &hands[i]
			to := &hands[0]
			for j := range hands {
				if hands[j].load() < to.load() {
					to = &hands[j]
				}
			}
			if last := len(from.pieces) - 1; last > 0 && from.load()-to.load() > size {
				from.pieces, to.pieces = from.pieces[:last], append(to.pieces, from.pieces[last])
				tally(from.set, -1)
				tally(to.set, 1)
				passed = true
			}
		}
	}
	return hands
}
