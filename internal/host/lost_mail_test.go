package host_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// The shop loses the turns of a and b, and goes on. Then the ledger goes back, to before or after their mail.
func TestLostMailIsCountedAcrossItsSendersRecovery(t *testing.T) {
	for name, c := range map[string]struct {
		since         string
		before, after int
	}{
		"nothing since":        {"", 2, 0},
		"news":                 {"c d", 4, 2},
		"repeats":              {"a b", 2, 0},
		"news around a repeat": {"c a d", 4, 2},
	} {
		for back, lost := range []int{c.before, c.after} {
			t.Run(fmt.Sprint(name, ", copy ", back), func(t *testing.T) {
				inStory(t, func(s *story) {
					s.set("a: w; b: x; c: y; d: z")
					sender, receivers := s.copyOf(shop), []replica{s.copyOf(ledger)}
					s.play("a b")
					receivers = append(receivers, s.copyOf(ledger))
					s.recover(sender)
					s.forgotten(pb.ScanQuestion_RELEASE)
					s.play(c.since)
					s.recover(receivers[back])
					s.wantForgotten("after both", 2-strings.Count(c.since, "a")-strings.Count(c.since, "b"), 0, lost)
				})
			})
		}
	}
}

func TestLostMailThatWasJudgedIsToldApart(t *testing.T) {
	inStory(t, func(s *story) {
		s.set("a: x; b: y")
		sender := s.copyOf(shop)
		s.play("a")
		receiver := s.copyOf(ledger)
		s.recover(sender)
		s.forgotten(pb.ScanQuestion_RELEASE)
		s.set("a: changed")
		s.play("a b")
		s.judge(func(string) bool { return true })
		time.Sleep(time.Minute)
		s.recover(receiver)
		time.Sleep(5 * time.Second)
		list, err := s.host.Load().Answer(t.Context(), &pb.ScanQuestion{For: pb.ScanQuestion_LIST, Cursor: journal.CursorAt(s.ranges[ledger].Start)})
		if s.Must(err); len(list.Forgotten) != 1 || list.Forgotten[0].Pieces != 2 || list.Forgotten[0].Judged != 1 {
			t.Errorf("the list has %v", list.Forgotten)
		}
	})
}

// The ledger loses x and y. An operator makes up for them and releases, and z comes. Then the ledger goes back again.
func TestReleasedLossIsListedAgainOnlyIfItsMakingUpMayBeLost(t *testing.T) {
	const unlisted, listed, halfMadeUp, madeUp, released = 0, 1, 2, 3, 4
	for name, c := range map[string]struct {
		ledger   int
		shopToo  bool // goes back to before the release
		lost     uint64
		isMarked bool
	}{
		"with the release":           {ledger: released, lost: 1},
		"with the making up":         {ledger: madeUp, lost: 1},
		"with half of it":            {ledger: halfMadeUp, lost: 3, isMarked: true},
		"with the list":              {ledger: listed, lost: 3, isMarked: true},
		"from before the first loss": {ledger: unlisted, lost: 3, isMarked: true},
		"both ends miss the release": {ledger: madeUp, shopToo: true, lost: 2, isMarked: true},
	} {
		t.Run(name, func(t *testing.T) {
			inStory(t, func(s *story) {
				wantListed := func(pieces uint64, isMarked bool) {
					s.forgotten(pb.ScanQuestion_LIST) // which waits for the scans
					question := &pb.ScanQuestion{For: pb.ScanQuestion_LIST, Cursor: journal.CursorAt(s.ranges[ledger].Start)}
					list, err := s.host.Load().Answer(s.t.Context(), question)
					s.Must(err)
					if rows := list.Forgotten; len(rows) != 1 || rows[0].Pieces != pieces || rows[0].ListedBefore != isMarked {
						t.Errorf("the list has %v, and not %d that were listed before: %v", rows, pieces, isMarked)
					}
				}
				s.set("a: x; b: y; c: z")
				copies := []replica{s.copyOf(ledger)}
				s.play("a b")
				s.recover(copies[unlisted])
				wantListed(2, false)
				copies = append(copies, s.copyOf(ledger))
				for _, id := range []string{"for x", "for y"} {
					s.retry(func() error { return <-s.post(s.at("1"), "task", id, task{s.t.Name(), "amends"}) })
					copies = append(copies, s.copyOf(ledger))
				}
				survivors := []replica{s.copyOf(shop)}
				s.forgotten(pb.ScanQuestion_RELEASE)
				copies = append(copies, s.copyOf(ledger))
				s.play("c")
				if !c.shopToo {
					survivors = nil
				}
				s.recover(append(survivors, copies[c.ledger])...)
				wantListed(c.lost, c.isMarked)

				s.forgotten(pb.ScanQuestion_RELEASE)
				s.recover(s.copyOf(ledger))
				s.wantForgotten("after another release", 0, 0, 0)
			})
		})
	}
}

