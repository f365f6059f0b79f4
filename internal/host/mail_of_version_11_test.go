package host_test

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// losses counts what the ledger lists as lost, unless it says that it cannot.
func (s *story) losses() (pieces int, known bool) {
	var list *pb.ScanAnswer
	s.retry(func() (err error) {
		question := &pb.ScanQuestion{For: pb.ScanQuestion_LIST, Cursor: journal.CursorAt(s.ranges[ledger].Start)}
		list, err = s.host.Load().Answer(s.t.Context(), question)
		return err
	})
	known = true
	for _, f := range list.Forgotten {
		if f.Kind == pb.Forgotten_LOST {
			pieces, known = pieces+int(f.Pieces), known && f.Pieces > 0
		}
	}
	return pieces, known
}

func (s *story) wantUnknownLoss(when string) {
	s.t.Helper()
	if pieces, known := s.losses(); known {
		s.t.Errorf("%s, the ledger is sure that it has lost %d messages", when, pieces)
	}
}

// Both recoveries come before the upgrade, and the repeat after it.
func TestShardThatVersion11RecoveredParksItsMailUntilARelease(t *testing.T) {
	for _, then := range []string{"nothing", "a failover", "a split", "a restore", "a recovery", "by way of version 12"} {
		t.Run(then, func(t *testing.T) {
			inStory(t, func(s *story) {
				s.recover(s.loseBeforeTheUpgrade())
				s.forgotten(pb.ScanQuestion_LIST)
				if then == "by way of version 12" {
					s.upgradeBy12()
				}
				switch s.upgrade(); then {
				case "a failover":
					s.failOver(shop)
				case "a split":
					s.split(shop)
				case "a restore":
					s.restore()
				case "a recovery":
					s.recover(s.copyOf(shop))
				}
				s.play("a")
				s.want("after the repeat", "")
				s.skipParked()
				s.play("b")
				if released := s.forgotten(pb.ScanQuestion_RELEASE); released[pb.Forgotten_LOST] != 1 {
					s.t.Errorf("the release was of %v", released)
				}
				s.failOver(shop)
				time.Sleep(time.Minute)
				s.want("after the release", "y")
				s.wantForgotten("after the release", 0, 0, 0)
			})
		})
	}
}

// The stop for the upgrade comes when the scan has listed x, and has yet to ask the last shard.
func TestScanThatVersion11BeganIsDoneAgain(t *testing.T) {
	inStory(t, func(s *story) {
		s.atVersion11.Store(true)
		s.set("a: x; b: y")
		survivor := s.copyOf(shop)
		s.play("a")
		s.askHook.Store(new(func(q *pb.ScanQuestion) error {
			if !q.Losses && journal.Cursor(q.Cursor).Slice() >= s.ranges[away].Start {
				return journal.ErrScanning
			}
			return nil
		}))
		s.recover(survivor)
		time.Sleep(5 * time.Second)
		s.upgrade()
		s.askHook.Store(nil)
		s.play("b")
		s.want("before the release", "x")
		s.wantForgotten("before the release", 1, 0, 0)
	})
}

// A new host must not take a scan of this version for one of version 11.
func TestFailoverLateInAScanListsNothingUntraced(t *testing.T) {
	inStory(t, func(s *story) {
		s.askHook.Store(new(func(q *pb.ScanQuestion) error {
			if q.For == pb.ScanQuestion_SENT {
				return journal.ErrScanning
			}
			return nil
		}))
		s.recover(s.copyOf(shop))
		s.copyOf(shop)
		s.askHook.Store(nil)
		s.wantForgotten("in the end", 0, 0, 0)
	})
}

// The receiver is erased at cluster version 11, and its sender recovered after the upgrade.
func TestSkipKeepsNoBodyOfMailThatVersion11Erased(t *testing.T) {
	for name, others := range map[string]string{"alone": "", "with a root that is listed": "2>other"} {
		t.Run(name, func(t *testing.T) {
			inStory(t, func(s *story) {
				hasSecret := func() bool { return bytes.Contains(s.rowsOf(s.all[ledger]), []byte("secret")) }
				s.atVersion11.Store(true)
				s.set("a: secret " + others)
				survivor := s.copyOf(shop)
				s.play("a")
				time.Sleep(time.Minute)
				s.Must(<-s.post(s.at("1"), api.EraseMessage, "erasure", struct{}{}))
				if time.Sleep(time.Minute); hasSecret() {
					t.Fatal("the story failed: the erasure has left the text")
				}
				s.upgrade()
				s.recover(survivor)
				s.set("a: secret")
				s.play("a")
				s.skipParked()
				s.forgotten(pb.ScanQuestion_RELEASE)
				if time.Sleep(time.Minute); hasSecret() {
					t.Error("the ledger's rows have the erased text again")
				}
			})
		})
	}
}

