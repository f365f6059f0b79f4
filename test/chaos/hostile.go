package chaos

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/keelhaul/keelhaul/internal/disk"
	"github.com/keelhaul/keelhaul/test/checker"
	"github.com/keelhaul/keelhaul/test/cluster"
	"github.com/keelhaul/keelhaul/test/rogue"
)

// The pace of the hostile workload: a plot that moves megabytes comes about every 5 s.
const plotEvery, largeOneIn = 200 * time.Millisecond, 25

// parkAfter is the nodes' default.
const parkAfter = 15 * time.Second

// hostileScenarios need the testbed. They are dealt in among the others afterwards,
// so that a seed gives those the same order and the same choices on any program.
var hostileScenarios = []scenario{
	{"upgrade", false, upgrade},
}

func (sc scenario) hostile() bool {
	return slices.ContainsFunc(hostileScenarios, func(h scenario) bool { return h.name == sc.name })
}

// card is a scenario, and the random stream of the seed that it draws from.
type card struct {
	scenario
	stream uint64
}

// deal shuffles a deck. Without the testbed it leaves the hostile scenarios out.
func deal(seed uint64, deck []scenario, testbed bool) (hand []card) {
	const hostileStream = 1 << 20
	polite := slices.DeleteFunc(slices.Clone(deck), scenario.hostile)
	for i, draw := range rand.New(rand.NewPCG(seed, 0)).Perm(len(polite)) {
		hand = append(hand, card{polite[draw], uint64(i) + 1})
	}
	r := rand.New(rand.NewPCG(seed, hostileStream))
	for i, sc := range deck {
		if testbed && sc.hostile() {
			hand = slices.Insert(hand, r.IntN(len(hand)+1), card{sc, hostileStream + uint64(i) + 1})
		}
	}
	return hand
}

// upgrade moves the nodes to the testbed's second release one by one, with a fault
// after the first, while actors that it has migrated can still land on an old host.
func upgrade(s *stage) {
	for i, n := range slices.Concat(nodes{s.host()}, s.others(s.host())) {
		f := s.terminate(n)
		f.Kind, f.Upgrade = "upgrade", true
		n.Env = append(n.Env, rogue.UpgradedVar+"=1")
		f.end()
		s.recover()
		if i > 0 {
			continue
		}
		s.sleep(time.Second, 3*time.Second)
		if s.findJournal(); s.err == nil {
			[]func(*stage){killHost, crashLoop, pauseHost, stutter}[s.rand.IntN(4)](s)
			s.recover()
		}
	}
}

// logTail reads what each node has added to its log since the last time.
type logTail map[*cluster.Node]int64

func (t logTail) read(n *cluster.Node) (string, error) {
	file, err := os.Open(n.Log)
	if err != nil {
		return "", err
	}
	defer file.Close()
	text, err := io.ReadAll(io.NewSectionReader(file, t[n], 1<<62))
	whole := strings.LastIndexByte(string(text), '\n') + 1
	t[n] += int64(whole)
	return string(text[:whole]), err
}

// recordCondemnations notes each node whose log says that it has given up its disk.
func (t logTail) recordCondemnations(nodes nodes, recorder *checker.Recorder) (errs error) {
	for _, n := range nodes {
		text, err := t.read(n)
		errs = errors.Join(errs, err)
		for line := range strings.Lines(text) {
			if strings.Contains(line, disk.ErrCorrupt.Error()) || strings.Contains(line, disk.ErrStale.Error()) {
				recorder.Condemnation(checker.Condemnation{Node: n.Name, At: recorder.Now(), Why: fmt.Sprintf("%.500s", line)})
				break
			}
		}
	}
	return errs
}