// Another turn has the position at which the release came, so the replica may lack the making up.
func TestReleaseIsTakenOverOnlyWithItsVeryTurn(t *testing.T) {
	inStory(t, func(s *story) {
		s.set("a: x")
		empty := s.copyOf(ledger)
		s.play("a")
		s.recover(empty)
		s.wantForgotten("at first", 0, 0, 1)
		listed := s.copyOf(ledger)
		s.retry(func() error { return <-s.post(s.at("1"), "task", "for x", task{s.t.Name(), "amends"}) })
		s.forgotten(pb.ScanQuestion_RELEASE)
		s.recover(listed)
		s.retry(func() error { return <-s.post(s.at("1"), "task", "news", task{s.t.Name(), "news"}) })
		s.recover(s.copyOf(ledger))
		s.wantForgotten("without the making up", 0, 0, 1)
	})
}

func TestLossIsNotReleasedUntilItsSenderHasNotedThat(t *testing.T) {
	inStory(t, func(s *story) {
		s.set("a: x")
		empty := s.copyOf(ledger)
		s.play("a")
		s.recover(empty)
		s.wantForgotten("at first", 0, 0, 1)
		s.askHook.Store(new(func(*pb.ScanQuestion) error { return errors.New("no answer") }))
		at := s.ranges[ledger].Start
		_, history := s.recovered(at)
		release := &pb.ScanQuestion{For: pb.ScanQuestion_RELEASE, Cursor: journal.CursorAt(at), History: uint64(history)}
		if _, err := s.host.Load().Answer(s.t.Context(), release); !api.HasCode(err, api.CodeUnavailable) {
			t.Errorf("the release gets %v", err)
		}
		s.wantForgotten("after it", 0, 0, 1)
	})
}

func TestMailThatIsParkedAgainIsNotLost(t *testing.T) {
	inStory(t, func(s *story) {
		s.set("a: x y; x: panic")
		s.play("a")
		time.Sleep(time.Minute)
		survivor := s.copyOf(ledger)
		s.set("x:")
		s.judge(func(string) bool { return false })
		time.Sleep(time.Minute)
		s.set("x: panic")
		s.recover(survivor)
		s.wantForgotten("with x parked again", 0, 0, 1)
	})
}

// Mail comes meanwhile, in the series of its sender's recovery, and passes the gap.
func TestListWaitsUntilAllLossesAreFound(t *testing.T) {
	inStory(t, func(s *story) {
		s.set("a: x; b: y; c: z")
		sender := s.copyOf(shop)
		s.play("a")
		receiver := s.copyOf(ledger)
		s.recover(sender)
		s.forgotten(pb.ScanQuestion_RELEASE)
		s.play("b")
		s.askHook.Store(new(func(q *pb.ScanQuestion) error {
			if q.For == pb.ScanQuestion_SENT {
				return errors.New("no answer")
			}
			return nil
		}))
		s.recover(receiver)
		s.play("c")
		_, err := s.host.Load().Answer(t.Context(), &pb.ScanQuestion{For: pb.ScanQuestion_LIST, Cursor: journal.CursorAt(s.ranges[ledger].Start)})
		if holds := s.host.Load().MailHolds(); !errors.Is(err, journal.ErrScanning) || len(holds) != 1 || holds[0].Reason != api.HeldForScan {
			t.Errorf("the list gets %v, and the host says %+v", err, holds)
		}
		s.askHook.Store(nil)
		s.want("meanwhile", "x z")
		s.wantForgotten("in the end", 1, 0, 1)
	})
}

