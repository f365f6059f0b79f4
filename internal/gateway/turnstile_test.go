package gateway

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func arrival(timeout time.Duration) *exchange {
	return &exchange{timing: newTiming(time.Now(), timeout)}
}

// Virtual time passes only when no goroutine can run, so a node is never busy here.
func TestTurnstileDelaysNobodyWhileAProcessorIsIdle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turnstile, start := newTurnstile(nil), time.Now()
		var requests sync.WaitGroup
		for i := range 2000 {
			requests.Go(func() {
				if err := turnstile.enter(arrival(time.Second), i%100*1000); err != nil || time.Since(start) > 0 {
					t.Errorf("request %d got %v after %v", i, err, time.Since(start))
				}
			})
		}
		requests.Wait()
	})
}

func TestTurnstileTurnsAwayWhatItsRoundsDoNotReach(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turnstile := &turnstile{perRound: 10}
		turnstile.turning.Store(true) // the test makes the rounds

		var requests sync.WaitGroup
		start := time.Now()
		for i, r := range []struct {
			work    int
			timeout time.Duration
			admit   bool
			after   time.Duration
		}{
			{15, 5 * time.Second, true, 10 * time.Millisecond},
			{1, 8 * time.Millisecond, false, 3 * time.Millisecond}, // half of its time for work
			{12, 5 * time.Second, true, 30 * time.Millisecond},     // on what was saved for the smallest
			{20, 5 * time.Second, false, 5 * smallWait},
			{500, 3 * time.Second, false, 1750 * time.Millisecond}, // its time for work, less ampleTime
		} {
			requests.Go(func() {
				err := turnstile.enter(arrival(r.timeout), (r.work-1)*bytesPerWork)
				if (err == nil) != r.admit || time.Since(start) != r.after {
					t.Errorf("request %d got %v after %v", i, err, time.Since(start))
				}
			})
			synctest.Wait()
		}
		for range 3 {
			time.Sleep(10 * time.Millisecond)
			turnstile.round()
		}
		requests.Wait()
		if !turnstile.queue.empty() {
			t.Error("a request that was turned away is still in the queue")
		}
	})
}

// These are the figures in docs/nodes.md.
func TestTurnstileKeepsNobodyWaitingLongerThanDocumented(t *testing.T) {
	for work, limit := range map[int]time.Duration{1: 250 * time.Millisecond, 500: 2250 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			turnstile, start := &turnstile{perRound: 10}, time.Now()
			turnstile.turning.Store(true) // so no round ever comes
			if err := turnstile.enter(arrival(5*time.Second), (work-1)*bytesPerWork); err != errBusy || time.Since(start) != limit {
				t.Errorf("a request of %d got %v after %v", work, err, time.Since(start))
			}
		})
	}
}

// A backlog keeps the node busy for seconds. Single sends that come later go first,
// also while a batch is being paid off, and no batch is turned away for their sake.
func TestTurnstileLetsSmallRequestsPassLargeOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const round = 20 * time.Millisecond
		turnstile := &turnstile{perRound: 32}
		turnstile.turning.Store(true) // the test makes the rounds

		var requests sync.WaitGroup
		enter := func(work int, within time.Duration) {
			requests.Go(func() {
				start := time.Now()
				if err := turnstile.enter(arrival(5*time.Second), (work-1)*bytesPerWork); err != nil || time.Since(start) > within {
					t.Errorf("a request of %d got %v after %v", work, err, time.Since(start))
				}
			})
			synctest.Wait()
		}
		for range 3 {
			enter(500, time.Second)
		}
		for range 40 {
			enter(1, round)
			time.Sleep(round)
			turnstile.round()
		}
		requests.Wait()
	})
}

// crowded is a turnstile that is asked for three times what it lets in, in requests of one size.
// It returns how many of twenty requests of another size get in meanwhile.
func crowded(t *testing.T, crowdWork, work int) (admitted int) {
	synctest.Test(t, func(t *testing.T) {
		const round, perRound = 20 * time.Millisecond, 32
		turnstile := &turnstile{perRound: perRound}
		turnstile.turning.Store(true) // the test makes the rounds

		var requests sync.WaitGroup
		var got atomic.Int64
		for i, owed := 0, 0; i < 1200; i++ {
			for owed += 3 * perRound; owed >= crowdWork; owed -= crowdWork {
				requests.Go(func() { _ = turnstile.enter(arrival(5*time.Second), (crowdWork-1)*bytesPerWork) })
			}
			if i%47 == 0 && i > 2*47 && i <= 22*47 {
				requests.Go(func() {
					if turnstile.enter(arrival(5*time.Second), (work-1)*bytesPerWork) == nil {
						got.Add(1)
					}
				})
			}
			time.Sleep(round + time.Duration(i%7)*time.Millisecond)
			turnstile.round()
			turnstile.turning.Store(true)
		}
		requests.Wait()
		admitted = int(got.Load())
	})
	return admitted
}

func TestTurnstileTurnsAwayTheLargestFirst(t *testing.T) {
	for _, work := range []int{1, 10, 50} {
		if admitted := crowded(t, 100, work); admitted != 20 {
			t.Errorf("amid larger batches, %d of 20 requests of %d got in", admitted, work)
		}
	}
}

func TestTurnstileLetsSomeLargeRequestsIntoAFloodOfSmallOnes(t *testing.T) {
	if crowded(t, 1, 500) == 0 {
		t.Error("none of 20 got in")
	}
}

// Whatever waits, and however the halves are spent, a round lets in one round's worth.
func TestTurnstileKeepsToItsRate(t *testing.T) {
	for _, sizes := range [][]int{{1}, {100}, {1, 10, 100}, {5000}} {
		synctest.Test(t, func(t *testing.T) {
			const perRound, rounds = 32, 1000
			turnstile := &turnstile{perRound: perRound}
			turn := func() {
				synctest.Wait()
				turnstile.round()
				turnstile.turning.Store(true) // the test makes the rounds
			}
			for range rounds { // idle ones leave nothing to spend later
				turn()
			}
			var requests sync.WaitGroup
			for offered := 0; offered < 2*perRound*rounds; {
				for _, work := range sizes {
					offered += work
					requests.Go(func() { _ = turnstile.enter(arrival(5*time.Second), (work-1)*bytesPerWork) })
				}
			}
			slack := int64(2*perRound + slices.Max(sizes))
			for i := range int64(rounds) {
				turn()
				synctest.Wait()
				if in := turnstile.inside.Load(); in < i*perRound-slack || in > i*perRound+slack {
					t.Errorf("of sizes %v, %d rounds let in %d", sizes, i+1, in)
					break
				}
			}
			requests.Wait()
		})
	}
}

func TestTurnstileSlowsDownWhileTheStoreIsInDebt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var debt atomic.Int64
		turnstile := newTurnstile(func() int { return int(debt.Load()) })
		tenRounds := func(owed int64) time.Duration {
			debt.Store(owed)
			start := time.Now()
			for range 10 * turnstile.perRound {
				x := arrival(time.Second)
				if err := turnstile.enter(x, 0); err != nil {
					t.Fatal(err)
				}
				turnstile.leave(x)
			}
			took := time.Since(start)
			time.Sleep(time.Second) // for the last round
			return took
		}
		if none, some, much := tenRounds(0), tenRounds(2), tenRounds(100); none != 0 || some == 0 || much < 5*some || much > 10*maxRest {
			t.Errorf("ten rounds took %v without debt, %v with some and %v with much", none, some, much)
		}
	})
}
