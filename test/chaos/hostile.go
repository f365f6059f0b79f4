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

	"github.com/keelhaul/keelhaul/internal/storage/disk"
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
	{"poison", false, poison},
	{"poison-and-kill", false, poisonAndKill},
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

// poison sends a message that ends its host's process, and plays the nodes' supervisor until it is contained.
func poison(s *stage) { s.supervise(nil) }

// poisonAndKill adds an ordinary SIGKILL, for which no message is to blame.
func poisonAndKill(s *stage) {
	s.supervise(time.After(time.Duration(s.rand.Int64N(int64(time.Second)))))
}

func (s *stage) supervise(kill <-chan time.Time) {
	last := logTail{}
	for _, n := range s.Nodes {
		_, err := last.read(n)
		s.try(err)
	}
	contained := make(chan error, 1)
	go func() { contained <- s.hostile.Poison(s.ctx, fmt.Sprint("fatal-", s.recorder.Now().Milliseconds())) }()

	down := map[*cluster.Node]*fault{}
	for contained != nil || kill != nil || len(down) > 0 {
		select {
		case err := <-contained:
			s.try(err)
			contained = nil
		case <-kill:
			if n := s.host(); down[n] == nil {
				down[n] = s.kill(n)
				down[n].Outage, down[n].Culprit = true, s.lastWords(last, n) // it may have been dying anyway
			}
			kill = nil
		case <-time.After(20 * time.Millisecond):
		}
		for _, n := range s.Nodes {
			switch f := down[n]; {
			case f == nil && !n.Running():
				down[n] = s.begin("death", n.Start, n)
				if down[n].Outage, down[n].Culprit = true, s.lastWords(last, n); down[n].Culprit == "" {
					s.try(fmt.Errorf("%s exited with %d, and no fatal message was the cause; see %s", n.Name, n.ExitCode(), n.Log))
				}
			case f != nil && s.recorder.Now() > f.Start+restartAfter:
				f.end()
				delete(down, n)
			}
		}
	}
}

// restartAfter is long enough for the next host to meet a fatal message before the last one is back.
const restartAfter = 700 * time.Millisecond

// lastWords returns the name of the fatal message that a dead node's log ends with, if any.
func (s *stage) lastWords(last logTail, n *cluster.Node) (culprit string) {
	text, err := last.read(n)
	s.try(err)
	for line := range strings.Lines(text + n.Unlogged()) {
		if name, ok := strings.CutPrefix(line, rogue.LastWords); ok {
			culprit = strings.TrimSpace(name)
		} else if culprit != "" && line == overflow+"\n" {
			n.ExpectCrash(overflow)
		}
	}
	return culprit
}

const overflow = "fatal error: stack overflow"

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
