package stage

import (
	"crypto/rand"
	"fmt"
	random "math/rand/v2"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/test/audit/record"
)

// The plans in this file reach the shortcuts that a node takes only for a large state, for an
// actor with many ids, or on a slow machine. None may show in an answer.

// deltas changes large states a little at a time, while replicas miss the changes, are rebuilt
// and take over. A replica that had applied one wrongly would show it once it is the host.
func deltas(s *stage) {
	edited := numbered("crate/d", 18)
	s.found()
	s.track(edited...)
	s.startShipments()
	for i, crate := range edited {
		cargo := noise()[:[]int{4 << 10, 12 << 10, 64 << 10}[i%3]] // the first size is where deltas begin
		next := func() message {
			cargo = edit(cargo)
			body := packing(cargo, len(cargo))
			if chance(10) {
				body["rant"] = 1 // so that the turn is refused, and the next change is to an older state
			}
			return s.compose(crate, "pack", body)
		}
		// The slower crates are read from a new host before it has written them.
		s.loop(1, []float64{0.3, 2, 8}[i/3%3], func() {
			if chance(50) {
				s.insist(next(), s.anyNode)
			} else { // changes on top of ones that are not yet saved
				s.batch(s.anyNode(), []message{next(), next(), next()}, 1000)
			}
		})
	}
	s.spray(0.03, func() { s.read(s.anyNode(), pick(edited), 1500) })
	sleep(2)
	s.deal("kill", "stop3", "term", "restart", "kill-all", "empty-each", "old", "cut", "term-all", "storm")
	s.finish()
}

// edit replaces a few short stretches of a cargo with others, which may be longer, shorter or empty.
func edit(cargo []byte) []byte {
	for range 1 + random.N(3) {
		cut := random.N(40)
		last := len(cargo) - cut
		at := pick([]int{0, last, random.N(last + 1)})
		fresh := make([]byte, pick([]int{cut, random.N(40)}))
		rand.Read(fresh)
		cargo = slices.Concat(cargo[:at], fresh, cargo[at+cut:])
	}
	return cargo
}

// manyIDs gives one actor tens of thousands of ids in no order, and another as many that count
// up. Each batch also repeats old ones, of any age, which a new host knows only from its store.
func manyIDs(s *stage) {
	s.found()
	s.startShipments()
	for actor, newID := range map[string]func() string{
		shipments[0]: rand.Text,
		shipments[1]: func() string { return fmt.Sprintf("%012d", s.serials.Add(1)) },
	} {
		var past []message
		s.loop(1, 0.2, func() {
			var batch []message
			for range 80 {
				m := message{actor: actor, id: newID(), name: "carrier_event", body: `{"code":"x"}`}
				if chance(30) { // whose id is kept for life, and so apart from the others
					m.name, m.body = "payment", `{"cents":1}`
				}
				past = append(past, m)
				batch = append(batch, m, pick(past))
			}
			s.batch(s.goodNode(), batch, 2000)
		})
	}
	sleep(20)
	s.deal("kill", "stop3", "term", "restart", "kill-all", "empty", "old", "cut", "storm")
	s.finish()
}

// slowHost starves a node until it sheds hosting, and then fails the nodes that stand in for it.
func slowHost(s *stage) {
	s.found()
	s.startEveryone()
	slow := s.hostOf(shipments[0])
	relieve := slow.starve()
	s.await("placement", "a slow node sheds hosting", 60*time.Second, func() bool {
		view := s.status(s.others(slow)[0]).View
		return view != nil && slices.ContainsFunc(view.Nodes, func(m record.Member) bool { return m.Name == slow.name && m.Shed > 0 })
	})
	sleep(5)
	for i, name := range []string{"kill", "cut"} {
		deck[name](s.newFault(name, s.others(slow)[i]))
		s.awaitWhole(name)
	}
	relieve()
	s.deal("kill-all", "term", "stop3")
	s.finish()
}

// starve confines a node's present process to one processor, beside two busy loops.
func (n *node) starve() (relieve func()) {
	status, err := os.ReadFile("/proc/self/status")
	must(err)
	allowed := regexp.MustCompile(`Cpus_allowed_list:\s*((\d+)\S*)`).FindStringSubmatch(string(status))
	all, first := allowed[1], allowed[2]
	confine := func(processors string) { shell("taskset -a -p -c %s %d", processors, n.pid.Load()) }
	confine(first)
	var loops []*exec.Cmd
	for range 2 {
		loop := exec.Command("taskset", "-c", first, "sh", "-c", "while :; do :; done")
		must(loop.Start())
		loops = append(loops, loop)
	}
	return func() {
		for _, loop := range loops {
			loop.Process.Kill()
			loop.Wait()
		}
		confine(all)
	}
}
