package placement

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"pgregory.net/rapid"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// TestHostBalancer plays the transcripts in testdata/hosting. Run it with -rewrite to renew their output.
//
//	found NODES shards=N rate=N [zones=1]
//	                                   the nodes are a, b, c and so on; each shard has that rate
//	set NODE... [waiting=0.1] [running=0.5] [cores=8] [sync=1ms] [capacity=N] [absent]
//	                                   what is left out is as on a healthy node
//	rate|reads N shards=(ID,...)       turns or reads a second
//	new-leader                         the balancer forgets everything
//	run DURATION                       prints each change, and then what every node hosts
//
// A node is overloaded while it is offered more a second than its capacity.
func TestHostBalancer(t *testing.T) {
	datadriven.Walk(t, "testdata/hosting", func(t *testing.T, path string) {
		var p hostingPlayer
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			switch d.Cmd {
			case "found":
				p.found(t, d)
			case "set":
				p.set(t, d)
				return ""
			case "rate", "reads":
				into := p.rates
				if d.Cmd == "reads" {
					into = p.reads
				}
				var shards []int
				d.ScanArgs(t, "shards", &shards)
				for _, id := range shards {
					into[ident.Shard(id)], _ = strconv.ParseFloat(d.CmdArgs[0].Key, 64)
				}
				return ""
			case "new-leader":
				p.balancer = HostBalancer{}
				return ""
			case "run":
				duration, _ := time.ParseDuration(d.CmdArgs[0].Key)
				return p.run(t, duration) + p.hosts()
			}
			return p.hosts()
		})
	})
}

type hostingPlayer struct {
	table        *Table
	balancer     HostBalancer
	machines     map[ident.Node]machine
	rates, reads map[ident.Shard]float64
}

type machine struct {
	Health
	capacity float64
	absent   bool
}

var healthy = machine{Health: Health{Waiting: 0.1, Running: 0.5, Cores: 8, Sync: time.Millisecond}, capacity: 1e6}

func letter(n ident.Node) string { return string(rune('a' + n - 1)) }

func (p *hostingPlayer) found(t *testing.T, d *datadriven.TestData) {
	size, _ := strconv.Atoi(d.CmdArgs[0].Key)
	shards, rate, zones := 0, 0, 1
	d.MaybeScanArgs(t, "zones", &zones)
	d.ScanArgs(t, "shards", &shards)
	d.ScanArgs(t, "rate", &rate)
	*p = hostingPlayer{table: found(t, nodes(size, zones), Charter{Shards: shards}), machines: map[ident.Node]machine{}}
	p.rates, p.reads = map[ident.Shard]float64{}, map[ident.Shard]float64{}
	for _, n := range everyone(p.table) {
		p.machines[n] = healthy
	}
	for _, s := range p.table.Shards {
		p.rates[s.ID] = float64(rate)
	}
}

func (p *hostingPlayer) set(t *testing.T, d *datadriven.TestData) {
	m := healthy
	d.MaybeScanArgs(t, "waiting", &m.Waiting)
	d.MaybeScanArgs(t, "running", &m.Running)
	d.MaybeScanArgs(t, "cores", &m.Cores)
	d.MaybeScanArgs(t, "sync", &m.Sync)
	d.MaybeScanArgs(t, "capacity", &m.capacity)
	m.absent = d.HasArg("absent")
	for n := range p.machines {
		if d.HasArg(letter(n)) {
			p.machines[n] = m
		}
	}
}

func (p *hostingPlayer) present(n ident.Node) bool { return !p.machines[n].absent }

func (p *hostingPlayer) sample() Sample {
	offered := make(map[ident.Node]float64)
	for _, s := range p.table.Shards {
		offered[Host(&s, p.present)] += p.rates[s.ID] + p.reads[s.ID]
	}
	sample := Sample{Health: map[ident.Node]Health{}, Rates: map[ident.Shard]float64{}}
	for n, m := range p.machines {
		if !m.absent {
			sample.Health[n] = Health{Waiting: m.Waiting, Running: m.Running, Cores: m.Cores, Sync: m.Sync, Overloaded: offered[n] > m.capacity}
		}
	}
	for _, s := range p.table.Shards {
		host := Host(&s, p.present)
		sample.Rates[s.ID] = p.rates[s.ID] * min(1, p.machines[host].capacity/max(1, offered[host]))
	}
	return sample
}

