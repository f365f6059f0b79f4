package chaos

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/keelhaul/keelhaul/internal/ops/chaos/cluster"
)

type scenario struct {
	name     string
	isolated bool // needs namespaces, and so root
	play     func(*stage)
}

var scenarios = []scenario{
	{"kill", false, killHost},
	{"restart", false, crashLoop},
	{"pause", false, pauseHost},
	{"stutter", false, stutter},
	{"terminate", false, rollingRestart},
	{"chase", false, chaseHost},
	{"kill-all", false, killAll},
	{"one-down", false, restartWithOneDown},
	{"pause-all", false, pauseAll},
	{"empty-disk", false, emptyDisk},
	{"old-disk", false, oldDisk},
	{"old-disk-cold", false, oldDiskAtColdStart},
	{"kill-all-empty", false, killAllAndEmptyOne},
	{"old-disk-alone", false, oldDiskBesideLaggard},
	{"amnesia", false, amnesia},
	{"vouch", false, vouch},
	{"corrupt-file", false, corruptFile},
	{"full-disk", true, fullDisk},
	{"cut", true, cut},
	{"cut-and-kill", true, cutAndKill},
	{"shatter", true, shatter},
	{"one-way-cut", true, oneWayCut},
	{"replica-cut", true, replicaCut},
	{"link-cut", true, linkCut},
	{"flapping", true, flapping},
	{"loss", true, loss},
	{"limp", true, limp},
}

// Scenarios returns the names that [Config.Only] takes.
func Scenarios() []string {
	var list []string
	for _, sc := range slices.Concat(scenarios, hostileScenarios) {
		list = append(list, sc.name)
	}
	return list
}

func selectScenarios(only []string) ([]scenario, error) {
	all := slices.Concat(scenarios, hostileScenarios)
	if len(only) == 0 {
		return all, nil
	}
	var deck []scenario
	for _, name := range only {
		i := slices.Index(Scenarios(), name)
		if i < 0 {
			return nil, fmt.Errorf("there is no scenario %q; there are %s", name, strings.Join(Scenarios(), ", "))
		}
		deck = append(deck, all[i])
	}
	return deck, nil
}

func killHost(s *stage) {
	f := s.kill(s.host())
	s.hold()
	f.end()
}

// crashLoop restarts the host at once, and again while it is still recovering.
func crashLoop(s *stage) {
	for range 2 + s.rand.IntN(3) {
		f := s.kill(s.host())
		f.Kind = "restart"
		f.end()
		s.sleep(0, time.Second)
	}
}

// pauseHost makes a stale host: it wakes up with requests in its sockets, still
// believing that the actors are its own.
func pauseHost(s *stage) {
	f := s.pause(s.host())
	s.hold()
	f.end()
}

// stutter pauses the replicas in turn for about as long as it takes to be
// suspected, so that actors move away and back again.
func stutter(s *stage) {
	for i := range 3 + s.rand.IntN(3) {
		f := s.pause(s.journal[i%2])
		s.sleep(200*time.Millisecond, 2*time.Second)
		f.end()
		s.sleep(0, 300*time.Millisecond)
	}
}

func rollingRestart(s *stage) {
	for _, n := range s.Nodes {
		s.terminate(n).end()
		s.recover()
	}
}

// chaseHost kills the host, and then strikes its successor as that takes over.
func chaseHost(s *stage) {
	first := s.kill(s.host())
	s.sleep(0, 500*time.Millisecond)
	strike := s.kill
	if s.coin() {
		strike = s.pause
	}
	second := strike(s.journal[1])
	if s.replicas < 5 {
		outage(first) // until it is back; it need not wait for the second
		s.sleep(0, 3*time.Second)
	} else {
		s.hold()
	}
	first.end()
	s.sleep(0, time.Second)
	second.end()
}

func killAll(s *stage) {
	f := s.kill(s.Nodes...)
	f.Kind, f.Outage = "kill-all", true
	s.sleep(0, 2*time.Second)
	f.end()
}

// restartWithOneDown takes a second node away in three ways. From a crash and a clean stop it must
// come back without the first. After a planned reboot it must wait for it, unless there are five replicas.
func restartWithOneDown(s *stage) {
	down := s.kill(s.host())
	for _, i := range s.rand.Perm(3) {
		s.sleep(0, 2*time.Second)
		switch n := s.journal[1+s.rand.IntN(2)]; i {
		case 0:
			s.kill(n).end()
		case 1:
			s.terminate(n).end()
		case 2:
			s.reboot(n).end()
			if s.rebootNeedsBothReplicas() {
				s.waitsFor(n, down)
				s.recover()
				down = s.kill(s.host())
			}
		}
		s.outlast()
	}
	down.end()
}

// rebootNeedsBothReplicas reports whether a replica that reboots has no majority without the one that is away.
func (s *stage) rebootNeedsBothReplicas() bool { return s.replicas < 5 }

