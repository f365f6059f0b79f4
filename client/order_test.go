package client_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/memnet"
	"github.com/keelhaul/keelhaul/test/standin"
)

// certain matches a failure of that code which does not leave the outcome open.
func certain(code client.Code) func(error) bool {
	return func(err error) bool {
		problem, ok := errors.AsType[*client.Error](err)
		return ok && problem.Code == code && !errors.Is(err, client.ErrUnknown)
	}
}

func ended(cause error, unknown bool) func(error) bool {
	return func(err error) bool { return errors.Is(err, cause) && errors.Is(err, client.ErrUnknown) == unknown }
}

func numbered(n int) (ids []string) {
	for i := range n {
		ids = append(ids, strconv.Itoa(i))
	}
	return ids
}

func TestNewMessagesArePipelined(t *testing.T) {
	inWorld(t, client.Config{}, func(w *world) {
		const roundTrip = 20 * time.Millisecond
		w.warm()
		w.Net.SetConditions(memnet.Conditions{Delay: roundTrip / 2})
		ids := numbered(200)
		for _, s := range w.chain("box", ids...) {
			s.want(nil).within(3 * roundTrip) // one of them is to connect
		}
		w.wantTurns("box", ids...)
	})
}

// Repeats end some chains, and so cannot stand for what is ahead of them.
func TestMessageWaitsForNoEarlierAnswer(t *testing.T) {
	inWorld(t, client.Config{}, func(w *world) {
		const roundTrip = 100 * time.Millisecond
		w.warm()
		w.send(w.Context(), "box", "old", client.InOrder).want(nil)
		w.Net.SetConditions(memnet.Conditions{Delay: roundTrip / 2})
		var all []*sent
		for i, id := range numbered(300) {
			if i%20 == 10 {
				w.send(w.Context(), "box", "old", client.InOrder)
			}
			time.Sleep(10 * time.Millisecond)
			all = append(all, w.send(w.Context(), "box", id, client.InOrder))
		}
		for _, s := range all[200:] { // by when there are enough connections
			s.want(nil).within(roundTrip * 5 / 4)
		}
		w.wantTurns("box", append([]string{"old"}, numbered(300)...)...)
	})
}

func TestDefaultOrderSendsAChainEachRoundTrip(t *testing.T) {
	inWorld(t, client.Config{}, func(w *world) {
		const roundTrip = 100 * time.Millisecond
		w.warm()
		w.send(w.Context(), "box", "old", client.InOrder).want(nil)
		w.Net.SetConditions(memnet.Conditions{Delay: roundTrip / 2})
		for _, id := range numbered(8) { // from which the Client learns the distance, and paces by it
			w.send(w.Context(), "box", "far"+id, client.InOrder).want(nil)
		}
		want := w.IDs(shipment("box"))
		var all []*sent
		for i, id := range numbered(4000) {
			if i%50 == 25 {
				all = append(all, w.send(w.Context(), "box", "old", client.InOrder))
			}
			all, want = append(all, w.send(w.Context(), "box", id, client.InOrder)), append(want, id)
		}
		for _, s := range all {
			s.want(nil).within(12 * roundTrip) // the first chains are short
		}
		w.wantTurns("box", want...)
	})
}

// The chain is in one batch here, and "old" has its answer while "slow" has none.
func TestChainStopsAtAMessageThatHasNotHadItsTurn(t *testing.T) {
	for _, err := range []*api.Error{scripted(api.CodeOverloaded), scripted(api.CodeUnavailable), standin.Hang} {
		inWorld(t, client.Config{}, func(w *world) {
			w.send(w.Context(), "box", "old", client.InOrder).want(nil)
			w.Net.SetConditions(memnet.Conditions{Delay: 10 * time.Millisecond})
			w.Play(failing("slow", 2, err))
			var all []*sent
			for _, id := range []string{"a", "b", "c", "slow", "old", "new", "c", "last"} {
				all = append(all, w.send(w.Context(), "box", id, client.InOrder))
			}
			for _, s := range all {
				s.want(nil)
			}
			w.wantTurns("box", "old", "a", "b", "c", "slow", "new", "last")
		})
	}
}

func TestAfterNamesOnlyAnUnansweredPredecessor(t *testing.T) {
	inWorld(t, client.Config{}, func(w *world) {
		// b may wait for a's connection, and then a little longer. On a near link, a would be answered by then.
		w.Net.SetConditions(memnet.Conditions{Delay: 10 * time.Millisecond})
		after := map[string]string{}
		w.Play(standin.Script{Before: func(_ int, s *api.Send) *api.Error { after[s.ID] = s.After; return nil }})
		w.chain("box", "a", "b")[1].want(nil)
		time.Sleep(time.Second)
		w.chain("box", "c")[0].want(nil)
		if got := fmt.Sprint(after); got != "map[a: b:a c:]" {
			w.Fatalf("the links were %v", got)
		}
	})
}

