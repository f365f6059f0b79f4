package host_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/internal/replication"
)

// parkNews has the ledger park y for one of the shop's doubts. It returns a copy of the ledger from then, and what ends the doubt.
func (s *story) parkNews(doubt string) (survivor replica, end func()) {
	s.set("a: x; b: later>tick; tick: y; y: pay; c: z")
	end = func() { s.forgotten(pb.ScanQuestion_RELEASE) }
	sender, receiver, news := s.copyOf(shop), s.copyOf(ledger), "b"
	switch s.play("a"); doubt {
	case "same root":
		s.set("a: y")
		news, end = "a", func() { s.forgotten(pb.ScanQuestion_FORGET) }
	case "untraced":
		s.Must(<-s.post(s.at("1"), api.EraseMessage, "erasure", struct{}{}))
	case "lost at both ends":
		s.recover(receiver)
		s.forgotten(pb.ScanQuestion_RELEASE)
	}
	s.recover(sender)
	s.play(news)
	s.wantParked(1)
	survivor = s.copyOf(ledger)
	time.Sleep(time.Second)
	return survivor, end
}

// holdCalls has the shards hold their calls, as after a real recovery, while the result is true.
func (s *story) holdCalls() *atomic.Bool {
	held := new(atomic.Bool)
	synctest.Wait()
	s.host.Load().CallHold = func(replication.Descriptor) journal.CallHold { return journal.CallHold{Held: held.Load()} }
	return held
}

// wantVerdictAsked returns the one parked message.
func (s *story) wantVerdictAsked() api.Stuck {
	s.t.Helper()
	time.Sleep(time.Minute)
	parked := s.wantParked(1)[0]
	if parked.Doubt != api.NeedsVerdict || !strings.Contains(parked.Reason, "no release applies it") || slices.Contains(s.done("1"), "y") {
		s.t.Errorf("the ledger has %q, and %+v is parked", s.done("1"), parked)
	}
	return parked
}

// wantOnePaymentAtMost plays the operator's check of the books. The call of retried mail is parked, since
// it was made under the hold. It must leave by a retry if no lost turn has paid, and never by itself.
func (s *story) wantOnePaymentAtMost(lostTurnPaid, retried bool) {
	s.t.Helper()
	parked := s.list(journal.ParkedList)
	if retried != (len(parked) > 0) || len(parked) > 1 || retried && parked[0].Doubt != api.KeyMayDiffer {
		s.t.Fatalf("%+v is parked", parked)
	}
	if retried && !lostTurnPaid {
		s.Must(s.unpark(parked[0], false).err)
	}
	want := 0
	if retried || lostTurnPaid {
		want = 1
	}
	if s.payments() != want {
		s.t.Errorf("the payment has %d keys, want %d", s.payments(), want)
	}
}