// In each round the shop may lose that round's turns, and the ledger those of any number of rounds.
// Clients send some of the lost messages again, and an operator makes up for what is listed as lost.
func TestBooksBalanceThroughDrawnRecoveriesAndReleases(t *testing.T) {
	for seed := range uint64(*recoveryRuns / 2) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inStory(t, func(s *story) {
				r, fees := rand.New(rand.NewPCG(seed, 3)), 0
				var receivers []replica
				someAgain := func() {
					for range r.IntN(3) {
						s.play(fmt.Sprint("fee", 1+r.IntN(fees)))
					}
					time.Sleep(5 * time.Second)
				}
				for round := range 5 {
					sender := s.copyOf(shop)
					for range 1 + r.IntN(3) {
						fees, receivers = fees+1, append(receivers, s.copyOf(ledger))
						s.set(fmt.Sprintf("fee%d: charge%[1]d", fees))
						s.play(fmt.Sprint("fee", fees))
					}
					if r.IntN(3) > 0 {
						s.recover(sender)
					}
					if someAgain(); r.IntN(3) > 0 {
						receivers = receivers[:1+r.IntN(len(receivers))]
						s.recover(receivers[len(receivers)-1])
					}
					someAgain()
					for i := range s.forgotten(pb.ScanQuestion_RELEASE)[pb.Forgotten_LOST] {
						s.Must(<-s.post(s.at("1"), "task", fmt.Sprint(round, "/", i), task{t.Name(), "amends"}))
					}
					if done := s.done("1"); len(done) != fees {
						t.Fatalf("after round %d, %d fees are booked as %q", round, fees, done)
					}
				}
			})
		})
	}
}

// The work that b has done is lost, and a does it instead.
func TestMailThatComesAgainUnderAnotherRootIsParkedUntilARelease(t *testing.T) {
	for name, again := range map[string]string{"equal": "x", "by a timer": "later>toY"} {
		t.Run(name, func(t *testing.T) {
			inStory(t, func(s *story) {
				s.set("b: x; c: x; toY: y; a:" + again)
				survivor := s.copyOf(shop)
				s.play("b")
				s.recover(survivor)
				s.play("a")
				s.judge(func(string) bool { return true })
				s.play("c")
				s.want("before the release", "x")
				s.forgotten(pb.ScanQuestion_RELEASE)
				time.Sleep(10 * time.Second)
				s.want("after it", "x x")
			})
		})
	}
}

// The second recovery loses nothing, so the shop still has the piece that is parked.
func TestReleaseAppliesMailThatWasParkedBeforeASecondRecovery(t *testing.T) {
	for name, c := range map[string]struct {
		again, want string
		release     pb.ScanQuestion_For
	}{
		"like a listed piece": {"b c", "x x z", pb.ScanQuestion_RELEASE},
		"with a listed root":  {"a c", "x y z", pb.ScanQuestion_FORGET},
	} {
		t.Run(name, func(t *testing.T) {
			inStory(t, func(s *story) {
				s.set("a: x; b: x; c: z")
				survivor := s.copyOf(shop)
				s.play("a")
				s.recover(survivor)
				s.set("a: y")
				s.play(c.again)
				s.recover(s.copyOf(shop))
				time.Sleep(time.Minute)
				s.want("before the release", "x")
				s.wantParked(1)
				s.wantForgotten("before the release", 1, 0, 0)
				s.forgotten(c.release)
				time.Sleep(time.Minute)
				s.want("after it", c.want)
				s.wantParked(0)
			})
		})
	}
}