// waitsFor checks that a node which has rebooted waits for one that is away, and says so. It then ends that absence.
func (s *stage) waitsFor(n *cluster.Node, away *fault) {
	wait := s.begin("no-witness", func() error { return nil }, n)
	outage(wait)
	s.sleep(4*time.Second, 5*time.Second)
	if why := s.whyWaiting(n); !strings.Contains(why, away.Nodes[0]) {
		s.try(fmt.Errorf("%s should be waiting for %s, and says %q", n.Name, away.Nodes[0], why))
	}
	away.end()
	wait.end()
}

// whyWaiting is what a rebooted node's /readyz says of its wait, if anything. On three nodes it must not be ready.
// On more it may be, for the shards that it has no part in.
func (s *stage) whyWaiting(n *cluster.Node) string {
	var ready struct {
		AwaitsVouch string `json:"awaits_vouch"`
	}
	if err := n.Get(s.ctx, "/readyz", &ready); err != nil {
		return err.Error()
	} else if len(s.Nodes) == 3 {
		return ""
	}
	return ready.AwaitsVouch
}

func pauseAll(s *stage) {
	f := s.pause(s.Nodes...)
	f.Kind, f.Outage = "pause-all", true
	s.sleep(500*time.Millisecond, 6*time.Second)
	f.end()
}

// emptyDisk sometimes kills the node again in the middle of its rebuilding.
func emptyDisk(s *stage) {
	s.emptyDisk(s.host()).end()
	if s.coin() {
		s.sleep(0, 2*time.Second)
		s.kill(s.host()).end()
	}
}

func oldDisk(s *stage) {
	s.copyDisk(s.host())
	s.oldDisk(s.host()).end()
}

// oldDiskAtColdStart leaves nobody who remembers the newer disk, except on disk.
func oldDiskAtColdStart(s *stage) {
	s.copyDisk(s.host())
	rest := s.kill(s.others(s.host())...)
	old := s.oldDisk(s.host())
	outage(rest, old)
	old.end()
	s.sleep(0, time.Second)
	rest.end()
}

func killAllAndEmptyOne(s *stage) {
	rest := s.kill(s.others(s.host())...)
	lost := s.emptyDisk(s.host())
	outage(rest, lost)
	lost.end()
	rest.end()
}

// oldDiskBesideLaggard offers an old copy what would clear a current disk. The copy is
// from a clean stop with one peer down, and the other peer, which lags, is all that it
// can reach. It comes back once beside its page, and once after a reboot.
func oldDiskBesideLaggard(s *stage) {
	forgetful, laggard, keeper := s.journal[0], s.journal[1], s.journal[2]
	for _, reboot := range []bool{false, true} {
		away := s.kill(keeper)
		planned := s.reboot(forgetful)
		s.try(forgetful.CopyDisk())
		planned.end()
		if s.rebootNeedsBothReplicas() {
			s.waitsFor(forgetful, away)
		} else {
			s.outlast()
			away.end()
		}
		s.recover()

		lag := s.kill(laggard)
		s.outlast()
		silence := s.kill(keeper)
		lost := s.oldDisk(forgetful)
		if reboot {
			s.try(forgetful.Reboot())
		}
		outage(silence, lost)
		lost.end()
		lag.end()
		s.sleep(3*time.Second, 5*time.Second)
		if len(s.Nodes) == 3 && forgetful.Get(s.ctx, "/readyz", nil) == nil {
			s.try(fmt.Errorf("%s trusted an old copy of its disk", forgetful.Name))
		}
		silence.end()
		s.recover()
	}
}

// amnesia sets the classic trap. One replica lags, so the other two hold the
// only copies of the latest turns. One of those two loses them and the other
// goes silent. If the forgetful one now votes for the laggard, they are lost.
func amnesia(s *stage) {
	forgetful, laggard, keeper := s.journal[0], s.journal[1], s.journal[2]
	forget := s.emptyDisk
	if s.coin() {
		s.copyDisk(forgetful)
		forget = s.oldDisk
	}
	// The laggard keeps running. After a restart it would not stand for election,
	// and the trap would not be armed.
	holdBack := s.pause
	if s.isolated {
		holdBack = s.isolate
	}
	lag := holdBack(laggard)
	s.outlast()
	time.Sleep(2 * time.Second) // past what can wait for it in its sockets
	silence := s.pause(keeper)
	lost := forget(forgetful)
	outage(silence, lost)
	lost.end()
	lag.end()
	s.sleep(3*time.Second, 5*time.Second)
	silence.end()
}

