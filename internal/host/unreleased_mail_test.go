package host_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// The second of two messages sends what both have gathered, in the order in which they came. The repeat has nothing in common with the listed piece.
func TestSharedWorkThatComesAgainInAnotherFormIsParked(t *testing.T) {
	for name, c := range map[string]struct{ first, again string }{
		"on the same route":    {"a+b", "b+a"},
		"to another actor":     {"a+b", "2c>second"},
		"from another actor":   {"0c>first", "b+a"},
		"from another shard":   {"2c>first", "b+a"},
		"by way of a question": {"a+b", "1?b+a"},
	} {
		for _, then := range []string{"nothing", "a split", "a restore", "a recovery"} {
			t.Run(name+", after "+then, func(t *testing.T) {
				inStory(t, func(s *story) {
					s.set("first: a+b; second: b+a; c: news; b:" + c.first)
					survivors := []replica{s.copyOf(shop), s.copyOf(away)}
					s.play("a b")
					s.recover(survivors...)
					switch s.forgotten(pb.ScanQuestion_LIST); then {
					case "a split":
						s.split(shop)
					case "a restore":
						s.restore()
					case "a recovery":
						s.recover(s.copyOf(shop))
					}
					s.set("b: ; a:" + c.again)
					s.play("b a")
					s.want("after the repeat", "a+b")
					s.skipParked()
					s.play("c")
					s.forgotten(pb.ScanQuestion_RELEASE)
					time.Sleep(time.Minute)
					s.want("after the release", "a+b news")
				})
			})
		}
	}
}

// The listed piece stays for years, and the operator's word must last as long.
func TestNewsPassesOnceTheListIsReleasedOrStruckOff(t *testing.T) {
	for _, steps := range []string{"b release", "b a", "release b", "release split b", "release restore b", "release recover b", "a b"} {
		t.Run(steps, func(t *testing.T) {
			inStory(t, func(s *story) {
				s.set("a: x; b: y")
				survivor := s.copyOf(shop)
				s.play("a")
				s.recover(survivor)
				for step := range strings.FieldsSeq(steps) {
					switch step {
					case "release":
						s.forgotten(pb.ScanQuestion_RELEASE)
					case "split":
						s.split(shop)
					case "restore":
						s.restore()
					case "recover":
						s.recover(s.copyOf(shop))
					default:
						s.play(step)
					}
				}
				time.Sleep(10 * time.Second)
				s.want("in the end", "x y")
			})
		})
	}
}

func TestOperatorIsToldWhileMailAwaitsARelease(t *testing.T) {
	inStory(t, func(s *story) {
		s.set("b: news")
		s.forgetOldMail("")
		s.play("b")
		holds, parked := s.host.Load().MailHolds(), s.wantParked(1)[0]
		if len(holds) != 1 || holds[0].Reason != api.HeldForRelease || parked.Doubt != api.Unreleased {
			s.t.Errorf("the host says %+v, and has parked %+v", holds, parked)
		}
		s.forgotten(pb.ScanQuestion_RELEASE)
		if holds := s.host.Load().MailHolds(); len(holds) > 0 {
			s.t.Errorf("after the release, the host says %+v", holds)
		}
	})
}

// The agent has parked news, which it must pass on. Its own handler would erase it meanwhile.
func TestHandlersErasureWaitsForMailThatAwaitsARelease(t *testing.T) {
	for by, course := range map[string]string{"a timer": "later>wipe", "other mail": "1>bounce"} {
		t.Run(by, func(t *testing.T) {
			inStory(t, func(s *story) {
				s.set("b: 2>onward; onward: news; bounce: 2>wipe; wipe: erase; leave:" + course)
				s.forgetOldMail("")
				s.play("b")
				s.Must(<-s.post(s.at("2"), "task", "leave", task{t.Name(), "leave"}))
				time.Sleep(10 * time.Minute)
				if s.wantParked(1); len(s.done("2")) == 0 {
					s.t.Error("the agent is erased before the release")
				}
				s.forgotten(pb.ScanQuestion_RELEASE)
				time.Sleep(time.Minute)
				if s.wantParked(0); !slices.Contains(s.done("1"), "news") || slices.Contains(s.done("2"), "leave") {
					s.t.Errorf("the ledger has %q, and the agent %q", s.done("1"), s.done("2"))
				}
			})
		})
	}
}

func TestRetriedMailMayEraseItsReceiver(t *testing.T) {
	inStory(t, func(s *story) {
		s.set("b: wipe; wipe: erase")
		s.forgetOldMail("")
		s.play("b")
		s.Must(s.unpark(s.wantParked(1)[0], false).err)
		s.want("after the retry", "")
	})
}

// Nothing says whether the lost turn will be taken again, so `keelhaul mail release` warns that such mail stays.
func TestParkedMailThatItsSenderForgetsOutlastsARelease(t *testing.T) {
	inStory(t, func(s *story) {
		s.set("b: news")
		s.forgetOldMail("")
		sender := s.copyOf(shop)
		s.play("b")
		s.recover(sender)
		s.forgotten(pb.ScanQuestion_RELEASE)
		time.Sleep(time.Minute)
		s.want("after the release", "old")
		s.Must(s.unpark(s.wantParked(1)[0], false).err)
		time.Sleep(time.Minute)
		s.want("after the retry", "old news")
	})
}
