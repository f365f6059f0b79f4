package worker_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/worker"
	"github.com/keelhaul/keelhaul/test/inworker"
	"github.com/keelhaul/keelhaul/test/must"
)

const (
	limit     = 2 * time.Second
	memory    = 1000
	startTime = 300 * time.Millisecond
	// mostDelay is what one actor's trouble may cost the others.
	mostDelay = 500 * time.Millisecond
)

// rig is a pool whose workers do what a step's line says, and answer with that line. The line is its actor's key too.
type rig struct {
	*worker.Pool
	t *testing.T

	mu       sync.Mutex
	manifest []byte
	code     uint64
	started  []*inworker.Process
	taken    map[string]int
}

func play(t *testing.T, story func(*testing.T, *rig)) {
	synctest.Test(t, func(t *testing.T) {
		r := &rig{t: t, manifest: []byte("{}"), taken: map[string]int{}}
		r.Pool = must.Get(
			worker.Start(
				t.Context(),
				worker.Config{Launch: r.launch, Limit: limit, Memory: memory, Log: slog.New(slog.DiscardHandler)},
			),
		)
		defer r.Close()
		story(t, r)
	})
}

func (r *rig) launch(context.Context) (worker.Process, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	p := inworker.Program{Manifest: r.manifest, Code: r.code, StartTime: startTime, Step: r.step, Call: call}.Start()
	r.started = append(r.started, p)
	return p, nil
}

func (r *rig) step(p *inworker.Process, line, _ []byte) []byte {
	r.mu.Lock()
	r.taken[string(line)]++
	times := r.taken[string(line)]
	r.mu.Unlock()
	p.Sleep(100 * time.Microsecond)
	switch verb, _, _ := strings.Cut(string(line), " "); {
	case verb == "exit", verb == "exit-once" && times == 1:
		p.Exit()
	case verb == "hang":
		p.Sleep(time.Hour)
	case verb == "slow":
		p.Sleep(time.Second)
	case verb == "leak":
		p.Bytes.Add(memory * 3 / 2)
	case verb == "gorge":
		p.Bytes.Add(3 * memory)
		p.Sleep(time.Second)
	case verb == "late":
		p.LoseCount()
	case verb == "late-read":
		p.LoseCount()
		p.Ask(line)
	case verb == "twice":
		return []byte("twice\n1\ttwice")
	case verb == "read":
		return fmt.Appendf(nil, "read %s", p.Ask(line))
	}
	return line
}

func call(p *inworker.Process, request []byte, cancelled <-chan struct{}) []byte {
	switch verb, _, _ := strings.Cut(string(request), " "); verb {
	case "slow":
		p.Sleep(time.Second)
	case "slow-exit":
		p.Sleep(time.Second / 2)
		p.Exit()
	case "exit":
		p.Exit()
	case "wait":
		<-cancelled
	case "deaf":
		p.Sleep(time.Hour)
	case "leak":
		p.Bytes.Add(memory * 3 / 2)
		p.Sleep(time.Second)
	}
	return request
}

func actorOf(line string) ident.Actor { return ident.Actor{Type: "t", Key: line} }

func (r *rig) run(lines ...string) (answers []string, err error) {
	request := worker.Request{Read: func([]byte) []byte { return []byte("item") }}
	for _, line := range lines {
		request.Lines, request.Actors = fmt.Appendln(request.Lines, line), append(request.Actors, actorOf(line))
	}
	got, err := r.Run(request)
	for _, answer := range got {
		answers = append(answers, string(answer))
	}
	return answers, err
}

// beside keeps other actors busy during a story. Each must get its own answers, and soon.
func (r *rig) beside(story func()) {
	over, stop := context.WithCancel(r.t.Context())
	var others sync.WaitGroup
	for i := range 8 {
		others.Go(func() {
			for n := 0; over.Err() == nil; n++ {
				lines, began := []string{fmt.Sprint("a ", i, n), fmt.Sprint("b ", i, n)}, time.Now()
				answers, err := r.run(lines...)
				if took := time.Since(began); err != nil || !slices.Equal(answers, lines[:len(answers)]) ||
					took > mostDelay {
					r.t.Errorf("%q got %q, %v after %v", lines, answers, err, took)
					return
				}
				time.Sleep(time.Millisecond)
			}
		})
	}
	time.Sleep(10 * time.Millisecond)
	story()
	time.Sleep(time.Second)
	stop()
	others.Wait()
}

func (r *rig) alive() (processes []*inworker.Process) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(r.started), (*inworker.Process).Ended)
}

func (r *rig) declare(manifest []byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.manifest = manifest
}

