package placement

import (
	"fmt"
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
//	set NODE... [waiting=0.1] [running=N] [idle=N] [sync=1ms] [capacity=N] [absent]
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

var healthy = machine{Health: Health{Waiting: 0.1, Sync: time.Millisecond}, capacity: 1e6}

func letter(n ident.Node) string { return string(rune('a' + n - 1)) }

func (p *hostingPlayer) found(t *testing.T, d *datadriven.TestData) {
	size, _ := strconv.Atoi(d.CmdArgs[0].Key)
	shards, rate, zones := 0, 0, 1
	d.MaybeScanArgs(t, "zones", &zones)
	d.ScanArgs(t, "shards", &shards)
	d.ScanArgs(t, "rate", &rate)
	*p = hostingPlayer{table: found(t, nodes(size, zones), Charter{Shards: shards, Peers: 16}), machines: map[ident.Node]machine{}}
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
	if d.HasArg("idle") {
		m.Idle = new(0.0)
		d.ScanArgs(t, "idle", m.Idle)
	}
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
			sample.Health[n] = Health{Waiting: m.Waiting, Running: m.Running, Idle: m.Idle, Sync: m.Sync, Overloaded: offered[n] > m.capacity}
		}
	}
	for _, s := range p.table.Shards {
		host := Host(&s, p.present)
		sample.Rates[s.ID] = p.rates[s.ID] * min(1, p.machines[host].capacity/max(1, offered[host]))
		if health, there := sample.Health[host]; there {
			health.Turns += sample.Rates[s.ID]
			sample.Health[host] = health
		}
	}
	return sample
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
	for at := GlanceEvery; at <= duration; at += GlanceEvery {
		sample := p.sample()
		if change(at, p.balancer.Glance(p.table, sample.Health)); at%SampleEvery == 0 {
			change(at, p.balancer.Next(p.table, sample))
		}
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

// However the load is spread and whichever machines are slow, while that stays the same nothing flaps.
// A shard may go back once, if later moves have left its first replica room, but never during an overload.
func TestSteadyConditionsComeToRest(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		size := rapid.IntRange(3, 9).Draw(t, "nodes")
		p := hostingPlayer{table: found(t, nodes(size, 1), Charter{Shards: 4 * size}), machines: map[ident.Node]machine{}, rates: map[ident.Shard]float64{}}
		for _, n := range everyone(p.table) {
			m := healthy
			m.Waiting = rapid.SampledFrom([]float64{0.1, 0.1, 0.3, 2}).Draw(t, "waiting")
			m.capacity = rapid.SampledFrom([]float64{1e6, 3000, 1000}).Draw(t, "capacity")
			p.machines[n] = m
		}
		for _, s := range p.table.Shards {
			p.rates[s.ID] = rapid.SampledFrom([]float64{0, 30, 30, 100, 500, 5000}).Draw(t, "rate")
		}
		moves := make(map[ident.Shard]int)
		for range 6 * probation {
			sample := p.sample()
			overload := slices.ContainsFunc(everyone(p.table), func(n ident.Node) bool { return sample.Health[n].Overloaded })
			rows := p.balancer.Next(p.table, sample).Rows(p.table)
			for _, s := range rows.Shards {
				if moves[s.ID]++; moves[s.ID] > 2 || moves[s.ID] > 1 && overload {
					t.Fatalf("shard %d makes move %d, to %s, from %s", s.ID, moves[s.ID], letter(s.Preference()[0]), p.hosts())
				}
			}
			p.table = p.table.With(p.table.Version+1, rows)
		}
	})
}

func TestAHostOfHotShardsShedsOthers(t *testing.T) {
	const usual, hot = 30, 200 // turns a second
	p := hostingPlayer{table: found(t, nodes(30, 3), Charter{}), machines: map[ident.Node]machine{}, rates: map[ident.Shard]float64{}}
	for _, n := range everyone(p.table) {
		p.machines[n] = healthy
	}
	unlucky, heated := p.table.Shards[0].Replicas[0], 0
	for _, s := range p.table.Shards {
		if p.rates[s.ID] = usual; s.Replicas[0] == unlucky && heated < 3 {
			p.rates[s.ID] = hot
			heated++
		}
	}
	// It would have 3*200 + 5*30 turns a second, and the mean node has 273.
	p.run(t, 2*time.Minute)
	for n, health := range p.sample().Health {
		if health.Turns > 273*1.25 {
			t.Errorf("node %v hosts %v turns a second", n, health.Turns)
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

func TestANodeThatIsStillCatchingUpIsGivenNoMoreShards(t *testing.T) {
	const a, b, returned = 1, 2, 3
	table := found(t, nodes(3, 1), Charter{Shards: 6})
	survivor := Health{Waiting: 1.5, Running: 6, Turns: 3000}
	sample := Sample{Health: healths{a: survivor, b: survivor, returned: {Waiting: 0.3, Running: 2}}, Rates: map[ident.Shard]float64{}}
	for _, s := range table.Shards {
		sample.Rates[s.ID] = 1000
	}
	var balancer HostBalancer
	for range 2 * rateSamples {
		if changes := balancer.Next(table, sample); len(changes) > 0 {
			t.Fatal(changes)
		}
	}
}
