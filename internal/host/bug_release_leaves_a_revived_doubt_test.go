package host_test

import (
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// The second x is news, which is parked for being like the first. The ledger goes back to then, after a release has applied it.
func TestBugReleaseLeavesARevivedDoubt(t *testing.T) {
	inStory(t, func(s *story) {
		s.set("a: x; b: x; c: y")
		survivor := s.copyOf(shop)
		s.play("a")
		s.recover(survivor)
		s.play("b")
		s.wantParked(1)
		survivor = s.copyOf(ledger)
		s.forgotten(pb.ScanQuestion_RELEASE)
		time.Sleep(time.Minute)
		s.want("after the first release", "x x")
		s.recover(survivor)
		s.forgotten(pb.ScanQuestion_RELEASE)
		s.play("c")
		time.Sleep(time.Minute)
		s.want("after the second release", "x x y")
	})
}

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

// Whatever became of the parked mail, the ledger goes back to when it was parked. An operator's verdict is lost, and no release may take its place.
func TestRevivedMailIsAppliedByAReleaseUnlessItWasJudged(t *testing.T) {
	for _, doubt := range []string{"same root", "alike", "untraced", "lost at both ends"} {
		for _, steps := range []string{
			"end back release", "end back retry", "end both release", "end back restore release", "end back failover release", "end back release back release",
			"end back retry back release", "skip end back release skip", "skip wait end both release skip", "retry wait end back release retry", "retry end back settle",
		} {
			t.Run(doubt+", "+steps, func(t *testing.T) {
				inStory(t, func(s *story) {
					survivor, end := s.parkNews(doubt)
					for step := range strings.FieldsSeq(steps) {
						switch step {
						case "end":
							end()
							time.Sleep(time.Minute)
						case "wait":
							time.Sleep(time.Minute)
						case "back", "both":
							survivors := []replica{survivor}
							if step == "both" {
								survivors = append(survivors, s.copyOf(shop))
							}
							s.recover(survivors...)
							time.Sleep(time.Minute)
							s.wantParked(1)
						case "release", "settle":
							s.forgotten(pb.ScanQuestion_RELEASE)
							if time.Sleep(time.Minute); step == "settle" {
								s.judge(func(string) bool { return false })
							}
						case "restore":
							s.restore()
						case "failover":
							s.failOver(ledger)
						case "skip":
							s.skipParked()
						case "retry":
							s.Must(s.unpark(s.wantParked(1)[0], false).err)
						}
					}
					s.play("c")
					time.Sleep(time.Minute)
					want, payments := "y z", 1
					if strings.HasPrefix(steps, "skip") {
						want, payments = "z", 0
					}
					if got := strings.TrimPrefix(strings.Join(s.done("1"), " "), "x "); got != want || s.payments() != payments {
						s.t.Errorf("the ledger has %q and %d payments, want %q and %d", got, s.payments(), want, payments)
					}
				})
			})
		}
	}
}

// Nothing says that the lost turn was no skip.
func TestRevivedMailStaysParkedIfItsSenderHasNoNotes(t *testing.T) {
	for _, why := range []string{"it was skipped before the upgrade", "the sender has forgotten the skip"} {
		t.Run(why, func(t *testing.T) {
			inStory(t, func(s *story) {
				if strings.Contains(why, "upgrade") {
					s.version.Store(journal.Baseline)
				}
				sender := s.copyOf(shop)
				survivor, end := s.parkNews("untraced")
				s.skipParked()
				end()
				time.Sleep(time.Minute)
				if s.version.Store(journal.Version); strings.Contains(why, "forgotten") {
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