func TestOneActorsTroubleIsItsOwn(t *testing.T) {
	for line, failure := range map[string]string{
		"exit":      "it ended its worker (exit status 1)",
		"hang":      "it ran for more than 2s",
		"gorge":     "over twice --worker-memory",
		"exit-once": "", // so it may have been anybody's doing
		"slow":      "",
		"leak":      "",
	} {
		t.Run(line, func(t *testing.T) {
			play(t, func(t *testing.T, r *rig) {
				r.beside(func() {
					for range 5 {
						answers, err := r.run(line)
						if _, raised := errors.AsType[*app.Raised](err); failure != "" &&
							(!raised || !strings.Contains(err.Error(), failure)) ||
							failure == "" && (err != nil || answers[0] != line) {
							t.Errorf("it got %q, %v", answers, err)
						}
						time.Sleep(time.Second)
					}
				})
				time.Sleep(2 * time.Minute)
				if apart := r.Apart(actorOf(line)); apart != (failure != "") {
					t.Errorf("after two minutes, that it is kept apart is %v", apart)
				}
				if alive := r.alive(); len(alive) != 3 ||
					slices.ContainsFunc(alive, func(p *inworker.Process) bool { return p.Bytes.Load() > memory }) {
					t.Errorf("%d workers are left, or one has leaked", len(alive))
				}
			})
		})
	}
}

func TestAnAnswerForAnotherTurnIsNeverUsed(t *testing.T) {
	for _, line := range []string{"late", "late-read", "twice"} {
		play(t, func(t *testing.T, r *rig) {
			answers, err := r.run(line, "next")
			if !errors.Is(err, app.ErrNoWorker) && !strings.Contains(fmt.Sprint(err), "for another turn") {
				t.Errorf("%s: they got %q, %v", line, answers, err)
			}
			if answers, err := r.run("a", "b"); err != nil || !slices.Equal(answers, []string{"a", "b"}) {
				t.Errorf("after %s, others got %q, %v", line, answers, err)
			}
		})
	}
}

func TestAStepThatWasRunAheadHoldsNobodyUp(t *testing.T) {
	for _, line := range []string{"exit", "hang"} {
		play(t, func(t *testing.T, r *rig) {
			r.beside(func() {
				began := time.Now()
				answers, err := r.run("first", "second", line, "last")
				if err != nil || !slices.Equal(answers, []string{"first", "second"}) || time.Since(began) > mostDelay ||
					!r.Apart(actorOf(line)) {
					t.Errorf("beside %q they got %q, %v after %v", line, answers, err, time.Since(began))
				}
			})
		})
	}
}

// A sound step can look slow on a starved machine, and a busy actor must not then fall to a step a trip.
func TestAnActorThatIsKeptApartStillRunsItsOwnStepsAhead(t *testing.T) {
	play(t, func(t *testing.T, r *rig) {
		must.Get(r.run("slow"))
		slow, began := actorOf("slow"), time.Now()
		for lines, want := range map[string]int{"a\nb\nc\n": 2, "a\nhang\nc\n": 1} {
			answers, err := r.Run(worker.Request{Lines: []byte(lines), Actors: []ident.Actor{slow, slow, actorOf("c")}})
			if err != nil || len(answers) != want || time.Since(began) > mostDelay {
				t.Errorf("%q got %q, %v after %v", lines, answers, err, time.Since(began))
			}
		}
	})
}

func TestTroubleThatIsRepeatedNeverTakesTheLastWorker(t *testing.T) {
	play(t, func(t *testing.T, r *rig) {
		r.beside(func() {
			var troubled sync.WaitGroup
			for i := range 12 {
				troubled.Go(func() {
					for range 10 {
						if _, err := r.run(fmt.Sprint([]string{"hang", "exit"}[i%2], " ", i)); err == nil {
							t.Error("it has passed")
						}
						if n := len(r.alive()); n > 7 {
							t.Errorf("there are %d workers", n)
						}
					}
				})
				time.Sleep(mostDelay)
			}
			troubled.Wait()
		})
	})
}

func TestABurstOfTroubleHoldsUpNoOtherHandler(t *testing.T) {
	for _, how := range []string{"exit", "hang"} {
		for _, gap := range []time.Duration{0, 50 * time.Millisecond, 400 * time.Millisecond} {
			play(t, func(t *testing.T, r *rig) {
				r.beside(func() {
					var troubled sync.WaitGroup
					for i := range 40 {
						troubled.Go(func() {
							if _, err := r.run(fmt.Sprint(how, " \thandler\t", i)); err == nil {
								t.Error("it has passed")
							}
						})
						time.Sleep(gap)
					}
					troubled.Wait()
				})
			})
		}
	}
}

func TestKillsFromOutsideFailNothing(t *testing.T) {
	play(t, func(t *testing.T, r *rig) {
		r.beside(func() {
			for range 5 {
				for _, p := range r.alive() {
					p.Kill()
				}
				time.Sleep(15 * time.Second)
			}
		})
	})
}

func TestOnlyAStepInItsTurnMayRead(t *testing.T) {
	play(t, func(t *testing.T, r *rig) {
		r.beside(func() {
			if answers, err := r.run("read 1", "read 2"); err != nil ||
				!slices.Equal(answers, []string{"read item", "read "}) {
				t.Errorf("they got %q, %v", answers, err)
			}
		})
	})
}

