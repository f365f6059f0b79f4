package calls_test

import (
	"context"
	"encoding/json"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/internal/ops/backup"
)

// onlyDoubt waits until one call is parked for a doubt, and checks that neither time nor a failover sends it.
func (s *shop) onlyDoubt(doubt string) api.Stuck {
	s.t.Helper()
	_, before := s.books()
	time.Sleep(10 * time.Minute)
	s.restartAll(time.Second)
	if _, after := s.books(); len(after) != len(before) {
		s.t.Fatalf("the bank has had %d more requests", len(after)-len(before))
	}
	parked := get[api.StuckList](s, "/v1/parked").Messages
	if len(parked) != 1 || parked[0].Doubt != doubt || s.finding("calls") == "" {
		s.t.Fatalf("want one call parked for %s, got %+v, and doctor says %q", doubt, parked, s.finding("calls"))
	}
	return parked[0]
}

func (s *shop) retry(parked api.Stuck) {
	s.t.Helper()
	s.want(http.StatusOK, "/v1/parked/retry", "", api.Unpark{Actor: parked.Actor, ID: parked.ID})
}

func (s *shop) endOnlyCall(verb, reply string) {
	s.t.Helper()
	call := s.onlyCall()
	s.want(http.StatusOK, "/v1/calls/"+verb, "", api.EndCall{Actor: call.Actor, ID: call.ID, Reply: json.RawMessage(reply)})
}

// byVersion11 is byRestore with a backup of that cluster version.
func byVersion11(s *shop) (lose func()) {
	store := s.backUp()
	return func() {
		s.powerOff()
		s.RestoreAsVersion11(store)
	}
}

func TestUnnamedCallOfMailOrATimerUnderTheHoldWaitsForAnOperator(t *testing.T) {
	for name, o := range map[string]order{
		"mail":  {Cents: 900, ByStranger: true},
		"timer": {Cents: 900, After: time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			afterEachLoss(t, func(s *shop, mark loss) {
				lose := mark(s)
				s.order("1", o)
				lose()
				s.order("1", o)
				s.release()
				s.wantTaken(900)
				s.onlyDoubt(api.KeyMayDiffer)
				s.endOnlyCall("answer", "900")
				s.order("2", o) // no later call waits
				s.wantTaken(1800)
			})
		})
	}
}

// loseAndRemake leaves a call of till/a that is parked for its key.
func (s *shop) loseAndRemake(o order) api.Stuck {
	byRestore(s)()
	o.After = time.Millisecond
	s.order("1", o)
	if call := s.onlyCall(); call.Doubt != api.KeyMayDiffer || call.Parked {
		s.t.Errorf("under the hold, the call is %+v", call)
	}
	s.release()
	return s.onlyDoubt(api.KeyMayDiffer)
}

func TestParkedCallThatIsSkippedRunsItsSequel(t *testing.T) {
	inShop(t, func(s *shop) {
		parked := s.loseAndRemake(order{Cents: 900})
		s.want(http.StatusOK, "/v1/parked/skip", "", api.Unpark{Actor: parked.Actor, ID: parked.ID})
		s.wantEndings("skipped, in doubt")
		s.wantTaken(0)
	})
}

func TestDeadlineStopsWhileACallIsInDoubt(t *testing.T) {
	inShop(t, func(s *shop) {
		parked := s.loseAndRemake(order{Cents: 900, Deadline: new(time.Minute)})
		s.retry(parked)
		s.wantEndings("paid 900")
	})
}

func TestParkingTakesNoneOfAServicesRate(t *testing.T) {
	inPacedShop(t, journal.Version, 1, func(s *shop) {
		byRestore(s)()
		s.order("1", order{Cents: 1, Times: 50, After: time.Millisecond})
		s.release()
		if parked := get[api.StuckList](s, "/v1/parked").Messages; len(parked) != 50 {
			t.Errorf("%d of 50 calls are parked", len(parked))
		}
	})
}

// settle is the operator's word that every lost call is accounted for.
func (s *shop) settle() {
	s.t.Helper()
	order := api.ReleaseCalls{Hold: get[api.Cluster](s, "/v1/cluster").CallsUnsettled, Settled: true}
	s.want(http.StatusOK, "/v1/calls/release", "", order)
	if left := get[api.Cluster](s, "/v1/cluster").CallsUnsettled; left != "" {
		s.t.Errorf("hold %s is still unsettled", left)
	}
}

