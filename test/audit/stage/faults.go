package stage

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/keelhaul/keelhaul/test/audit/record"
)

// long is how many seconds most faults last: enough that the heal cannot hide a missed 15 s.
const long = 17

// fault is one that is being played.
type fault struct {
	*stage
	record.Fault
	victim *node   // hosts a busy actor
	group  []*node // the victim, and the nodes that may be lost with it
}

func (s *stage) newFault(name string, victim *node) *fault {
	group := slices.DeleteFunc(s.others(), func(n *node) bool { return n.domain != victim.domain })
	return &fault{s, record.Fault{Name: name, Began: record.Now()}, victim, group}
}

// deck has the faults by name. Each leaves the cluster free to become whole.
var deck = map[string]func(*fault){
	"kill":              func(f *fault) { f.stopFor(long, (*node).kill, f.group...) },
	"kill-all":          func(f *fault) { f.blocking().stopFor(2, (*node).kill, f.nodes()...) },
	"kill-two":          (*fault).killTwo,
	"kill-then-restart": func(f *fault) { f.killThenRestart((*node).kill) },
	"kill-then-term":    func(f *fault) { f.killThenRestart((*node).terminate) },
	"kill-then-reboot":  func(f *fault) { f.killThenReboot() },
	"restart":           (*fault).crashLoop,
	"stay-away":         (*fault).stayAway,
	"term":              func(f *fault) { f.stopFor(1, (*node).terminate, f.victim) },
	"term-all":          func(f *fault) { f.blocking().stopFor(0.5, (*node).terminate, f.nodes()...) },
	"stop3":             func(f *fault) { f.pauseFor(3, f.victim) },
	"stop20":            func(f *fault) { f.pauseFor(20, f.group...) },
	"stop-all":          func(f *fault) { f.blocking().pauseFor(4, f.nodes()...) },

	"cut":          func(f *fault) { split(f.group, f.others(f.group...)); f.healAfter(long, f.group) },
	"deaf":         func(f *fault) { deafen(f.group, f.others(f.group...)); f.healAfter(long, f.group) },
	"mute":         func(f *fault) { deafen(f.others(f.group...), f.group); f.healAfter(long, f.group) },
	"link":         func(f *fault) { split([]*node{f.victim}, f.others(f.victim)[:1]); f.healAfter(long, nil) },
	"link-one-way": func(f *fault) { deafen([]*node{f.victim}, f.others(f.victim)[:1]); f.healAfter(long, nil) },
	"cut-large":    (*fault).cutLarge,
	"halve":        (*fault).halve,
	"shatter":      (*fault).shatter,
	"loss":         (*fault).loss,
	"lag":          (*fault).lag,
	"storm":        (*fault).storm,

	"empty":            (*fault).emptyDisk,
	"empty-each":       (*fault).emptyEach,
	"kill-all-empty":   func(f *fault) { f.killAllAndEmpty(false) },
	"reboot-all-empty": func(f *fault) { f.killAllAndEmpty(true) },
	"old":              func(f *fault) { f.oldDisk(f.victim) },
	"old-cold":         func(f *fault) { f.oldDisk(f.nodes()...) },
	"trap-empty":       func(f *fault) { f.trap((*node).wipe) },
	"trap-old":         func(f *fault) { f.trap((*node).bringBackCopy) },
	"trap-old-reboot":  func(f *fault) { f.trap(func(n *node) { n.bringBackCopy(); n.reboot() }) },
	"corrupt":          (*fault).corruptDisk,
	"full":             (*fault).fullDisk,
}

// deal plays faults in the seed's order, each once the cluster is whole again.
func (s *stage) deal(faults ...string) {
	random, began := rand.New(rand.NewPCG(s.Seed, 1)), record.Now()
	faults = slices.Clone(faults)
	random.Shuffle(len(faults), func(i, j int) { faults[i], faults[j] = faults[j], faults[i] })
	for _, name := range faults {
		s.expect("complete", "there is time left for "+name, true, record.Now()-began < 250*record.Second)
		deck[name](s.newFault(name, s.hostOf(shipments[random.IntN(8)])))
		s.awaitWhole(name)
		sleep(cmp.Or(s.plan.rest, 1.5))
	}
}

func (s *stage) hostOf(actor string) *node { return s.named(s.placeOf(actor).Host) }

func (s *stage) restart(nodes ...*node) {
	each(nodes, func(n *node) {
		n.start()
		s.pounce(n, 20)
	})
}

// killDuring does some work, and kills a node for two seconds soon after it has begun.
func (s *stage) killDuring(victim *node, after float64, work func()) {
	var working sync.WaitGroup
	working.Go(work)
	sleep(after)
	s.newFault("bounce", victim).stopFor(2, (*node).kill, victim)
	working.Wait()
}

// replace restarts a node as docs/upgrading.md says to.
func (s *stage) replace(n *node) {
	deck["term"](s.newFault("term", n))
	s.awaitCheck(n)
}