// Whatever became of the parked mail, the ledger goes back to when it was parked. An operator's verdict may be lost, and no release may take its place.
func TestMailThatARecoveryFindsParkedNeedsANewVerdict(t *testing.T) {
	for _, doubt := range []string{"same root", "another root", "untraced", "lost at both ends"} {
		for _, steps := range []string{
			"end back release retry", "end back retry", "end both release retry", "end back restore release retry", "end back failover release retry",
			"end back release back release retry", "end back retry back release retry", "end back skip back release skip",
			"end sender back skip back release skip", "end back copy skip back release skip",
			"skip end back release skip", "skip wait end both release skip", "retry wait end back release retry", "retry end back release retry",
			"back end release retry", "back end skip", "both end release retry", "back sender end release skip", "restore end release retry",
		} {
			t.Run(doubt+", "+steps, func(t *testing.T) {
				inStory(t, func(s *story) {
					held := s.holdCalls()
					survivor, end := s.parkNews(doubt)
					for step := range strings.FieldsSeq(steps) {
						switch step {
						case "end":
							end()
							time.Sleep(time.Minute)
						case "wait":
							time.Sleep(time.Minute)
						case "copy":
							survivor = s.copyOf(ledger)
							time.Sleep(time.Second)
						case "sender":
							s.recover(s.copyOf(shop))
						case "back", "both":
							survivors := []replica{survivor}
							if step == "both" {
								survivors = append(survivors, s.copyOf(shop))
							}
							held.Store(true)
							s.recover(survivors...)
							s.wantVerdictAsked()
						case "release":
							s.forgotten(pb.ScanQuestion_RELEASE)
							s.wantVerdictAsked()
						case "restore":
							held.Store(true)
							s.restore()
						case "failover":
							s.failOver(ledger)
						case "skip":
							s.skipParked()
						case "retry":
							s.Must(s.unpark(s.wantParked(1)[0], false).err)
						}
					}
					held.Store(false)
					s.forgotten(pb.ScanQuestion_FORGET)
					s.play("c")
					time.Sleep(time.Minute)
					want := map[bool]string{true: "z", false: "y z"}[strings.HasSuffix(steps, "skip")]
					if got := strings.TrimPrefix(strings.Join(s.done("1"), " "), "x "); got != want {
						s.t.Errorf("the ledger has %q, want %q", got, want)
					}
					lostTurnPaid := strings.HasPrefix(steps, "end") || strings.HasPrefix(steps, "retry")
					s.wantOnePaymentAtMost(lostTurnPaid, want != "z")
				})
			})
		}
	}
}

// The doubt of a gap is the receiver's own, and its sender hears of no verdict.
func TestReleaseOverrulesNoLostVerdictBehindAGap(t *testing.T) {
	for name, meanwhile := range map[string]func(*story){
		"skip":  func(s *story) { s.judgeForTheGap(true) },
		"retry": func(s *story) { s.judgeForTheGap(false) },
	} {
		t.Run(name, func(t *testing.T) {
			inStory(t, func(s *story) {
				s.reviveBehindAGap(func() { meanwhile(s) })
				before := s.payments()
				s.forgotten(pb.ScanQuestion_RELEASE)
				if s.wantVerdictAsked(); s.payments() != before {
					s.t.Errorf("the release has paid for judged mail: %d keys, and not %d", s.payments(), before)
				}
			})
		})
	}
	t.Run("parked for the gap alone", func(t *testing.T) {
		inStory(t, func(s *story) {
			s.set("a: lost; c: later>tick; tick: y; y: pay")
			survivor := s.copyOf(ledger)
			s.play("a")
			s.recover(survivor)
			s.play("c")
			survivor = s.copyOf(ledger)
			time.Sleep(time.Second)
			s.skipParked()
			s.recover(survivor)
			s.forgotten(pb.ScanQuestion_RELEASE)
			s.wantVerdictAsked()
		})
	})
}

// Nothing says that the lost turn was no skip.
func TestRevivedMailStaysParkedIfItsSenderHasNoNotes(t *testing.T) {
	for _, why := range []string{"it was skipped before the upgrade", "the sender has forgotten the skip"} {
		t.Run(why, func(t *testing.T) {
			inStory(t, func(s *story) {
				if strings.Contains(why, "upgrade") {
					s.atVersion11.Store(true)
				}
				sender := s.copyOf(shop)
				survivor, end := s.parkNews("untraced")
				s.skipParked()
				end()
				time.Sleep(time.Minute)
				if s.upgrade(); strings.Contains(why, "forgotten") {
					s.recover(sender)
					s.play("c")
					end()
					time.Sleep(time.Minute)
				}
				s.recover(survivor)
				end()
				time.Sleep(time.Minute)
				if s.wantParked(1); s.payments() != 0 {
					s.t.Error("the skipped mail has been applied")
				}
			})
		})
	}
}