// The order is sent again under the hold, but its call is made only after the release, by an actor with a random key.
func TestLateCallOfWorkFromBeforeTheReleaseWaitsForAnOperator(t *testing.T) {
	afterEachLoss(t, func(s *shop, mark loss) {
		late := order{Cents: 900, ByStranger: true, After: time.Minute}
		lose := mark(s)
		s.order("1", late)
		time.Sleep(2 * time.Minute)
		lose()
		s.order("1", late)
		s.order("2", order{Cents: 1, ByStranger: true, After: time.Hour})
		s.release()
		time.Sleep(2 * time.Minute)
		s.wantTaken(900)
		s.onlyDoubt(api.KeyMayDiffer)
		s.endOnlyCall("answer", "900")

		s.order("3", order{Cents: 10, ByStranger: true, After: time.Minute}) // news does not wait
		time.Sleep(2 * time.Minute)
		s.wantTaken(910)
		s.settle()
		time.Sleep(time.Hour)
		s.wantTaken(911)
	})
}

// The backup has a timer of work that was news after the first release. It fires only after the second.
func TestNewsAfterOneReleaseIsInDoubtAfterTheNextLoss(t *testing.T) {
	inShop(t, func(s *shop) {
		byRestore(s)()
		s.release()
		s.order("1", order{Cents: 900, ByStranger: true, After: 10 * time.Minute})
		byRestore(s)()
		s.release()
		time.Sleep(20 * time.Minute)
		s.wantTaken(0)
		s.onlyDoubt(api.KeyMayDiffer)
	})
}

// The second loss has no lost call, so its books are soon right. The first one's timer has yet to make its call again.
func TestWordForTheLastLossSettlesNoEarlierOne(t *testing.T) {
	afterEachLoss(t, func(s *shop, second loss) {
		late := order{Cents: 900, ByStranger: true, After: 5 * time.Minute}
		lose := byRestore(s)
		s.order("1", late)
		time.Sleep(6 * time.Minute)
		lose()
		s.order("1", late)
		s.release()
		second(s)()
		hold := s.Nodes[0].Calls().Hold
		s.want(http.StatusConflict, "/v1/calls/release", "", api.ReleaseCalls{Hold: hold, Settled: true})
		s.release()
		s.want(http.StatusConflict, "/v1/calls/release", "", api.ReleaseCalls{Hold: hold, Settled: true})
		s.order("2", order{Cents: 1, ByStranger: true, After: time.Hour})
		time.Sleep(6 * time.Minute)
		s.wantTaken(900)
		s.onlyDoubt(api.KeyMayDiffer)
		s.endOnlyCall("answer", "900")

		s.want(http.StatusBadRequest, "/v1/calls/release", "", api.ReleaseCalls{Hold: hold, AllLosses: true})
		s.want(http.StatusOK, "/v1/calls/release", "", api.ReleaseCalls{Hold: hold, Settled: true, AllLosses: true})
		s.want(http.StatusOK, "/v1/calls/release", "", api.ReleaseCalls{Hold: hold}) // a repeat unsettles nothing
		if left := get[api.Cluster](s, "/v1/cluster").CallsUnsettled; left != "" {
			s.t.Errorf("hold %s is still unsettled", left)
		}
		time.Sleep(time.Hour)
		s.wantTaken(901)
	})
}

// The first loss was rightly settled, but the second goes back to before the answer that settled it.
func TestLossThatUndoesASettlementOpensItsBooksAgain(t *testing.T) {
	afterEachLoss(t, func(s *shop, second loss) {
		late := order{Cents: 900, ByStranger: true, After: 5 * time.Minute}
		lose := byRestore(s)
		s.order("1", late)
		time.Sleep(6 * time.Minute)
		lose()
		s.order("1", late)
		s.release()
		lose = second(s)
		time.Sleep(6 * time.Minute)
		s.endOnlyCall("answer", "900")
		s.settle()
		lose()
		order := api.ReleaseCalls{Hold: s.Nodes[0].Calls().Hold, Settled: true}
		s.want(http.StatusConflict, "/v1/calls/release", "", order)
		s.release()
		s.onlyDoubt(api.KeyMayDiffer)
		s.wantTaken(900)
	})
}

