package placement

import (
	"cmp"
	"fmt"
	"math"
	"math/bits"
	"slices"
	"strings"
	"time"

	"github.com/keelhaul/keelhaul/internal/ident"
)

// FirstVersion is the version of a table that has just been founded.
const FirstVersion = 1

// Defaults of a [Charter].
const (
	DefaultReplicas  = 3
	DefaultRetention = 7 * 24 * time.Hour
)

// DefaultShards gives each node a shard for every other node, up to 8. That is
// enough to divide a cell's hosting finely, and more would only make entries smaller.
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

	// Backup, if set, is the id of a backup that is to be restored. The shards then
	// begin with this Epoch.
	Backup string
	Epoch  uint32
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
	shards := cmp.Or(c.Shards, DefaultShards(len(members)))
	perNode := 4
	if c.Shards != 0 {
		perNode = min(perNode, shards/len(members))
	}
	rows := Rows{Members: members, Settings: &Settings{
		Cluster:        cluster,
		ClusterVersion: clusterVersion,
		Replicas:       cmp.Or(c.Replicas, DefaultReplicas),
		Retention:      cmp.Or(c.Retention, DefaultRetention),
		Pieces:         shards,
		PiecesPerNode:  perNode,
		Backup:         c.Backup,
		Restoring:      c.Backup != "",
	}}
	t := (*Table)(nil).With(FirstVersion, rows.Stamped(FirstVersion))
	t = t.With(FirstVersion, deal(t, c.Epoch).Stamped(FirstVersion))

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

// deal forms the cells, and gives each shard in turn to the cell of the emptiest node.
func deal(t *Table, epoch uint32) Rows {
	p := newPlanner(t, Outlook{Moves: math.MaxInt})
	p.regroup()
	directory := Shard{ID: ident.Directory, Generation: 1, Replicas: ids(p.safestSet(nil, t.Copies(ident.Directory)))}
	rows := Rows{Members: p.regrouped, Shards: []Shard{directory}}

	takers := only(p.eligible, func(s *site) bool { return s.cell != nil })
	edge := func(i int) ident.Slice { return ident.Slice(i * ident.Slices / t.Pieces) }
	for i := range t.Pieces {
		s := Shard{ID: ident.Shard(i + 1), Range: ident.Range{Start: edge(i), End: edge(i + 1)}, Generation: 1, Epoch: epoch}
		set := p.around(slices.MinFunc(takers, byReplicas).cell, &s)
		slices.SortStableFunc(set, func(a, b *site) int { return cmp.Compare(a.hosts, b.hosts) })
		s.Replicas = ids(set)
		p.account(&s, 1)
		rows.Shards = append(rows.Shards, s)
	}
	return rows
}
