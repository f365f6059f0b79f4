package drill

import (
	"math/rand/v2"
	"slices"
	"sort"
	"strconv"
	"strings"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// chart is where everything was when a scenario began.
type chart struct {
	nodes  []api.Node
	shards []api.Route
}

func (c *chart) url(node string) string {
	if i := slices.IndexFunc(c.nodes, func(n api.Node) bool { return n.Name == node }); i >= 0 {
		return c.nodes[i].URL
	}
	return ""
}

// fate is what a fault means for a shard. The package comment explains each.
type fate uint8

const (
	bystander fate = iota
	displaced
	stranded
)

// fates returns each shard's, in the order of shards.
func (c *chart) fates(victims []string) []fate {
	struck := map[string]int{}
	for _, name := range victims {
		struck[name] = 1
	}
	fates := make([]fate, len(c.shards))
	for i, s := range c.shards {
		lost := 0
		for _, name := range s.Replicas {
			lost += struck[name]
		}
		if 2*lost >= len(s.Replicas) {
			fates[i] = stranded
		} else if struck[s.Host] == 1 {
			fates[i] = displaced
		}
	}
	return fates
}

// spot is a shipment, and the index of its shard.
type spot struct {
	key   string
	shard int
}

// spots tries keys with a prefix until n are in shards that accept takes.
func (c *chart) spots(prefix string, n int, accept func(shard int) bool) []spot {
	spots := make([]spot, 0, n)
	for i := 0; len(spots) < n; i++ {
		key := prefix + strconv.Itoa(i)
		slice := ident.Actor{Type: shipment, Key: key}.Slice()
		if shard := sort.Search(len(c.shards), func(i int) bool { return slice < c.shards[i].End }); accept(shard) {
			spots = append(spots, spot{key, shard})
		}
	}
	return spots
}

// everyShard returns one spot in each.
func (c *chart) everyShard(prefix string) []spot {
	taken := make([]bool, len(c.shards))
	return c.spots(prefix, len(c.shards), func(shard int) (free bool) {
		free, taken[shard] = !taken[shard], true
		return free
	})
}

// The ways to choose victims.

func nobody(*chart, *rand.Rand) []string { return nil }

func oneNode(c *chart, r *rand.Rand) []string { return []string{c.nodes[r.IntN(len(c.nodes))].Name} }

func everyNode(c *chart, r *rand.Rand) []string { return machines(c.nodes, len(c.nodes), r) }

// tenthInOneZone is 30 nodes of 300.
func tenthInOneZone(c *chart, r *rand.Rand) []string {
	zone := c.nodes[r.IntN(len(c.nodes))].Zone
	return machines(c.inZone(zone), max(1, len(c.nodes)/10), r)
}

func smallestZone(c *chart, r *rand.Rand) []string {
	least := c.nodes
	for _, n := range c.nodes {
		if zone := c.inZone(n.Zone); len(zone) < len(least) {
			least = zone
		}
	}
	return machines(least, len(least), r)
}

// clique returns the set of replicas that the most shards have.
func (c *chart) clique() (clique []string) {
	shared, most := map[string]int{}, 0
	for _, s := range c.shards {
		replicas := slices.Sorted(slices.Values(s.Replicas))
		key := strings.Join(replicas, " ")
		if shared[key]++; shared[key] > most {
			clique, most = replicas, shared[key]
		}
	}
	return clique
}

// mostOfTheClique strands its shards.
func mostOfTheClique(c *chart, _ *rand.Rand) []string { return c.clique()[1:] }

// smallerSide is 130 nodes of 300.
func smallerSide(nodes int) int { return nodes * 13 / 30 }

// randomSide draws smaller sides until one has most of the directory's replicas,
// or does not. In a cluster so small that none will do, it gives the last.
func randomSide(withDirectory bool) func(*chart, *rand.Rand) []string {
	return func(c *chart, r *rand.Rand) (side []string) {
		for range 1000 {
			side = machines(c.nodes, smallerSide(len(c.nodes)), r)
			lead := 0
			for _, n := range c.nodes {
				if n.Directory && slices.Contains(side, n.Name) {
					lead++
				} else if n.Directory {
					lead--
				}
			}
			if lead > 0 == withDirectory {
				break
			}
		}
		return side
	}
}

func (c *chart) inZone(zone string) []api.Node {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(n api.Node) bool { return n.Zone != zone })
}

// machines draws whole machines until they have at least n of the nodes.
func machines(nodes []api.Node, n int, r *rand.Rand) (names []string) {
	drawn := map[string]bool{}
	for _, i := range r.Perm(len(nodes)) {
		if machine := nodes[i].Machine; len(names) < n && !drawn[machine] {
			drawn[machine] = true
			for _, node := range nodes {
				if node.Machine == machine {
					names = append(names, node.Name)
				}
			}
		}
	}
	return names
}