// hosted is the turns a second that each node is offered.
func (p *hostingPlayer) hosted() map[ident.Node]float64 {
	turns := make(map[ident.Node]float64)
	for _, s := range p.table.Shards {
		turns[Host(&s, p.present)] += p.rates[s.ID]
	}
	return turns
}

func (p *hostingPlayer) run(t *testing.T, duration time.Duration) string {
	var out strings.Builder
	change := func(at time.Duration, changes StandIns) {
		rows := changes.Rows(p.table)
		var moves []string
		for _, s := range rows.Shards {
			moves = append(moves, fmt.Sprintf("%d %s>%s", s.ID, letter(p.table.Shard(s.ID).Preference()[0]), letter(s.Preference()[0])))
		}
		if moves == nil {
			return
		}
		fmt.Fprintf(&out, "%v: %s\n", at, strings.Join(moves, ", "))
		p.table = p.table.With(p.table.Version+1, rows)
		if !Plan(p.table, Outlook{Moves: testMoves}).Empty() {
			t.Error("the planner works against the balancer")
		}
	}
	for at := SampleEvery; at <= duration; at += SampleEvery {
		change(at, p.balancer.Next(p.table, p.sample()))
	}
	return out.String()
}

func (p *hostingPlayer) hosts() string {
	var list []string
	for _, n := range everyone(p.table) {
		var shards []ident.Shard
		for _, s := range p.table.Shards {
			if Host(&s, p.present) == n {
				shards = append(shards, s.ID)
			}
		}
		list = append(list, fmt.Sprint(letter(n), " ", shards))
	}
	return strings.Join(list, "  ")
}

func TestAStandInThatLeavesIsDismissed(t *testing.T) {
	w := newWorld(t, nodes(6, 1), Charter{})
	s := w.table.Shards[0]
	first, standIn := s.Replicas[0], s.Replicas[2]
	w.commit(StandIns{s.ID: standIn}.Rows(w.table), nil)
	if got, want := w.table.Shard(s.ID).Preference(), []ident.Node{standIn, s.Replicas[1], first}; !slices.Equal(got, want) {
		t.Errorf("the order is %v, want %v", got, want)
	}
	w.commit(w.table.SetState(standIn, Draining, w.up))
	for w.table.Shard(s.ID).Target == nil {
		w.plan()
		w.advance()
	}
	if now := w.table.Shard(s.ID); now.StandIn != 0 || !(StandIns{s.ID: standIn}).Rows(w.table).Empty() {
		t.Errorf("a replica that is leaving may stand in: %+v", *now)
	}
}

func newHostingPlayer(table *Table, rate float64) *hostingPlayer {
	p := &hostingPlayer{table: table, machines: map[ident.Node]machine{}, rates: map[ident.Shard]float64{}}
	for _, n := range everyone(table) {
		p.machines[n] = healthy
	}
	for _, s := range table.Shards {
		p.rates[s.ID] = rate
	}
	return p
}

// steadyMove is a move under conditions that stay the same.
type steadyMove struct {
	second, nth int
	// overload says that some node was overloaded, and relieves that the shard's own host was.
	overload, relieves bool
}

