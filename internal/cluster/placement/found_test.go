package placement

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// node makes the i'th node, on a machine of its own.
func node(i int) Member {
	name := fmt.Sprintf("n%04d", i)
	return Member{ID: ident.Node(i), Name: name, Addr: name + ":7000", Machine: name}
}

// nodes makes n nodes, dealt out to zones in turn.
func nodes(n, zones int) (members []Member) {
	for i := 1; i <= n; i++ {
		m := node(i)
		m.Zone = fmt.Sprint("z", i%zones)
		members = append(members, m)
	}
	return members
}

func found(t rapid.TB, members []Member, c Charter) *Table {
	t.Helper()
	table, err := Found(1, 1, members, c)
	if err == nil {
		err = table.Check()
	}
	if err != nil {
		t.Fatal(err)
	}
	return table
}

// topology draws uneven zones of uneven machines.
func topology(t *rapid.T) (members []Member) {
	for zone := range rapid.IntRange(1, 4).Draw(t, "zones") {
		for machine := range rapid.IntRange(1, 5).Draw(t, "machines") {
			for range rapid.IntRange(1, 3).Draw(t, "nodes") {
				m := node(len(members) + 1)
				m.Zone, m.Machine = fmt.Sprint("z", zone), fmt.Sprint("m", zone, "-", machine)
				members = append(members, m)
			}
		}
	}
	return members
}

func machineOf(m *Member) string { return m.Machine }
func zoneOf(m *Member) string    { return m.Zone }

// census counts the nodes in each failure domain.
func census(t *Table, nodes []ident.Node, domain func(*Member) string) map[string]int {
	counts := make(map[string]int)
	for _, n := range nodes {
		counts[domain(t.Member(n))]++
	}
	return counts
}

func everyone(t *Table) (all []ident.Node) {
	for _, m := range t.Members {
		all = append(all, m.ID)
	}
	return all
}

// checkSpread checks each promise about failure domains that the roster makes possible.
func checkSpread(t rapid.TB, table *Table) {
	t.Helper()
	machines, zones := census(table, everyone(table), machineOf), census(table, everyone(table), zoneOf)
	for s := range table.Groups {
		size := len(s.Replicas)
		if size != table.Copies(s.ID) {
			t.Fatalf("%v has %d replicas, want %d", s, size, table.Copies(s.ID))
		}
		spare := (size - 1) / 2
		most := func(domain func(*Member) string) int {
			return slices.Max(slices.Collect(maps.Values(census(table, s.Replicas, domain))))
		}
		// room is how many replicas fit in some zones, with at most so many on a machine and in a zone.
		room := func(perMachine, perZone int, in func(zone string) bool) (n int) {
			for zone := range zones {
				fit := 0
				there := slices.DeleteFunc(everyone(table), func(n ident.Node) bool { return table.Member(n).Zone != zone })
				for _, nodes := range census(table, there, machineOf) {
					fit += min(nodes, perMachine)
				}
				if in(zone) {
					n += min(fit, perZone)
				}
			}
			return n
		}
		anywhere := func(string) bool { return true }

		if room(spare, size, anywhere) >= size && most(machineOf) > spare {
			t.Fatalf("%v would not survive the loss of a machine: %v", s, census(table, s.Replicas, machineOf))
		}
		if len(zones) == 1 && len(machines) >= size && most(machineOf) > 1 {
			t.Fatalf("%v shares a machine needlessly", s)
		}
		if len(zones) >= 3 && room(spare, spare, anywhere) >= size && most(zoneOf) > spare {
			t.Fatalf("%v would not survive the loss of a zone: %v", s, census(table, s.Replicas, zoneOf))
		}
		for zone, n := range zones {
			larger := len(zones) == 2 && 2*n > len(table.Members)
			if larger && room(max(1, spare), size, func(z string) bool { return z == zone }) >= size-spare &&
				!s.Quorate(func(n ident.Node) bool { return table.Member(n).Zone == zone }) {
				t.Fatalf("%v has no majority in the larger zone: %v", s, census(table, s.Replicas, zoneOf))
			}
		}
	}
}

// loads counts what each member keeps and hosts, while dead is away.
func loads(t *Table, dead ident.Node) (replicas, hosts []int) {
	kept, hosted := make(map[ident.Node]int), make(map[ident.Node]int)
	for i := range t.Shards {
		hosted[Host(&t.Shards[i], func(n ident.Node) bool { return n != dead })]++
		for _, n := range t.Shards[i].Replicas {
			kept[n]++
		}
	}
	for _, m := range t.Members {
		if m.ID != dead && m.State == Active {
			replicas, hosts = append(replicas, kept[m.ID]), append(hosts, hosted[m.ID])
		}
	}
	return replicas, hosts
}

// checkEven checks that every load is within 15% or one of the mean.
func checkEven(t rapid.TB, what string, loads []int) {
	t.Helper()
	var mean float64
	for _, n := range loads {
		mean += float64(n) / float64(len(loads))
	}
	slack := max(1, 0.15*mean) + 1e-9
	if low, high := float64(slices.Min(loads)), float64(slices.Max(loads)); mean-low > slack || high-mean > slack {
		t.Fatalf("%s range from %v to %v around a mean of %.1f", what, low, high, mean)
	}
}

// peers counts each member's peers.
func peers(t *Table) (counts []int) {
	for _, site := range newPlanner(t, Outlook{}).eligible {
		counts = append(counts, len(site.shared))
	}
	return counts
}

