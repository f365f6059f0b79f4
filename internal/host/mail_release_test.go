package host_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// An operator's release comes late, or again, when a second recovery has parked a repeat that nobody has seen.
func TestReleaseOfMailDoesNotOutlastItsRecovery(t *testing.T) {
	for _, release := range []pb.ScanQuestion_For{pb.ScanQuestion_RELEASE, pb.ScanQuestion_FORGET} {
		t.Run(release.String(), func(t *testing.T) {
			inStoryOf(t, 70*time.Second, func(s *story) {
				s.recover(s.copyOf(shop))
				_, seen := s.recovered(0)

				survivor := s.copyOf(shop)
				s.set("a: x")
				s.play("a")
				time.Sleep(5 * time.Minute) // so that it cannot be traced
				s.recover(survivor)
				s.play("a")
				s.wantParked(1)

				_, err := s.host.Load().Answer(s.t.Context(), &pb.ScanQuestion{For: release, Cursor: journal.CursorAt(0), History: uint64(seen)})
				if !api.HasCode(err, api.CodeConflict) {
					s.t.Errorf("the late release gave %v", err)
				}
				time.Sleep(time.Minute)
				s.want("after it", "x")
				s.wantForgotten("after it", 0, 1, 0)
			})
		})
	}
}

func TestLossesThatWereReleasedBeforeTheUpgradeStayReleased(t *testing.T) {
	for steps, lost := range map[string]int{
		"release upgrade restore":                0,
		"release upgrade wait recover":           0,
		"release upgrade wait lose":              2,
		"release upgrade wait lose restore":      2,
		"release split upgrade restore restore":  0,
		"upgrade restore":                        2,
		"upgrade release failover wait restore":  0,
		"upgrade release failover wait lose":     2,
		"release upgrade release wait lose wait": 2,
	} {
		t.Run(steps, func(t *testing.T) {
			inStory(t, func(s *story) {
				s.atVersion11.Store(true)
				for i, step := range strings.Fields("lose " + steps) {
					switch step {
					case "lose":
						survivor := s.copyOf(ledger)
						s.set(fmt.Sprint("fee", i, ": x y"))
						s.play(fmt.Sprint("fee", i))
						s.recover(survivor)
					case "release":
						s.forgotten(pb.ScanQuestion_RELEASE)
					case "upgrade":
						s.forgotten(pb.ScanQuestion_LIST) // which waits for the scans
						s.upgrade()
					case "restore":
						s.restore()
					case "recover":
						s.recover(s.copyOf(ledger))
					case "split":
						s.split(ledger)
					case "failover":
						s.failOver(ledger)
					case "wait":
						time.Sleep(5 * time.Second)
					}
				}
				untraced := 0
				if !strings.Contains(steps, "release") {
					untraced = 1
				}
				s.wantForgotten("in the end", 0, untraced, lost)
			})
		})
	}
}

// The ledger has lost x, and parked y behind that gap. The shop is then recovered, with the turn that sent y or without it.
func TestBugReleaseLeavesMailBehindAGap(t *testing.T) {
	for _, steps := range []string{"release", "keep release", "keep keep release", "lose release", "lose b release", "lose release b"} {
		t.Run(steps, func(t *testing.T) {
			inStory(t, func(s *story) {
				s.set("a: x; b: later>toY; toY: y; y: pay; c: z")
				survivor := s.copyOf(ledger)
				s.play("a")
				s.recover(survivor)
				survivor = s.copyOf(shop)
				s.play("b")
				for step := range strings.FieldsSeq(steps + " c") {
					switch step {
					case "keep":
						s.recover(s.copyOf(shop))
					case "lose":
						s.recover(survivor)
					case "release":
						s.wantParked(1)
						s.forgotten(pb.ScanQuestion_RELEASE)
					default:
						s.play(step)
					}
					time.Sleep(time.Minute)
				}
				if s.want("after the release", "y z"); s.payments() != 1 {
					s.t.Errorf("one payment has %d keys", s.payments())
				}
			})
		})
	}
}

// parkAlikeBehindAGap has the ledger lose one message and the shop forget x. The shop's timer then sends y.
func (s *story) parkAlikeBehindAGap(y string) {
	s.set("a: lost; b: x; c: later>tick; tick: y; d: later>tock; tock: z; z: pay; y:" + y)
	receiver := s.copyOf(ledger)
	s.play("a")
	s.recover(receiver)
	s.wantForgotten("after the first recovery", 0, 0, 1)
	sender := s.copyOf(shop)
	s.play("b")
	s.recover(sender)
	s.play("c")
}

func TestBugRetryBehindAGapParksMailAnew(t *testing.T) {
	inStory(t, func(s *story) {
		s.parkAlikeBehindAGap("pay")
		parked := s.wantParked(1)[0]
		if !strings.Contains(parked.Reason, "the same work in another form") || !strings.Contains(parked.Reason, "see what the services have been asked") {
			s.t.Errorf("the operator is not told of both doubts: %q", parked.Reason)
		}
		receiver := s.copyOf(ledger)
		time.Sleep(time.Second)
		s.Must(s.unpark(parked, false).err)
		time.Sleep(time.Minute)
		s.want("after the retry", "x y")

		// The retry gave new keys, so no release may take its turn again under the ordinary ones.
		s.recover(receiver)
		s.forgotten(pb.ScanQuestion_RELEASE)
		time.Sleep(time.Minute)
		if s.wantParked(1); s.payments() != 1 {
			s.t.Errorf("one payment has %d keys", s.payments())
		}
	})
}

// The gap was no reason to park y, so its retry says nothing of the calls of later mail.
func TestRetryOfAlikeMailThatLeadsToNothingLeavesAGapInDoubt(t *testing.T) {
	inStory(t, func(s *story) {
		s.parkAlikeBehindAGap("")
		s.Must(s.unpark(s.wantParked(1)[0], false).err)
		s.play("b d")
		s.want("after the retry", "x y")
		s.wantParked(1)
	})
}