func TestOrderSurvivesEachRetryableFailure(t *testing.T) {
	for _, err := range []*api.Error{
		scripted(api.CodeOverloaded), scripted(api.CodeHandlerFailed), scripted(api.CodeUnavailable), scripted(api.CodeMinority), standin.Hang,
	} {
		t.Run(string(err.Code), func(t *testing.T) {
			inWorld(t, client.Config{}, func(w *world) {
				w.Play(failing("b", 2, err))
				for _, s := range w.chain("box", "a", "b", "c", "d") {
					s.want(nil)
				}
				w.wantTurns("box", "a", "b", "c", "d")
			})
		})
	}
}

func TestLineClosesUpBehindARejectedMessage(t *testing.T) {
	for _, code := range []api.Code{api.CodeInvalid, api.CodeHandlerFailed} {
		inWorld(t, client.Config{}, func(w *world) {
			// With a still to come, c must be relinked to it and not just set free.
			slow, bad := failing("a", 5, scripted(api.CodeOverloaded)), failing("b", math.MaxInt, scripted(code))
			w.Play(standin.Script{Before: func(node int, s *api.Send) *api.Error {
				if s.ID == "a" {
					return slow.Before(node, s)
				}
				return bad.Before(node, s)
			}})
			sent := w.chain("box", "a", "b", "c", "d")
			sent[1].want(certain(code))
			sent[3].want(nil)
			w.wantTurns("box", "a", "c", "d")
		})
	}
}

// The id of a repeated message is known from the start, so naming it would let
// "new" through while "slow" is still being retried.
func TestRepeatedIDDoesNotLetItsSuccessorOvertake(t *testing.T) {
	inWorld(t, client.Config{}, func(w *world) {
		w.send(w.Context(), "box", "old", client.InOrder).want(nil)
		w.Play(failing("slow", 3, standin.Hang))
		w.send(w.Context(), "box", "slow", client.InOrder)
		again := w.send(w.Context(), "box", "old", client.InOrder)
		w.send(w.Context(), "box", "new", client.InOrder).want(nil)
		if !again.want(nil).ack.Duplicate {
			w.Error("the repeat is not marked as a duplicate")
		}
		w.wantTurns("box", "old", "slow", "new")
	})
}

func TestSameIDTwiceInARow(t *testing.T) {
	inWorld(t, client.Config{}, func(w *world) {
		sent := w.chain("box", "a", "a", "b")
		if first, second := sent[0].want(nil).ack, sent[1].want(nil).ack; first.Duplicate || !second.Duplicate {
			w.Errorf("the answers were %+v and %+v", first, second)
		}
		sent[2].want(nil)
		w.wantTurns("box", "a", "b")
	})
}

func TestAnyOrderIsNotHeldUp(t *testing.T) {
	inWorld(t, client.Config{}, func(w *world) {
		w.Play(failing("stuck", math.MaxInt, standin.Hang))
		w.chain("box", "stuck")
		w.send(w.Context(), "box", "free", client.AnyOrder).want(nil).within(10 * time.Millisecond)
	})
}

func TestCancelledMessageThatIsCertainlyNotAppliedIsWithdrawn(t *testing.T) {
	inWorld(t, client.Config{}, func(w *world) {
		w.Play(failing("a", math.MaxInt, scripted(api.CodeOverloaded)))
		ctx, cancel := context.WithTimeout(w.Context(), 5*time.Millisecond)
		defer cancel()
		a := w.send(ctx, "box", "a", client.InOrderNew)
		b := w.send(w.Context(), "box", "b", client.InOrderNew)
		a.want(ended(context.DeadlineExceeded, false))
		w.Play(standin.Script{})
		b.want(nil)
		time.Sleep(time.Minute)
		w.wantTurns("box", "b")
	})
}

// A paused node holds a copy of "a", and applies it when it wakes. Had the client
// given "a" up along with its caller, that would be after "b".
func TestCancelledMessageOfUnknownOutcomeKeepsItsPlace(t *testing.T) {
	inWorld(t, client.Config{}, func(w *world) {
		w.warm()
		key, host := keyOn(1, 0), standin.IP(1)
		w.Net.Freeze(host)
		ctx, cancel := context.WithTimeout(w.Context(), 100*time.Millisecond)
		defer cancel()
		w.send(ctx, key, "a", client.InOrder).want(ended(context.DeadlineExceeded, true)).within(100 * time.Millisecond)
		w.send(w.Context(), key, "b", client.InOrder).want(nil)
		w.Net.Thaw(host)
		time.Sleep(time.Minute)
		w.wantTurns(key, "a", "b")
	})
}

