package admission

import (
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/env"
)

// inDebt runs a story in virtual time, with a queue that compaction holds to a few thousand tasks a second.
func inDebt(t *testing.T, memory *Budget, story func(*testing.T, *Queue, *atomic.Int64)) {
	synctest.Test(t, func(t *testing.T) {
		debt := new(atomic.Int64)
		debt.Store(100)
		q := NewQueue(Config{Env: env.Env{Metrics: prometheus.NewRegistry()}, Memory: memory, Debt: func() int { return int(debt.Load()) }})
		defer q.Close()
		synctest.Wait()
		q.scheduler.cores = 1
		story(t, q, debt)
	})
}

// outcomes counts how tasks ended.
type outcomes struct {
	mu    sync.Mutex
	count map[*api.Error]int
}

func (o *outcomes) submit(q *Queue, token string, n, bytes int) {
	for range n {
		q.Submit(&Task{Flow: Flow{Caller: api.Caller{Token: token}}, Cost: 1, Bytes: bytes, Start: func(_ time.Duration, refusal *api.Error) {
			o.mu.Lock()
			defer o.mu.Unlock()
			o.count[refusal]++
		}})
	}
	synctest.Wait()
}

func TestAFloodIsRefusedInTimeReportedAndForgotten(t *testing.T) {
	memory := NewBudget(1 << 30)
	inDebt(t, memory, func(t *testing.T, q *Queue, _ *atomic.Int64) {
		o := &outcomes{count: map[*api.Error]int{}}
		o.submit(q, "flood", 10_000, 100)
		time.Sleep(MaxWait / 2)
		if waited, refusal := q.Wait(t.Context(), Task{Flow: Flow{Caller: api.Caller{Token: "light"}}, Cost: 1}); refusal != nil || waited > 2*debtPause {
			t.Errorf("a light caller waited %v, and got %v", waited, refusal)
		}
		if report := q.Overload(); report == nil || fmt.Sprint(report.ShortOf, report.Tokens) != "[compaction] [flood]" || report.Requests < 9000 {
			t.Errorf("the report is %+v", report)
		}
		time.Sleep(MaxWait/2 + 2*debtPause)
		synctest.Wait()
		if o.count[nil]+o.count[ErrProcessors] != 10_000 || o.count[nil] < 600 || o.count[nil] > 800 || memory.Used() != 0 {
			t.Errorf("%d started, %d were refused, and %d bytes are held", o.count[nil], o.count[ErrProcessors], memory.Used())
		}
		if time.Sleep(overloadLasts); q.Overload() != nil {
			t.Errorf("afterwards the report is %+v", q.Overload())
		}
	})
}

// Senders would otherwise narrow their windows without end, at a node that pauses again and again.
func TestSendersHearOfAPauseOnlyIfTheQueueStands(t *testing.T) {
	const pause = 200 * time.Millisecond
	for name, c := range map[string]struct {
		standing, want time.Duration
	}{
		"it was empty before": {0, longRound + roundTarget},
		"it has stood":        {300 * time.Millisecond, pause + roundTarget},
	} {
		synctest.Test(t, func(t *testing.T) {
			q := &Queue{scheduler: newScheduler(1), debt: func() int { return 0 }}
			q.metrics = newMetrics(prometheus.NewRegistry(), q)
			var told time.Duration
			submit := func() {
				q.add(&Task{Cost: maxQuantumPerCore, Start: func(waited time.Duration, _ *api.Error) { told = waited }})
			}
			endRound := func(took time.Duration) {
				time.Sleep(took)
				q.release(round{now: time.Now(), busy: took, elapsed: took})
			}
			submit()
			for range c.standing / roundTarget {
				submit()
				endRound(roundTarget)
			}
			submit()
			endRound(pause)
			endRound(roundTarget)
			if told != c.want {
				t.Errorf("%s: the last task is told of %v, want %v", name, told, c.want)
			}
		})
	}
}