// vouch loses a disk while another node's machine reboots. With three replicas that one has
// then lost its page and a witness for good: it cannot know that its own disk is
// current, so it must wait until an operator says so. With five, it needs nobody.
func vouch(s *stage) {
	down := s.kill(s.journal[1])
	s.try(s.journal[1].Reboot())
	s.outlast()
	lost := s.emptyDisk(s.host())
	outage(lost)
	lost.end()
	down.end()
	if s.replicas >= 5 {
		return
	}
	wait := s.begin("no-witness", func() error { return s.journal[1].Post(s.ctx, "/v1/cluster/vouch", struct{}{}, nil) }, s.journal[1])
	wait.Outage, wait.Detail = true, "until an operator vouches for its disk"
	s.sleep(3*time.Second, 5*time.Second)
	if s.whyWaiting(s.journal[1]) == "" {
		s.try(fmt.Errorf("%s trusted its disk on the word of one peer", s.journal[1].Name))
	}
	wait.end()
}

// corruptFile gives the node a while to serve from a damaged file. It may never
// read those bytes, so the disk is then replaced: otherwise a later scenario
// could take a second replica's disk while this one's is still bad.
func corruptFile(s *stage) {
	var where string
	f := s.loseDisk("corrupt-file", s.host(), func() (err error) {
		where, err = s.host().CorruptFile(s.rand)
		return err
	})
	f.Detail = where
	f.end()
	s.sleep(2*time.Second, 4*time.Second)
	s.emptyDisk(s.host()).end()
}

// fullDisk uses up the space that the node had reserved with large messages,
// until it takes itself out. A restart must not help while the disk is still full.
func fullDisk(s *stage) {
	n := s.Nodes[0]
	s.try(n.FillDisk())
	f := s.begin("full-disk", n.Start, n)
	s.sendBallast(n)
	if n.Running() {
		s.try(fmt.Errorf("%s is still running on a full disk", n.Name))
	}
	s.try(n.Start())
	s.outlast()
	n.Kill()
	s.try(n.FreeDisk())
	f.end()
}

// cut puts the host in a minority, alone or in the largest that there can be.
func cut(s *stage) {
	size := 1
	if s.coin() {
		size = min((len(s.Nodes)-1)/2, len(s.journal))
	}
	f := s.isolate(s.journal[:size]...)
	s.outlastLease(f)
	f.end()
}

// cutAndKill restarts the host on the far side of a cut.
func cutAndKill(s *stage) {
	f := s.isolate(s.host())
	s.sleep(0, 2*time.Second)
	s.kill(s.host()).end()
	s.hold()
	f.end()
}

// shatter leaves every node alone, so that there is no majority anywhere.
func shatter(s *stage) {
	s.try(s.CutOneWay(s.Nodes, s.Nodes))
	f := s.begin("shatter", s.Heal, s.Nodes...)
	f.Minority, f.Outage = f.Nodes, true
	s.outlastLease(f)
	f.end()
}

// oneWayCut makes the host deaf or mute.
func oneWayCut(s *stage) {
	from, to, detail := nodes{s.host()}, s.others(s.host()), "it hears but is not heard"
	if s.coin() {
		from, to, detail = to, from, "it is heard but does not hear"
	}
	s.try(s.CutOneWay(from, to))
	f := s.begin("one-way-cut", s.Heal, s.host())
	f.Minority, f.Detail = f.Nodes, detail
	s.outlastLease(f)
	f.end()
}

// replicaCut parts the host from its replicas only. If there are other nodes,
// gossip still sees it through them, and it must give the shard up by itself.
func replicaCut(s *stage) {
	s.try(s.Cut(s.journal[:1], s.journal[1:]))
	f := s.begin("replica-cut", s.Heal, s.host())
	f.Detail = "from " + strings.Join(names(s.journal[1:]), ", ")
	s.outlast()
	s.hold()
	f.end()
}

// linkCut parts two nodes that can each still reach all the others.
func linkCut(s *stage) {
	s.try(s.Cut(s.journal[:1], s.journal[1:2]))
	f := s.begin("link-cut", s.Heal, s.journal[:2]...)
	s.hold()
	f.end()
}

func flapping(s *stage) {
	for range 3 + s.rand.IntN(4) {
		f := s.isolate(s.host())
		f.Kind = "flap"
		s.sleep(100*time.Millisecond, 2*time.Second)
		f.end()
		s.sleep(50*time.Millisecond, time.Second)
	}
}

// loss sometimes restarts the host while its links are lossy.
func loss(s *stage) {
	f := s.lose(s.host(), 5+s.rand.IntN(36))
	s.sleep(time.Second, 3*time.Second)
	if s.coin() {
		s.kill(s.host()).end()
	}
	s.hold()
	f.end()
}

// limp leaves the host too lossy to be of much use and too lively to be declared
// dead, for longer than its actors may wait.
func limp(s *stage) {
	f := s.lose(s.host(), 20+s.rand.IntN(31))
	time.Sleep(overdue)
	f.end()
}