// The ledger loses w and x, and later y. The shop goes back to before some of them, and then the ledger to before one release or both.
func TestBugBothEndsForgetAListedLoss(t *testing.T) {
	for sent := range 3 {
		for back, lost := range []int{3, 1} {
			t.Run(fmt.Sprintf("the shop remembers %d, and the ledger %d releases", sent, back), func(t *testing.T) {
				inStory(t, func(s *story) {
					s.set("a: w; b: x; c: y")
					var senders, receivers []replica
					for _, round := range [][]string{{"a", "b"}, {"c"}} {
						receivers = append(receivers, s.copyOf(ledger))
						for _, name := range round {
							senders = append(senders, s.copyOf(shop))
							s.play(name)
						}
						s.recover(receivers[len(receivers)-1])
						s.forgotten(pb.ScanQuestion_RELEASE)
					}
					for range 2 {
						s.recover(senders[sent])
						s.forgotten(pb.ScanQuestion_RELEASE)
						s.recover(receivers[back])
						s.wantForgotten("with the release lost", 0, 0, lost)
					}
				})
			})
		}
	}
}

// A release ends the sender's doubt before it hears of the skip, which the receiver then loses.
func TestBugSkippedRepeatIsListedAsLost(t *testing.T) {
	for doubt, again := range map[string]string{"same root": "a: y", "alike": "b: x", "untraced": "a: x", "lost at both ends": "a: x"} {
		t.Run(doubt, func(t *testing.T) {
			inStory(t, func(s *story) {
				s.set("a: x")
				sender, receiver := s.copyOf(shop), s.copyOf(ledger)
				switch s.play("a"); doubt {
				case "untraced":
					s.Must(<-s.post(s.at("1"), api.EraseMessage, "erasure", struct{}{}))
				case "lost at both ends":
					s.recover(receiver)
					s.forgotten(pb.ScanQuestion_RELEASE)
				}
				s.recover(sender)
				s.forgotten(pb.ScanQuestion_LIST)
				receiver = s.copyOf(ledger)
				s.set(again)
				s.play(again[:1])
				s.skipParked()
				s.forgotten(pb.ScanQuestion_FORGET)
				time.Sleep(time.Minute)
				s.recover(receiver)
				s.forgotten(pb.ScanQuestion_LIST)
				list, err := s.host.Load().Answer(t.Context(), &pb.ScanQuestion{For: pb.ScanQuestion_LIST, Cursor: journal.CursorAt(s.ranges[ledger].Start)})
				if s.Must(err); len(list.Forgotten) != 1 || list.Forgotten[0].Pieces != 1 || list.Forgotten[0].Judged != 1 {
					t.Errorf("the list has %v", list.Forgotten)
				}
			})
		})
	}
}

// loseBeforeTheUpgrade has the ledger list x as lost, and returns a copy of the shop from before it sent that.
func (s *story) loseBeforeTheUpgrade() (sender replica) {
	s.atVersion11.Store(true)
	s.set("a: x; b: y")
	sender, receiver := s.copyOf(shop), s.copyOf(ledger)
	s.play("a")
	s.recover(receiver)
	s.wantForgotten("before the upgrade", 0, 0, 1)
	return sender
}

// The shop is out of reach from the upgrade until its recovery, so it gives the loss no number.
func TestBugUnnumberedLossIsAppliedAndStaysListed(t *testing.T) {
	inStory(t, func(s *story) {
		sender := s.loseBeforeTheUpgrade()
		s.askHook.Store(new(func(*pb.ScanQuestion) error { return errors.New("no answer") }))
		s.upgrade()
		time.Sleep(time.Second)
		s.recover(sender)
		s.askHook.Store(nil)
		s.play("a")
		s.want("after the repeat", "")
		s.wantForgotten("after the repeat", 0, 1, 1)
		s.skipParked()
		s.play("b")
		s.forgotten(pb.ScanQuestion_RELEASE)
		time.Sleep(time.Minute)
		s.want("after the release", "y")
		s.wantForgotten("after the release", 0, 0, 0)
	})
}
