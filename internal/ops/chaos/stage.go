package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/ops/chaos/checker"
	"github.com/keelhaul/keelhaul/internal/ops/chaos/cluster"
	"github.com/keelhaul/keelhaul/internal/ops/chaos/hostile"
	"github.com/keelhaul/keelhaul/internal/ops/chaos/workload"
)

const (
	// overdue is past the time in which actors must resume. A fault that is held
	// this long and still blocks them is a violation, with no heal to hide behind.
	overdue = checker.ResumeWithin + 5*time.Second
	// wholeWithin is when the run gives up on a cluster that does not recover.
	wholeWithin = time.Minute
)

// stage is what one scenario plays on. A step that fails is noted and the
// scenario goes on to undo its faults, so scenarios read without error handling.
type stage struct {
	*cluster.Cluster
	ctx      context.Context
	load     *workload.Workload
	hostile  *hostile.Load // nil without the testbed
	logs     logTail
	recorder *checker.Recorder
	rand     *rand.Rand
	replicas int
	isolated bool

	// journal is the replicas of one busy actor's journal, its host first.
	journal []*cluster.Node
	faults  []*fault
	err     error
}

// fault is a fault in force, until end is called.
type fault struct {
	checker.Fault
	stage *stage
	undo  func() error
}

func (s *stage) play(sc scenario) error {
	s.sleep(300*time.Millisecond, time.Second)
	if s.findJournal(); s.err != nil {
		return s.err
	}
	sc.play(s)
	s.recover()
	for _, f := range s.faults {
		s.recorder.Fault(f.Fault)
	}
	return s.err
}

func (s *stage) try(err error) { s.err = errors.Join(s.err, err) }

func (s *stage) findJournal() {
	ctx, cancel := context.WithTimeout(s.ctx, wholeWithin)
	defer cancel()
	p, err := s.Placement(ctx, s.load.Hot(s.rand))
	s.try(err)
	s.journal = []*cluster.Node{s.Node(p.Host)}
	for _, name := range p.Replicas {
		if name != p.Host {
			s.journal = append(s.journal, s.Node(name))
		}
	}
	if err == nil && (len(s.journal) < 3 || slices.Contains(s.journal, nil)) {
		s.try(fmt.Errorf("a whole cluster gave the placement %+v", p))
	}
}

// host is the usual victim, since its failure is the one that is felt.
func (s *stage) host() *cluster.Node { return s.journal[0] }

// others returns the nodes that are not among these.
func (s *stage) others(these ...*cluster.Node) []*cluster.Node {
	return slices.DeleteFunc(slices.Clone(s.Nodes), func(n *cluster.Node) bool { return slices.Contains(these, n) })
}

// begin notes a fault that has just been injected.
func (s *stage) begin(kind string, undo func() error, nodes ...*cluster.Node) *fault {
	f := &fault{checker.Fault{Kind: kind, Nodes: names(nodes), Start: s.recorder.Now()}, s, undo}
	s.faults = append(s.faults, f)
	return f
}

func (f *fault) end() {
	f.End = f.stage.recorder.Now()
	f.stage.try(f.undo())
}

// outage declares that, during the faults, some actors cannot work.
func outage(faults ...*fault) {
	for _, f := range faults {
		f.Outage = true
	}
}

// recover waits until the cluster is whole and the load has caught up, so that
// the next fault cannot serve as the excuse for this one's delays.
func (s *stage) recover() {
	ctx, cancel := context.WithTimeout(s.ctx, wholeWithin)
	defer cancel()
	if err := s.AwaitWhole(ctx); err != nil {
		s.try(fmt.Errorf("the cluster was not whole %v after the heal: %w", wholeWithin, err))
	}
	s.try(s.logs.recordCondemnations(s.Nodes, s.recorder))
	for _, f := range s.faults {
		if f.Whole == 0 {
			f.Whole = s.recorder.Now()
		}
	}
	s.awaitProgress(s.recorder.Now())
}

// awaitProgress waits until every job begun by that time is done, or is overdue.
func (s *stage) awaitProgress(by time.Duration) {
	for s.load.Oldest() < by && s.recorder.Now() < by+overdue {
		time.Sleep(20 * time.Millisecond)
	}
}

// hold keeps the faults in force for a drawn time: so briefly that the cluster
// is caught in the middle of reacting, until the actors have resumed, or so long
// that a timer or a charge that is stuck would show.
func (s *stage) hold() {
	switch draw := s.rand.IntN(20); {
	case draw < 7:
		s.sleep(0, 2*time.Second)
	case draw < 19:
		s.outlast()
	default:
		time.Sleep(overdue)
	}
}

// outlast keeps the faults in force until the actors have resumed in spite of them.
func (s *stage) outlast() {
	s.awaitProgress(s.recorder.Now() + 500*time.Millisecond)
	s.sleep(0, 500*time.Millisecond)
}

// outlastLease keeps a cut in force until its minority must have stopped, and a while longer.
func (s *stage) outlastLease(f *fault) {
	if !f.Outage {
		s.outlast()
	}
	time.Sleep(f.Start + checker.StopWithin + 1500*time.Millisecond - s.recorder.Now())
}

func (s *stage) sleep(least, most time.Duration) {
	time.Sleep(least + time.Duration(s.rand.Int64N(int64(most-least))))
}

func (s *stage) coin() bool { return s.rand.IntN(2) == 0 }

func names(nodes []*cluster.Node) []string {
	list := make([]string, len(nodes))
	for i, n := range nodes {
		list[i] = n.Name
	}
	return list
}