// Later mail passes a loss at cluster version 11. After the upgrade, the sender
// goes back to before the lost mail, and then the receiver to before its release.
func TestLossWithoutNumbersIsListedAgainAsUnknown(t *testing.T) {
	inStory(t, func(s *story) {
		s.atVersion11.Store(true)
		s.set("a: w x y; b: z")
		sender, receiver := s.copyOf(shop), s.copyOf(ledger)
		s.play("a")
		s.recover(receiver)
		s.wantForgotten("before the upgrade", 0, 0, 3)
		s.forgotten(pb.ScanQuestion_RELEASE)
		s.play("b")
		s.want("past the gap", "z")
		s.upgrade()
		time.Sleep(5 * time.Second)
		s.recover(sender)
		s.forgotten(pb.ScanQuestion_RELEASE)
		s.recover(receiver)
		s.wantUnknownLoss("with four messages missing")
		s.forgotten(pb.ScanQuestion_RELEASE)
		s.recover(s.copyOf(ledger))
		if pieces, known := s.losses(); pieces != 0 || !known {
			t.Errorf("the released loss is listed again, with %d messages", pieces)
		}
	})
}

// The backup does not say whether the operator has made up for the loss, so it is listed in both pasts.
func TestRestoreOfABackupOfVersion11ListsItsLossesReleasedOrNot(t *testing.T) {
	for name, released := range map[string]bool{"released": true, "not released": false} {
		t.Run(name, func(t *testing.T) {
			inStory(t, func(s *story) {
				s.loseBeforeTheUpgrade()
				if released {
					s.forgotten(pb.ScanQuestion_RELEASE)
				}
				s.restore()
				s.upgrade()
				time.Sleep(5 * time.Second)
				if pieces, _ := s.losses(); pieces != 1 {
					s.t.Errorf("%d messages are listed as lost", pieces)
				}
			})
		})
	}
}

// Version 11 noted neither strikes nor skips. The mail that follows the upgrade is counted again.
func TestCountThatRestsOnVersion11IsUnknown(t *testing.T) {
	for _, repeat := range []string{"x y", "skipped"} {
		t.Run(repeat, func(t *testing.T) {
			inStory(t, func(s *story) {
				s.atVersion11.Store(true)
				s.set("a: x y; b: z; c: p q")
				sender, early := s.copyOf(shop), s.copyOf(ledger)
				s.play("a")
				s.recover(sender)
				s.set("a:" + repeat)
				s.play("a")
				s.judge(func(name string) bool { return strings.Contains(repeat, name) })
				s.forgotten(pb.ScanQuestion_RELEASE)
				s.upgrade()
				s.play("b")
				late := s.copyOf(ledger)
				s.play("c")
				s.recover(late)
				if pieces, known := s.losses(); pieces != 2 || !known {
					s.t.Errorf("two later messages are counted as %d", pieces)
				}
				s.recover(early)
				s.wantUnknownLoss("back before the upgrade")
			})
		})
	}
}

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

// The shop forgets three messages before the upgrade. The ledger then goes back to when it had some of them.
func TestBugMailTracedBeforeTheUpgradeIsLostUnlisted(t *testing.T) {
	for _, steps := range []string{
		"upgrade", "upgrade wait", "upgrade failover", "upgrade wait split", "upgrade recover", "release upgrade", "upgrade release",
		"a upgrade", "upgrade a", "upgrade b", "upgrade a b c", "a b c upgrade",
	} {
		for kept, name := range []string{"none", "one", "two", "all"} {
			t.Run(steps+", keeps "+name, func(t *testing.T) {
				inStory(t, func(s *story) {
					s.atVersion11.Store(true)
					s.set("a: x; b: y; c: z")
					sender, receivers := s.copyOf(shop), []replica{s.copyOf(ledger)}
					for _, task := range []string{"a", "b", "c"} {
						s.play(task)
						receivers = append(receivers, s.copyOf(ledger))
					}
					s.recover(sender)
					s.wantForgotten("before the upgrade", 3, 0, 0)
					for step := range strings.FieldsSeq(steps) {
						switch step {
						case "upgrade":
							s.upgrade()
						case "wait":
							time.Sleep(5 * time.Second)
						case "failover":
							s.failOver(shop)
						case "split":
							s.split(shop)
						case "recover":
							s.recover(s.copyOf(shop))
						case "release":
							s.forgotten(pb.ScanQuestion_RELEASE)
						default:
							s.play(step)
						}
					}
					s.recover(receivers[kept])
					s.forgotten(pb.ScanQuestion_LIST)
					s.play("a b c")
					if lost, known := s.losses(); known != !strings.HasPrefix(steps, "a ") || known && lost != 3-kept {
						s.t.Errorf("%d pieces are listed as lost, and that is known: %v", lost, known)
					}
					untraced := 1 // which stands for the shard that version 11 recovered
					if strings.Contains(steps, "release") {
						untraced = 0
					}
					listed := s.forgotten(pb.ScanQuestion_LIST)
					if listed[pb.Forgotten_TRACED] > 0 || listed[pb.Forgotten_UNTRACED] != untraced {
						s.t.Errorf("the repeats have left %v", listed)
					}
					s.want("after the repeats", strings.Join([]string{"x", "y", "z"}[:kept], " "))
				})
			})
		}
	}
}
