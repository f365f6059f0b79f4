package host_test

import (
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// forgetBeforeTheUpgrade has two shards lose their turns for the task a, and then takes some steps.
func (s *story) forgetBeforeTheUpgrade(steps string) {
	s.atVersion11.Store(true)
	survivors := []replica{s.copyOf(shop), s.copyOf(away)}
	s.play("a")
	s.recover(survivors...)
	s.forgotten(pb.ScanQuestion_LIST)
	for step := range strings.FieldsSeq(steps) {
		switch step {
		case "upgrade":
			s.upgrade()
		case "release":
			s.forgotten(pb.ScanQuestion_RELEASE)
		case "failover":
			s.failOver(shop)
		case "split":
			s.split(shop)
		case "restore":
			s.restore()
		case "recover":
			s.recover(s.copyOf(shop))
		case "wait":
			time.Sleep(5 * time.Second)
		default:
			s.play(step)
		}
	}
}

func TestBugMailListedBeforeTheUpgradeRepeats(t *testing.T) {
	for _, steps := range []string{"upgrade", "upgrade wait", "upgrade failover", "upgrade recover", "upgrade restore", "restore upgrade", "split upgrade", "upgrade wait split"} {
		t.Run(steps, func(t *testing.T) {
			inStory(t, func(s *story) {
				s.set("a: x; b: x; c: news")
				s.forgetBeforeTheUpgrade(steps + " b")
				s.want("after the repeat", "x")
				s.skipParked()
				s.play("c")
				s.forgotten(pb.ScanQuestion_RELEASE)
				time.Sleep(time.Minute)
				s.want("after the release", "x news")
			})
		})
	}
}

func TestNewsPassesOnceAListFromBeforeTheUpgradeIsReleased(t *testing.T) {
	for _, steps := range []string{
		"release upgrade", "release upgrade failover", "release split upgrade", "release upgrade restore", "release upgrade wait recover",
		"upgrade release", "upgrade release restore", "upgrade release recover", "a upgrade release", "upgrade a release", "upgrade wait a failover release",
	} {
		t.Run(steps, func(t *testing.T) {
			inStory(t, func(s *story) {
				s.set("a: x; b: y")
				s.forgetBeforeTheUpgrade(steps + " b")
				s.want("in the end", "x y")
			})
		})
	}
}

// What was skipped was news, so the true repeat must take its place.
func TestSkipReservesMailThatWasListedBeforeTheUpgrade(t *testing.T) {
	inStory(t, func(s *story) {
		s.set("a: x; b: y")
		s.forgetBeforeTheUpgrade("upgrade b")
		s.skipParked()
		s.play("a")
		s.judge(func(string) bool { return false })
		s.want("in the end", "x x")
	})
}

// Both ends have lost y, whose call was made. It comes again while x is listed, and is rightly retried.
func TestRetryOfMailThatIsOnlyLikeListedMailKeepsItsKeys(t *testing.T) {
	for name, version := range map[string]uint32{"listed before the upgrade": journal.Baseline, "listed since": journal.Version} {
		t.Run(name, func(t *testing.T) {
			inStory(t, func(s *story) {
				s.version.Store(version)
				s.set("a: x; b: later>tick; tick: y; y: pay")
				sender := s.copyOf(shop)
				s.play("a")
				receiver := s.copyOf(ledger)
				s.play("b")
				s.recover(sender, receiver)
				s.forgotten(pb.ScanQuestion_LIST)
				s.upgrade()
				s.play("b")
				s.judge(func(string) bool { return false })
				if s.want("after the retry", "x y"); s.payments() != 1 {
					s.t.Errorf("one payment has %d keys", s.payments())
				}
			})
		})
	}
}