func TestAPoolWithoutWorkersSaysSoUntilOneStarts(t *testing.T) {
	for why, manifest := range map[string][]byte{"it ended before": nil, "types have changed": []byte(`{"types":[]}`)} {
		play(t, func(t *testing.T, r *rig) {
			r.declare(manifest)
			first := r.alive()
			first[0].Kill()
			time.Sleep(5 * time.Second)
			if _, err := r.run("a"); err != nil || r.Trouble() != nil {
				t.Errorf("with two workers left: %v, %v", err, r.Trouble())
			}
			first[1].Kill()
			first[2].Kill()
			time.Sleep(5 * time.Second)
			if _, err := r.run("a"); !errors.Is(err, app.ErrNoWorker) ||
				!strings.Contains(fmt.Sprint(r.Trouble()), why) {
				t.Errorf("with none: %v, %v", err, r.Trouble())
			}
			if _, err := r.Call(t.Context(), nil); !errors.Is(err, app.ErrNoWorker) || errors.Is(err, app.ErrNotSent) {
				t.Errorf("a call that no provider has seen must count no attempt: %v", err)
			}
			r.declare([]byte("{}"))
			time.Sleep(5 * time.Second)
			if _, err := r.run("a"); err != nil || r.Trouble() != nil {
				t.Errorf("once it is mended: %v, %v", err, r.Trouble())
			}
		})
	}
}

func TestAWorkerWithOtherCodeTakesNeitherStepsNorCalls(t *testing.T) {
	play(t, func(t *testing.T, r *rig) {
		r.mu.Lock()
		r.code++
		r.mu.Unlock()
		for _, p := range r.alive() {
			p.Kill()
		}
		time.Sleep(5 * time.Second)
		_, ofStep := r.run("a")
		_, ofCall := r.Call(t.Context(), nil)
		for _, err := range []error{ofStep, ofCall} {
			if !errors.Is(err, app.ErrNoWorker) || !strings.Contains(err.Error(), "code has changed") {
				t.Errorf("it got %v", err)
			}
		}
	})
}

func TestAProvidersTroubleFailsOnlyAttempts(t *testing.T) {
	for request, fails := range map[string]bool{"exit": true, "deaf": true, "wait": false, "leak": false} {
		play(t, func(t *testing.T, r *rig) {
			r.beside(func() {
				ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
				defer cancel()
				began := time.Now()
				if _, err := r.Call(ctx, []byte(request)); (err != nil) != fails || errors.Is(err, app.ErrNotSent) ||
					time.Since(began) >= 3*time.Second+limit {
					t.Errorf("%s: %v after %v", request, err, time.Since(began))
				}
				if answer, err := r.Call(t.Context(), []byte("next")); err != nil || string(answer) != "next" {
					t.Errorf("after %s, the next call got %q, %v", request, answer, err)
				}
			})
			if alive := r.alive(); len(alive) != 4 || alive[3].Bytes.Load() > 0 {
				t.Errorf("after %s there are %d workers, or one has leaked", request, len(alive))
			}
		})
	}
}

func TestACallIsLookedAtOnceItsWorkerHasStarted(t *testing.T) {
	play(t, func(t *testing.T, r *rig) {
		heldAt := time.Now().Add(startTime / 2)
		ctx := app.WithEntryCheck(t.Context(), func(context.Context) bool { return time.Now().Before(heldAt) })
		if answer, err := r.Call(ctx, []byte("debit")); !errors.Is(err, app.ErrWithdrawn) {
			t.Errorf("a held call got %q, %v", answer, err)
		}
	})
}

func TestOnlyTheCallThatEndsItsWorkerHasAFailedAttempt(t *testing.T) {
	play(t, func(t *testing.T, r *rig) {
		var calls sync.WaitGroup
		for i := range 64 {
			calls.Go(func() {
				verb, err := "slow", app.ErrNoWorker
				if i%20 == 0 {
					verb = "slow-exit"
				}
				for try := 0; try < 100 && (errors.Is(err, app.ErrInterrupted) || errors.Is(err, app.ErrNoWorker)); try++ {
					ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
					_, err = r.Call(ctx, fmt.Append(nil, verb, " ", i))
					cancel()
				}
				if _, failed := err.(*app.Raised); failed != (verb == "slow-exit") || !failed && err != nil {
					t.Errorf("%s %d: %v", verb, i, err)
				}
			})
		}
		calls.Wait()
		if time.Sleep(2 * time.Minute); len(r.alive()) > 4 {
			t.Errorf("%d workers have outlasted the search", len(r.alive()))
		}
	})
}

func TestClosingFailsWhatWaitsAndLeavesNoWorker(t *testing.T) {
	play(t, func(t *testing.T, r *rig) {
		time.AfterFunc(time.Second, r.Close)
		if _, err := r.run("hang"); !errors.Is(err, app.ErrNoWorker) {
			t.Errorf("it got %v", err)
		}
		synctest.Wait()
		if n := len(r.alive()); n > 0 {
			t.Errorf("%d workers are left", n)
		}
	})
}