func (s *stage) awaitCheck(n *node) {
	start := record.Now()
	for s.keelhaul(context.Background(), n, "status", "--check").exit != 0 && record.Now()-start < 45*record.Second {
		sleep(0.1)
	}
	s.record.Add(record.Event{Kind: record.Whole, Start: start, Message: "status --check"})
	n.shunned.Store(false)
}

func (f *fault) blocking() *fault {
	f.Blocks = true
	return f
}

// strand lets those shipments wait that have most of their replicas among some nodes. The rest must resume.
func (f *fault) strand(lost []*node, actors []string) {
	f.Stranded = []string{}
	for _, actor := range actors {
		replicas := f.placeOf(actor).Replicas
		left := slices.DeleteFunc(slices.Clone(replicas), func(name string) bool { return slices.Contains(names(lost), name) })
		if 2*len(left) <= len(replicas) {
			f.Stranded = append(f.Stranded, actor)
		}
	}
}

// during records that the fault is in force while some work is done.
func (f *fault) during(down, cut []*node, work func()) {
	start, fault := record.Now(), f.Fault
	fault.Down, fault.Cut = names(down), names(cut)
	each(slices.Concat(down, cut), func(n *node) { n.shunned.Store(true) })
	work()
	f.record.Add(record.Event{Kind: record.Outage, Start: start, Fault: &fault})
}

func (f *fault) hold(seconds float64, down, cut []*node) {
	f.during(down, cut, func() { sleep(seconds) })
}

func (f *fault) stopFor(seconds float64, stop func(*node), nodes ...*node) {
	each(nodes, stop)
	f.hold(seconds, nodes, nil)
	f.restart(nodes...)
}

func (f *fault) pauseFor(seconds float64, nodes ...*node) {
	each(nodes, (*node).pause)
	f.hold(seconds, nodes, nil)
	each(nodes, func(n *node) { f.pounce(n, 6) })
	sleep(0.1)
	each(nodes, (*node).wake)
}

func (f *fault) healAfter(seconds float64, minority []*node) {
	f.hold(seconds, nil, minority)
	each(f.nodes(), (*node).heal)
}

func (f *fault) crashLoop() {
	for range 3 {
		f.stopFor(0, (*node).kill, f.victim)
		sleep(rand.Float64())
	}
}

// killTwo may strand some shards of three replicas, and none of five.
func (f *fault) killTwo() {
	two := []*node{f.victim, f.others(f.victim)[0]}
	f.strand(two, shipments)
	f.Blocks = f.plan.replicas < 5
	f.stopFor(long, (*node).kill, two...)
}

// killThenRestart restarts a node while another is down. The actors must resume without the first.
func (f *fault) killThenRestart(stop func(*node)) {
	f.victim.kill()
	f.victim.shunned.Store(true)
	sleep(2)
	second := f.others(f.victim)[0]
	stop(second)
	f.restart(second)
	f.hold(long, []*node{f.victim}, nil)
	f.restart(f.victim)
}

// killThenReboot reboots a machine while another node is down. It must wait for that one, and no longer.
func (f *fault) killThenReboot() {
	f.victim.kill()
	f.victim.shunned.Store(true)
	sleep(2)
	second := f.others(f.victim)[0]
	second.terminate()
	second.reboot()
	f.restart(second)
	f.blocking().during([]*node{f.victim}, nil, func() {
		sleep(long)
		e := f.status(second)
		f.expect("disks", second.name+" trusts its disk on one witness", false, e.OK())
	})
	f.restart(f.victim)
}

// cutLarge cuts off the largest minority. Some shards have their majority in it, and must wait.
func (f *fault) cutLarge() {
	minority := append(f.others(f.victim)[:(len(f.nodes())-1)/2-1], f.victim)
	f.strand(minority, shipments)
	split(minority, f.others(minority...))
	f.blocking().healAfter(long, minority)
}

// halve splits an even cluster so that neither side is a majority.
func (f *fault) halve() {
	half := f.nodes()[:len(f.nodes())/2]
	split(half, f.others(half...))
	f.blocking().healAfter(10, f.nodes())
}

func (f *fault) shatter() {
	each(f.nodes(), func(n *node) { deafen([]*node{n}, f.others(n)) })
	f.blocking().healAfter(8, f.nodes())
}

// storm has every node fail in its own way and time, with no promise of progress until it ends.
func (f *fault) storm() {
	each(f.nodes(), func(n *node) {
		for record.Now()-f.Began < 14*record.Second {
			switch sleep(4 * rand.Float64()); rand.N(4) {
			case 0:
				n.kill()
				sleep(rand.Float64())
				f.restart(n)
			case 1:
				pause := &record.Fault{Name: f.Name, Began: record.Now(), Down: []string{n.name}}
				n.pause()
				sleep(3 * rand.Float64())
				f.pounce(n, 3)
				sleep(0.06)
				n.wake()
				f.record.Add(record.Event{Kind: record.Outage, Start: pause.Began, Fault: pause})
			default:
				deafen([]*node{n}, []*node{pick(f.others(n)), pick(f.others(n))})
				sleep(3 * rand.Float64())
				n.heal()
			}
		}
	})
	f.blocking().hold(0, nil, nil)
}