func mostPeers(t *Table) int { return slices.Max(peers(t)) }

func TestFoundingSpreadsReplicas(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		table := found(t, topology(t), Charter{
			Replicas: rapid.SampledFrom([]int{1, 3, 5}).Draw(t, "replicas"),
			Shards:   rapid.IntRange(0, 100).Draw(t, "shards"),
		})
		checkSpread(t, table)
		if rows := Plan(table, Outlook{Moves: 4}); !rows.Empty() {
			t.Fatalf("a new cluster is not at rest: %v", rows)
		}
	})
}

func TestFoundingIsEven(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		zones := rapid.SampledFrom([]int{1, 3, 4}).Draw(t, "zones")
		members := nodes(zones*rapid.IntRange(1, 20).Draw(t, "nodes a zone"), zones)
		if rapid.Bool().Draw(t, "one machine") {
			for i := range members {
				members[i].Machine = "laptop"
			}
		}
		table := found(t, members, Charter{Replicas: rapid.SampledFrom([]int{1, 3, 5}).Draw(t, "replicas")})
		replicas, hosts := loads(table, 0)
		checkEven(t, "replicas", replicas)
		checkEven(t, "hosted shards", hosts)

		if table.Copies(1) > 2 {
			dead := rapid.SampledFrom(members).Draw(t, "dead")
			_, after := loads(table, dead.ID)
			fair := (slices.Max(hosts) + len(after) - 1) / len(after)
			if gain := slices.Max(after) - slices.Max(hosts); gain > fair+2 {
				t.Fatalf("the death of %s puts %d more shards on the busiest node", dead.Name, gain)
			}
		}
	})
}

func TestLargeClusters(t *testing.T) {
	twoZones := nodes(300, 1)
	for i := range 130 {
		twoZones[i].Zone = "small"
	}
	for name, members := range map[string][]Member{"300 in three zones": nodes(300, 3), "170 and 130": twoZones, "1000": nodes(1000, 1)} {
		t.Run(name, func(t *testing.T) {
			table := found(t, members, Charter{})
			replicas, hosts := loads(table, 0)
			_, after := loads(table, 1)
			t.Logf("%d shards; replicas %d-%d, hosts %d-%d (%d after a death), at most %d peers", len(table.Shards),
				slices.Min(replicas), slices.Max(replicas), slices.Min(hosts), slices.Max(hosts), slices.Max(after), mostPeers(table))
			checkEven(t, "hosted shards", hosts)
			limit := DefaultPeers(len(members), 3) * 3 / 2
			if peers := mostPeers(table); peers > limit {
				t.Errorf("a node has %d peers", peers)
			}
			if len(members) == 300 {
				checkSpread(t, table)
			}
		})
	}
}

func TestAMachineSharesItsShardsWithManyOthers(t *testing.T) {
	members := nodes(300, 1)
	for i := range members {
		members[i].Machine, members[i].Zone = fmt.Sprint("m", i/5), fmt.Sprint("z", i/5%3)
	}
	table := found(t, members, Charter{})
	hosted := func(lost string) map[string]int {
		var hosts []ident.Node
		for i := range table.Shards {
			hosts = append(hosts, Host(&table.Shards[i], func(n ident.Node) bool { return table.Member(n).Machine != lost }))
		}
		return census(table, hosts, machineOf)
	}
	before := hosted("")
	for lost := range before {
		for machine, after := range hosted(lost) {
			if float64(after) > 1.15*float64(before[machine]) {
				t.Errorf("without %s, %s hosts %d shards and not %d", lost, machine, after, before[machine])
			}
		}
	}
	shared := make(map[string]int)
	for _, s := range table.Shards {
		shared[fmt.Sprint(census(table, s.Replicas, machineOf))]++
	}
	if most, kept := slices.Max(slices.Collect(maps.Values(shared))), 3*len(table.Shards)/60; most > kept/5 {
		t.Errorf("three machines have %d shards in common, and each keeps %d", most, kept)
	}
}

func TestDefaultShards(t *testing.T) {
	for nodes, want := range map[int]int{1: 8, 3: 8, 5: 32, 12: 128, 300: 4096, 1000: 8192, 4000: 16384} {
		if got := DefaultShards(nodes); got != want {
			t.Errorf("%d nodes get %d shards, want %d", nodes, got, want)
		}
	}
}

func TestFoundingRefuses(t *testing.T) {
	twins := nodes(3, 1)
	twins[2].Name = twins[0].Name
	for want, err := range map[string]error{
		"both named":   second(Found(1, 1, twins, Charter{})),
		"1, 3 or 5":    second(Found(1, 1, nodes(3, 1), Charter{Replicas: 2})),
		"1 to 16384":   second(Found(1, 1, nodes(3, 1), Charter{Shards: 16385})),
		"nodes, not 0": second(Found(1, 1, nil, Charter{})),
	} {
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error with %q", err, want)
		}
	}
}

func second[T any](_ T, err error) error { return err }

func TestLocate(t *testing.T) {
	table := found(t, nodes(3, 1), Charter{Shards: 7})
	for slice := range ident.Slice(ident.Slices) {
		if s := table.Locate(slice); !s.Range.Contains(slice) || table.Shard(s.ID) != s {
			t.Fatalf("slice %d is located in %v, %v", slice, s, s.Range)
		}
	}
}