// Its number has gone to other mail, so the parked copy is the only one.
func TestParkedMailThatItsSenderHasLostOutlastsASecondRecovery(t *testing.T) {
	inStory(t, func(s *story) {
		s.set("a: x; b: x; c: z")
		survivor := s.copyOf(shop)
		s.play("a")
		s.recover(survivor)
		time.Sleep(time.Minute)
		survivor = s.cutOff(shop, func() { s.begin("c") })
		s.play("b")
		s.recover(survivor)
		s.judge(func(string) bool { return false })
		s.want("after the retry", "x x z")
		s.play("b")
		s.want("after the repeat", "x x z")
	})
}

// The mail of b is news, which an operator takes for the repeat of a's. One listed piece must not answer for both.
func TestSkipOfMailOfAnotherRootLosesNoTrueRepeat(t *testing.T) {
	for _, steps := range []string{"skip repeat", "skip wait repeat", "skip release repeat", "repeat skip", "retry repeat"} {
		t.Run(steps, func(t *testing.T) {
			inStory(t, func(s *story) {
				s.set("a: x; b: x")
				survivor := s.copyOf(shop)
				s.play("a")
				s.recover(survivor)
				s.play("b")
				parked, skipped := s.list(journal.ParkedList)[0], 0
				for step := range strings.FieldsSeq(steps) {
					switch step {
					case "skip":
						if err := s.unpark(parked, true).err; err == nil {
							skipped++
						} else if strings.HasPrefix(steps, step) {
							s.Must(err)
						}
					case "retry":
						s.Must(s.unpark(parked, false).err)
					case "wait":
						time.Sleep(time.Minute)
					case "release":
						s.forgotten(pb.ScanQuestion_RELEASE)
					case "repeat":
						s.Must(<-s.begin("a")[0])
					}
				}
				time.Sleep(time.Minute)
				if asked := s.judge(func(string) bool { return false }); len(asked) != skipped {
					s.t.Errorf("after %d skips, the operator was asked about %q", skipped, asked)
				}
				s.want("in the end", "x x")
			})
		})
	}
}

// An operator takes news for the repeat of x, and skips it. Whatever the shop knows of that, the true repeat must not be dropped as well.
func TestSkipHoldsBeforeItsSenderHearsOfItAndAfterItForgets(t *testing.T) {
	for kin, c := range map[string]struct{ news, repeat string }{"another root": {"b", "a"}, "the same root": {"a", "a"}} {
		for _, steps := range []string{
			"recover news skip",
			"recover copy news skip back",
			"recover news copy skip back",
			"copy recover news skip back",
			"recover copy news back skip",
			"recover copy news skip expire back",
			"erase recover copy news skip back",
			"erase recover news copy skip back",
			"erase copy recover news skip back",
		} {
			if c.news == "a" && strings.Contains(steps, "expire") {
				continue // its timer would send the repeat meanwhile
			}
			t.Run(kin+": "+steps, func(t *testing.T) {
				inStoryOf(t, 70*time.Second, func(s *story) {
					s.set("a: x; b: x; toX: x")
					steps, erased := strings.CutPrefix(steps, "erase ")
					if erased { // long ago, and it is in use again
						s.retry(func() error { return <-s.post(s.at("1"), api.EraseMessage, "erasure", struct{}{}) })
					}
					first := s.copyOf(shop)
					s.play("a")
					if c.news == "a" {
						s.set("a: y soon>toX")
					}
					var second replica
					for step := range strings.FieldsSeq(steps) {
						switch step {
						case "recover":
							s.recover(first)
						case "copy":
							if second = first; !strings.HasPrefix(steps, step) {
								time.Sleep(2 * time.Second)
								second = s.copyOf(shop)
								time.Sleep(time.Second)
							}
						case "news":
							s.play(c.news)
						case "skip":
							if !strings.Contains(steps, "back") {
								time.Sleep(soon - 5*time.Second - 50*time.Millisecond)
							}
							s.skipParked()
						case "expire":
							time.Sleep(5 * time.Minute)
						case "back":
							s.recover(second)
							time.Sleep(3 * time.Second)
						}
					}
					if erased && s.forgotten(pb.ScanQuestion_LIST)[1] != 0 {
						t.Error("the skip is listed as untraced, which parks all mail")
					}
					if erased && c.news == "b" && steps == "recover news copy skip back" {
						s.skipParked() // the shop has kept the news, and no body is left to know it by
					}
					s.set("a: x")
					s.play(c.repeat)
					time.Sleep(soon)
					s.judge(func(name string) bool { return name == "y" })
					s.want("once the repeat is retried in its place", "x x")
				})
			})
		}
	}
}