func TestOnlyAShortageOfItsOwnStrainsANode(t *testing.T) {
	inDebt(t, nil, func(t *testing.T, q *Queue, _ *atomic.Int64) {
		q.Refused(ErrDisks)
		if q.Overload() == nil || q.Strained() {
			t.Errorf("with slow commits the report is %+v, and strained is %v", q.Overload(), q.Strained())
		}
		q.Refused(ErrMemory)
		if !q.Strained() {
			t.Error("a want of memory is no strain")
		}
	})
}

func TestARequestWithNoTimeLeftIsNoSignOfOverload(t *testing.T) {
	inDebt(t, nil, func(t *testing.T, q *Queue, _ *atomic.Int64) {
		hasty := func() *api.Error {
			_, refusal := q.Wait(t.Context(), Task{Cost: smallCost + 1, Deadline: time.Now()})
			synctest.Wait()
			return refusal
		}
		o := &outcomes{count: map[*api.Error]int{}}
		o.submit(q, "burst", 4*minQuantum+20, 0)
		if refusal := hasty(); refusal != ErrExpired {
			t.Errorf("behind a short burst it got %v", refusal)
		}
		if time.Sleep(longWait); q.Overload() != nil {
			t.Errorf("the report is %+v", q.Overload())
		}
		o.submit(q, "flood", 10_000, 0)
		if time.Sleep(2 * longWait); hasty() != ErrProcessors {
			t.Error("in a flood it was not told to back off")
		}
	})
}

func TestOneFlowCannotFillTheQueuesMemory(t *testing.T) {
	inDebt(t, NewBudget(1<<20), func(t *testing.T, q *Queue, _ *atomic.Int64) {
		o := &outcomes{count: map[*api.Error]int{}}
		o.submit(q, "flood", 10_000, 1<<10)
		refused := o.count[ErrMemory]
		if o.submit(q, "modest", 100, 1<<10); refused < 9000 || o.count[ErrMemory] != refused {
			t.Errorf("%d of the flood were refused, and %d of the others", refused, o.count[ErrMemory]-refused)
		}
	})
}

func TestClosingEndsEveryTask(t *testing.T) {
	inDebt(t, nil, func(t *testing.T, q *Queue, _ *atomic.Int64) {
		o := &outcomes{count: map[*api.Error]int{}}
		o.submit(q, "flood", 1000, 0)
		q.Close()
		q.Yield()
		if o.submit(q, "late", 1, 0); o.count[nil]+o.count[ErrStopping] != 1001 {
			t.Error(o.count)
		}
	})
}

// This uses the real network poller.
func TestEveryTaskStartsOnceAndInOrder(t *testing.T) {
	q := NewQueue(Config{Env: env.System(slog.Default())})
	defer q.Close()
	var all sync.WaitGroup
	for flow := range 8 {
		all.Go(func() {
			var next atomic.Int64
			for i := range int64(5000) {
				all.Add(1)
				q.Submit(&Task{Flow: Flow{Class: Promised, Caller: api.Caller{Token: fmt.Sprint(flow)}}, Cost: 1, Start: func(_ time.Duration, refusal *api.Error) {
					defer all.Done()
					if next.Add(1) != i+1 || refusal != nil {
						t.Errorf("task %d of flow %d is out of order, or got %v", i, flow, refusal)
					}
				}})
			}
			q.Yield()
		})
	}
	all.Wait()
}

func TestLargeWorkWaitsForItsOwnCostAndNobodyElseDoes(t *testing.T) {
	inDebt(t, nil, func(t *testing.T, q *Queue, _ *atomic.Int64) {
		began, paid := time.Now(), make(chan struct{})
		go func() {
			defer close(paid)
			q.Charge(q.Pay(t.Context(), Client, 2*minDebtRate))
		}()
		for range 100 {
			time.Sleep(10 * time.Millisecond)
			light := Task{Flow: Flow{Caller: api.Caller{Token: "light"}}, Cost: smallCost + 1}
			if waited, refusal := q.Wait(t.Context(), light); refusal != nil || waited > 20*time.Millisecond {
				t.Errorf("a light caller waited %v, and got %v", waited, refusal)
				break
			}
		}
		if <-paid; time.Since(began) < 2*time.Second {
			t.Errorf("two seconds' work was let out in %v", time.Since(began))
		}
	})
}