// A table of version 12 has no place for the operator's word, and a timer none for the mark of later work.
func TestLateCallWaitsForAnOperatorAfterAReleaseAtVersion12(t *testing.T) {
	for name, upgradeAfter := range map[string]time.Duration{"before the upgrade": 2 * time.Minute, "after it": 0} {
		t.Run(name, func(t *testing.T) {
			inShopAt(t, 12, func(s *shop) {
				late := order{Cents: 900, ByStranger: true, After: time.Minute}
				lose := byRecovery(s)
				s.order("1", late)
				time.Sleep(2 * time.Minute)
				lose()
				s.order("1", late)
				word := api.ReleaseCalls{Hold: s.Nodes[0].Calls().Hold, Settled: true}
				s.want(http.StatusConflict, "/v1/calls/release", "", word)
				s.release()
				time.Sleep(upgradeAfter)
				s.wantTaken(900)
				for _, n := range s.Nodes {
					n.Config.ClusterVersion = journal.Version
				}
				s.restartAll(time.Second)
				time.Sleep(2 * time.Minute)
				s.wantTaken(900)
				s.onlyDoubt(api.KeyMayDiffer)
				s.endOnlyCall("answer", "900")

				s.order("2", order{Cents: 10, ByStranger: true, After: time.Second}) // news does not wait
				time.Sleep(5 * time.Second)
				s.wantTaken(910)
				s.settle()
			})
		})
	}
}

func TestFailedRetryLeavesACallItsDoubt(t *testing.T) {
	for name, version := range map[string]uint32{"parked at version 12": 12, "parked today": journal.Version} {
		t.Run(name, func(t *testing.T) {
			inShopAt(t, version, func(s *shop) {
				parked := s.loseAndRemake(order{Cents: 900})
				s.be(broken)
				for range 2 {
					s.post("/v1/parked/retry", "", api.Unpark{Actor: parked.Actor, ID: parked.ID})
					reason := s.onlyDoubt(api.KeyMayDiffer).Reason
					if strings.Count(reason, "the bank answered 503") != 1 {
						t.Errorf("the reason is %q", reason)
					}
				}
				s.be(sound)
				s.retry(parked)
				s.wantEndings("paid 900")
			})
		})
	}
}

// A host of version 12 has made the call after the release, and was upgraded before it tried it.
func TestCallThatAnOldHostMadeAfterTheReleaseMayRepeat(t *testing.T) {
	call := &pb.Timer{Call: &pb.Call{MadeMs: 2001}}
	for _, unsettled := range []bool{false, true} {
		if got := (journal.CallHold{ReleasedMs: 2000, Unsettled: unsettled}).MayRepeat(call); got != unsettled {
			t.Errorf("with unsettled books %t, it may repeat: %t", unsettled, got)
		}
	}
}

func TestClientsOwnAndNamedCallsLeaveAtTheRelease(t *testing.T) {
	afterEachLoss(t, func(s *shop, mark loss) {
		mark(s)()
		s.order("1", order{Cents: 1})
		s.order("2", order{Cents: 10, Name: "a", Global: true, ByStranger: true})
		s.order("3", order{Cents: 100, Name: "b", After: time.Millisecond})
		s.release()
		s.wantTaken(111)
	})
}

func TestRetryOfAnotherDoubtVouchesForNoErasure(t *testing.T) {
	inShop(t, func(s *shop) {
		byRestore(s)()
		s.order("1", order{Erase: true})
		s.order("2", order{Cents: 1, Alone: true, After: time.Millisecond})
		s.release()
		s.retry(s.onlyDoubt(api.KeyMayDiffer))
		s.order("3", order{Cents: 10})
		s.onlyDoubt(api.ErasedAnswer)
		s.wantTaken(1)
	})
}

func TestCallWithTwoDoubtsTellsOfBoth(t *testing.T) {
	inShop(t, func(s *shop) {
		byRestore(s)()
		s.order("1", order{Erase: true})
		s.order("2", order{Cents: 1, After: time.Millisecond})
		s.release()
		if reason := s.onlyDoubt(api.ErasedAnswer).Reason; !strings.Contains(reason, "under another key") {
			t.Errorf("the reason is %q", reason)
		}
	})
}

func TestNameThatVersion11LeftInDoubtWaitsForAnOperator(t *testing.T) {
	for name, erased := range map[string]bool{"erased": true, "not erased": false} {
		t.Run(name, func(t *testing.T) {
			inShop(t, func(s *shop) {
				s.be(forgetful)
				s.order("old", order{Name: "a", Cents: 300})
				s.endOnlyCall("skip", "")
				if erased {
					s.send("till/a/"+api.EraseMessage, "erase", struct{}{})
				}
				byVersion11(s)()
				s.release()
				s.be(sound)
				_, before := s.books()
				s.order("new", order{Name: "a", Cents: 900})
				s.onlyDoubt(api.OldName)
				s.endOnlyCall("skip", "") // which settles nothing
				s.order("newer", order{Name: "a", Cents: 300})
				parked := s.onlyDoubt(api.OldName)
				if _, after := s.books(); len(after) != len(before) {
					t.Fatal("a call has left under the old key")
				}
				s.retry(parked)
				endings := get[struct{ State till }](s, "/v1/actors/till/a").State.Endings
				if s.wantTaken(300); endings[len(endings)-1] != "paid 300" {
					t.Errorf("the calls have ended as %q", endings)
				}
			})
		})
	}
}