func TestRejectionAfterAnUnknownAttemptStaysUnknown(t *testing.T) {
	inWorld(t, client.Config{}, func(w *world) {
		errs := []*api.Error{standin.Hang, scripted(api.CodeForbidden)}
		w.Play(standin.Script{Before: func(int, *api.Send) (err *api.Error) { err, errs = errs[0], errs[1:]; return err }})
		w.chain("box", "a")[0].want(func(err error) bool { return errors.Is(err, client.ErrUnknown) })
	})
}

// Whatever goes wrong: each message is answered once, one that succeeded is
// applied, one that certainly failed is not, and all take their turns in order.
func TestOrderUnderRandomFailures(t *testing.T) {
	for seed := range uint64(20) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			inWorld(t, client.Config{}, func(w *world) { randomFailures(w, seed) })
		})
	}
}

func randomFailures(w *world, seed uint64) {
	cluster, random := rand.New(rand.NewPCG(seed, 1)), rand.New(rand.NewPCG(seed, 2))
	passing := []*api.Error{standin.Hang, scripted(api.CodeOverloaded), scripted(api.CodeUnavailable), scripted(api.CodeMinority)}
	w.Net.SetConditions(memnet.Conditions{Delay: time.Millisecond, Jitter: 5 * time.Millisecond})
	w.Play(standin.Script{
		Before: func(_ int, s *api.Send) *api.Error {
			if s.ID[0] == '!' {
				return scripted(api.CodeInvalid)
			} else if cluster.IntN(20) == 0 {
				return passing[cluster.IntN(len(passing))]
			}
			return nil
		},
		After: func(_ *api.Send, r *api.Result) {
			if cluster.IntN(20) == 0 {
				*r = api.Result{Err: scripted(api.CodeUnavailable)}
			}
		},
	})

	lines := map[string][]*sent{}
	for i := range 400 {
		key, id, ordering := "box-"+strconv.Itoa(random.IntN(6)), strconv.Itoa(i), client.Ordering(random.IntN(2))
		ctx := w.Context()
		switch node := standin.IP(random.IntN(standin.Nodes)); random.IntN(40) {
		case 0:
			id = "!" + id
		case 1, 2, 3:
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, time.Duration(1+random.IntN(2000))*time.Millisecond)
			defer cancel()
		case 4, 5, 6:
			if done := w.IDs(shipment(key)); len(done) > 0 {
				w.send(ctx, key, done[random.IntN(len(done))], client.InOrder)
			}
		case 7:
			w.Net.Reset(node)
		case 8:
			w.Net.Freeze(node)
			time.AfterFunc(time.Duration(random.IntN(3000))*time.Millisecond, func() { w.Net.Thaw(node) })
		}
		lines[key] = append(lines[key], w.send(ctx, key, id, ordering))
		time.Sleep(time.Duration(random.ExpFloat64() * float64(50*time.Millisecond)))
	}
	if err := w.c.Flush(w.Context()); err != nil {
		w.Fatal(err)
	}
	time.Sleep(time.Minute) // for any stray copy to land

	for key, line := range lines {
		applied := w.IDs(shipment(key))
		var want []string
		for _, s := range line {
			if s.wait().err == nil || (errors.Is(s.err, client.ErrUnknown) && slices.Contains(applied, s.id)) {
				want = append(want, s.id)
			}
		}
		w.wantTurns(key, want...)
	}
}

// The caller of "a" is told to send it again, and does so behind "b". The host may have had the id
// "a" all along, so naming it cannot keep "c" behind "b".
func TestBugResendLetsLaterMessageOvertake(t *testing.T) {
	for name, pause := range map[string]time.Duration{"at once": 0, "once the client has settled it": time.Minute} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, client.Config{}, func(w *world) {
				w.Play(failing("a", 1, standin.Hang))
				ctx, cancel := context.WithTimeout(w.Context(), 100*time.Millisecond)
				defer cancel()
				w.send(ctx, "box", "a", client.InOrderNew).want(ended(context.DeadlineExceeded, true))
				time.Sleep(pause)

				w.Play(failing("b", 3, standin.Hang))
				w.chain("box", "b", "a", "c")[2].want(nil)
				w.wantTurns("box", "a", "b", "c")
			})
		})
	}
}