func (s *story) skipParked() {
	s.t.Helper()
	parked := s.list(journal.ParkedList)
	if len(parked) != 1 {
		s.t.Fatalf("%+v is parked, want one message", parked)
	}
	s.retry(func() error { return s.unpark(parked[0], true).err })
}

// The ledger keeps its erasure, and the shop loses the turn whose mail that had erased.
func TestRepeatOfErasedMailBringsNothingBack(t *testing.T) {
	for name, course := range map[string]string{"applied": "", "parked": "panic"} {
		t.Run(name, func(t *testing.T) {
			inStory(t, func(s *story) {
				s.set("a: secret; secret:" + course)
				survivor := s.copyOf(shop)
				s.play("a")
				time.Sleep(time.Minute)
				s.Must(<-s.post(s.at("1"), api.EraseMessage, "erasure", struct{}{}))
				s.set("secret:")
				s.recover(survivor)
				s.play("a")
				s.wantForgotten("after the recovery", 0, 1, 0)
				s.skipParked()
				s.forgotten(pb.ScanQuestion_RELEASE)
				time.Sleep(time.Minute)
				if bytes.Contains(s.rowsOf(s.all[ledger]), []byte("secret")) {
					t.Error("the ledger's rows have the erased text again")
				}
			})
		})
	}
}

// The ledger loses x, and then the shop loses the turn that sent it.
func TestLossesHoldWhenTheirSenderForgetsThem(t *testing.T) {
	for steps, want := range map[string]struct{ parked, lost int }{
		"forget a":                                        {1, 1},
		"release forget a":                                {1, 0},
		"forget forget a":                                 {1, 1},
		"forget restore a":                                {1, 1},
		"upgrade forget a":                                {1, 1},
		"upgrade release forget a":                        {1, 0},
		"upgrade restore forget a":                        {1, 1},
		"upgrade lose forget a":                           {1, 2},
		"upgrade release lose":                            {0, 1},
		"upgrade forget release lose":                     {0, 1},
		"forget rescan":                                   {0, 1},
		"release forget release lose":                     {0, 1},
		"forget release lose":                             {0, 1},
		"forget release lose release rescan":              {0, 0},
		"forget release lose release forget release lose": {0, 1},
	} {
		t.Run(steps, func(t *testing.T) {
			inStory(t, func(s *story) {
				s.set("a: x; b: y")
				if strings.Contains(steps, "upgrade") {
					s.atVersion11.Store(true)
				}
				sender, next := s.copyOf(shop), "a"
				for step := range strings.FieldsSeq("lose " + steps) {
					switch step {
					case "lose":
						receiver := s.copyOf(ledger)
						s.play(next)
						s.recover(receiver)
						next = "b"
					case "upgrade":
						s.upgrade()
						if !strings.Contains(steps, "upgrade release") {
							time.Sleep(time.Second)
						}
					case "forget":
						s.recover(sender)
					case "rescan":
						s.recover(s.copyOf(ledger))
					case "release":
						s.forgotten(pb.ScanQuestion_RELEASE)
					case "restore":
						s.restore()
					default:
						s.play(step)
					}
					s.forgotten(pb.ScanQuestion_LIST) // which waits for the scans
				}
				s.want("in the end", "")
				untraced := 0
				if strings.Contains(steps, "upgrade") && !strings.Contains(steps, "release") {
					untraced = 1
				}
				s.wantForgotten("in the end", 0, untraced, want.lost)
				s.wantParked(want.parked)
			})
		})
	}
}