// checkSteadyMoves draws how the load is spread and which machines are slow or away, and watches for twelve minutes.
func checkSteadyMoves(t *testing.T, allowed func(steadyMove) bool) {
	rapid.Check(t, func(t *rapid.T) {
		size := rapid.IntRange(3, 12).Draw(t, "nodes")
		p := newHostingPlayer(found(t, nodes(size, 3), Charter{Shards: 4 * size}), 0)
		for _, n := range everyone(p.table) {
			m := healthy
			m.Waiting = rapid.SampledFrom([]float64{0.1, 0.1, 0.3, 0.6, 2}).Draw(t, "waiting")
			m.Cores = rapid.SampledFrom([]float64{8, 8, 4}).Draw(t, "cores")
			m.capacity = rapid.SampledFrom([]float64{1e6, 3000, 1000}).Draw(t, "capacity")
			m.absent = rapid.IntRange(0, 5).Draw(t, "absent") == 5
			p.machines[n] = m
		}
		for _, s := range p.table.Shards {
			p.rates[s.ID] = rapid.SampledFrom([]float64{0, 30, 30, 100, 500, 5000}).Draw(t, "rate")
		}
		moves := make(map[ident.Shard]int)
		for second := range 720 {
			sample := p.sample()
			overloaded := func(n ident.Node) bool { return sample.Health[n].Overloaded }
			rows := p.balancer.Next(p.table, sample).Rows(p.table)
			for _, s := range rows.Shards {
				moves[s.ID]++
				move := steadyMove{second: second, nth: moves[s.ID]}
				move.overload = slices.ContainsFunc(everyone(p.table), overloaded)
				move.relieves = overloaded(Host(p.table.Shard(s.ID), p.present))
				if !allowed(move) {
					t.Fatalf("shard %d makes the move %+v, from %s", s.ID, move, p.hosts())
				}
			}
			p.table = p.table.With(p.table.Version+1, rows)
		}
	})
}

// Nothing flaps. A shard may go back once: if later moves have left its first replica room, but not during an
// overload, or if it has overloaded its new host. From the fifth minute nothing moves, until a ceiling is tried.
func TestSteadyConditionsComeToRest(t *testing.T) {
	checkSteadyMoves(t, func(m steadyMove) bool {
		if m.second >= firstCeiling {
			return true
		}
		return m.second <= 300 && (m.nth == 1 || m.nth == 2 && (!m.overload || m.relieves))
	})
}

// At the full size, with a zone down and three of the survivors robbed of a third.
func TestSurvivorsShareTheLoadByCapacityWithinSeconds(t *testing.T) {
	table := found(t, nodes(36, 3), Charter{})
	rate := 1e6 / float64(len(table.Shards))
	p := newHostingPlayer(table, rate)
	speeds := map[ident.Node]float64{}
	for i, m := range p.table.Members {
		machine := machine{Health: Health{Running: 5, Waiting: 0.7, Cores: 8}, capacity: 1e6, absent: m.Zone == "z0"}
		if speeds[m.ID] = 1; i == 0 || i == 7 || i == 15 {
			machine.Waiting, speeds[m.ID] = 3.5, 0.67
		}
		p.machines[m.ID] = machine
	}
	worst := func() (load float64) {
		follows := followerCost * 3 * rate * float64(len(p.table.Shards)) / 36
		for n, turns := range p.hosted() {
			load = max(load, (turns+follows)/speeds[n])
		}
		return load / (1e6/24 + follows)
	}
	before := worst()
	p.run(t, 15*time.Second)
	if after := worst(); after > 1.2 || before < 1.5 {
		t.Errorf("the worst load was %.2f of a sound and even one, and is %.2f", before, after)
	}
	if moves := p.run(t, 10*time.Minute); strings.Count(moves, "\n") > 1 {
		t.Errorf("later moves:\n%s", moves)
	}
}

// 300 sound nodes take 80,000 turns a second on uneven keys, and the rates have the noise of random arrivals.
func TestALargeClusterSoonStopsMovingShards(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	p := newHostingPlayer(found(t, nodes(300, 3), Charter{}), 11)
	for rank := range 20_000 {
		p.rates[p.table.Shards[random.IntN(len(p.table.Shards))].ID] += min(200, 5300/float64(rank+1))
	}
	moves := 0
	for second := range 80 {
		sample := p.sample()
		for _, s := range p.table.Shards {
			sample.Rates[s.ID] = max(0, p.rates[s.ID]+random.NormFloat64()*math.Sqrt(p.rates[s.ID]))
		}
		rows := p.balancer.Next(p.table, sample).Rows(p.table)
		p.table = p.table.With(p.table.Version+1, rows)
		if second >= 20 {
			moves += len(rows.Shards)
		}
	}
	if moves > len(p.table.Shards)/20 {
		t.Errorf("%d of %d shards moved in the minute after the first 20 s", moves, len(p.table.Shards))
	}
}

