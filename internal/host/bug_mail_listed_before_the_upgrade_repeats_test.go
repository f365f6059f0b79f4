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
	s.version.Store(journal.Baseline)
	survivors := []replica{s.copyOf(shop), s.copyOf(away)}
	s.play("a")
	s.recover(survivors...)
	s.forgotten(pb.ScanQuestion_LIST)
	for step := range strings.FieldsSeq(steps) {
		switch step {
		case "upgrade":
			s.version.Store(journal.Version)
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
	for sender, course := range map[string]string{"the same actor": "x", "another shard": "2c>toX"} {
		for _, steps := range []string{"upgrade", "upgrade wait", "upgrade failover", "upgrade recover", "upgrade restore", "restore upgrade", "split upgrade", "upgrade wait split"} {
			t.Run(sender+", "+steps, func(t *testing.T) {
				inStory(t, func(s *story) {
					s.set("toX: x; b: x; c: news; a:" + course)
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
}

func TestNewsPassesOnceAListFromBeforeTheUpgradeIsReleasedOrStruckOff(t *testing.T) {
	for _, steps := range []string{
		"release upgrade", "release upgrade failover", "release split upgrade", "release upgrade restore", "release upgrade wait recover",
		"upgrade release", "upgrade release restore", "upgrade release recover", "a upgrade", "upgrade a", "upgrade wait a failover",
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