// The two pasts leave the same backup: calls were held since before the deadline, or only since after it.
func TestDeadlineThatAnUndatedHoldMayHavePausedWaitsForAnOperator(t *testing.T) {
	for name, heldFrom := range map[string]time.Duration{"paused": 0, "passed": 6 * time.Minute} {
		t.Run(name, func(t *testing.T) {
			inShop(t, func(s *shop) {
				s.be(unreachable)
				s.order("1", order{Cents: 1, Deadline: new(5 * time.Minute)})
				lose := byRestore(s)
				time.Sleep(heldFrom)
				lose()
				time.Sleep(6*time.Minute - heldFrom)
				byVersion11(s)()
				if call := s.onlyCall(); call.DeadlineMs != 0 {
					t.Errorf("the held call is said to have expired: %+v", call)
				}
				s.be(sound)
				s.release()
				parked := s.onlyDoubt(api.UndatedHold)
				s.wantTaken(0)
				s.wantEndings()
				s.retry(parked)
				s.wantEndings("paid 1")
			})
		})
	}
}

func TestDeadlinesNeedNoOperatorWhereAnUndatedHoldCannotMatter(t *testing.T) {
	t.Run("the backup's cluster had no loss", func(t *testing.T) {
		inShop(t, func(s *shop) {
			s.be(unreachable)
			s.order("1", order{Cents: 1, Deadline: new(time.Minute)})
			lose := byVersion11(s)
			time.Sleep(2 * time.Minute)
			lose()
			s.release()
			s.wantEndings("deadline, in doubt")
		})
	})
	t.Run("it has not passed, or was set later", func(t *testing.T) {
		inShop(t, func(s *shop) {
			byRestore(s)()
			s.order("1", order{Cents: 1, Deadline: new(time.Hour)})
			byVersion11(s)()
			s.release()
			s.be(unreachable)
			s.order("2", order{Cents: 10, Deadline: new(time.Minute)})
			time.Sleep(2 * time.Minute)
			s.wantEndings("paid 1", "deadline, in doubt")
		})
	})
}

func TestUndatedHoldNeverMovesADeadline(t *testing.T) {
	const made, deadline = 1000, 1100
	for _, c := range []struct {
		hold    journal.CallHold
		want    int64
		undated bool
	}{
		{journal.CallHold{}, deadline, false},
		{journal.CallHold{ReleasedMs: 900}, deadline, false},
		{journal.CallHold{ReleasedMs: 2000}, deadline, true},
		{journal.CallHold{HoldsMs: []int64{0, 1010, 1050}, ReleasedMs: 2000}, deadline + 950, true},
		{journal.CallHold{HoldsMs: []int64{0, 900, 1050}, ReleasedMs: 2000}, deadline + 950, false},
		{journal.CallHold{HoldsMs: []int64{0, 1500, 1500}, ReleasedMs: 2000}, deadline, true},
	} {
		call := &pb.Timer{Call: &pb.Call{CountedMs: made, DeadlineMs: deadline}}
		c.hold.CountTime(call, 2001)
		if got := c.hold.DeadlineMs(call); got != c.want || c.hold.Undated(call) != c.undated {
			t.Errorf("after %+v the deadline is %d, and undated is %t", c.hold, got, !c.undated)
		}
	}
}

func TestRestoreThatReleasesItsCallsLeavesTheBooksOpen(t *testing.T) {
	inShop(t, func(s *shop) {
		s.order("1", order{Cents: 900, ByStranger: true, After: time.Minute})
		store := s.backUp()
		time.Sleep(2 * time.Minute)
		s.powerOff()
		for _, n := range s.Nodes {
			n.FS = vfs.NewCrashableMem()
			n.Start()
		}
		time.Sleep(time.Second)
		_, err := backup.Restore(s.t.Context(), store, backup.Target{
			Cluster: &backup.Cluster{URLs: []string{s.Nodes[0].URL}, HTTP: s.HTTP}, Shape: api.Init{Nodes: 3},
			ReleaseCalls: true, Unsettled: true,
			Found: func(_ context.Context, request api.Init) error {
				s.want(http.StatusOK, "/v1/cluster/init", "", request)
				return nil
			},
		}, backup.Options{})
		s.Must(err)
		s.onlyDoubt(api.KeyMayDiffer)
		s.wantTaken(900)
	})
}