func TestAHostOfHotShardsShedsOthers(t *testing.T) {
	const usual, hot = 30, 200 // turns a second
	p := newHostingPlayer(found(t, nodes(30, 3), Charter{}), usual)
	unlucky, heated := p.table.Shards[0].Replicas[0], 0
	for _, s := range p.table.Shards {
		if p.rates[s.ID] = usual; s.Replicas[0] == unlucky && heated < 3 {
			p.rates[s.ID] = hot
			heated++
		}
	}
	// It would have 3*200 + 5*30 turns a second, and the mean node has 273.
	p.run(t, 2*time.Minute)
	for n, turns := range p.hosted() {
		if turns > 273*1.25 {
			t.Errorf("node %v hosts %v turns a second", n, turns)
		}
	}

	for id := range p.rates {
		p.rates[id] = usual
	}
	p.run(t, 10*time.Minute)
	hosts := make([]int, len(p.table.Members))
	for _, s := range p.table.Shards {
		hosts[slices.Index(everyone(p.table), Host(&s, p.present))]++
	}
	checkEven(t, "hosted shards, once cool", hosts)
}

// A node that was slow gets its shards back, and then stands in for one that has grown busy.
// It now hosts 7,000 turns a second, and another replica of all its shards hosts 2,000.
func TestBugReturnedShardStays(t *testing.T) {
	const a, b, c = 1, 2, 3
	p := hostingPlayer{table: found(t, nodes(3, 1), Charter{Shards: 6}), rates: map[ident.Shard]float64{}}
	for _, s := range p.table.Shards {
		p.rates[s.ID] = 1000
	}
	slow := healthy
	slow.Waiting = 2
	p.machines = map[ident.Node]machine{a: slow, b: healthy, c: healthy}
	p.run(t, time.Minute)
	p.machines[a] = healthy
	p.run(t, 3*time.Minute)

	for _, s := range p.table.Shards {
		if s.Replicas[0] == b {
			p.rates[s.ID] = 5000
		}
	}
	p.run(t, time.Hour)
	if of := p.hosted(); of[a] > 3*of[c] {
		t.Errorf("after an hour it still hosts %v turns a second, and its fellow %v: %s", of[a], of[c], p.hosts())
	}
}

func TestANodeThatIsStillCatchingUpIsGivenNoMoreShards(t *testing.T) {
	const a, b, returned = 1, 2, 3
	table := found(t, nodes(3, 1), Charter{Shards: 6})
	survivor := Health{Waiting: 1.5, Running: 6, Cores: 8}
	sample := Sample{Health: map[ident.Node]Health{a: survivor, b: survivor, returned: {Waiting: 0.3, Running: 2, Cores: 8}}, Rates: map[ident.Shard]float64{}}
	for _, s := range table.Shards {
		sample.Rates[s.ID] = 1000
	}
	var balancer HostBalancer
	for range 120 {
		if changes := balancer.Next(table, sample); len(changes) > 0 {
			t.Fatal(changes)
		}
	}
}

// One node of four can bear only a fifth of either hot shard.
func TestAnOverloadedNodeIsSeldomTriedAgain(t *testing.T) {
	p := newHostingPlayer(found(t, nodes(4, 3), Charter{Shards: 16}), 0)
	small := healthy
	small.capacity = 1000
	p.machines[4] = small
	for i, rate := range []float64{100, 30, 0, 0, 500, 500, 5000, 500, 0, 100, 500, 30, 0, 100, 0, 5000} {
		p.rates[p.table.Shards[i].ID] = rate
	}
	p.run(t, time.Hour)
	if moves := p.run(t, 2*time.Hour); strings.Count(moves, "\n") > 0 || p.hosted()[4] > small.capacity {
		t.Errorf("in the second and third hours:\n%s", moves)
	}
}
