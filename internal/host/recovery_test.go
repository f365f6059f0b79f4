package host_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/codec"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// A story has three shards. The shop is in the first, the ledger in the second, and what a task does is up to the test.
type story struct {
	*shards
	bank    outside
	ranges  []ident.Range
	courses sync.Map // by task
}

var stories sync.Map // by name, for the handlers

const shop, ledger, away = 0, 1, 2

const soon = 20 * time.Second

// task is noted, and then takes its course. That is a list of words:
//
//	x          mails the task x to the ledger
//	2a>x       mails it to actor a of shard 2, whose key is made up if that is ?
//	2a?x       asks that actor to do it
//	later>x    sets a timer for it, under a name that is made up
//	soon>x     sets one that takes 20 s
//	beat>x     sets one that repeats every 10 s
//	pay        calls the bank, always for the same
//	nap        takes a second
//	erase      erases the actor
//	panic
type task struct{ Story, Name string }

type clerk struct{ Done []string }

func (m task) Apply(t *actor.Turn[clerk]) error {
	found, _ := stories.Load(m.Story)
	s := found.(*story)
	t.State.Done = append(t.State.Done, m.Name)
	course, _ := s.courses.LoadOrStore(m.Name, "")
	for word := range strings.FieldsSeq(course.(string)) {
		switch to, name, directed := strings.Cut(word, ">"); {
		case word == "pay":
			actor.Call(t, actor.Service[string, string]("bank"), "it", taskOver{})
		case word == "nap":
			time.Sleep(time.Second)
		case word == "erase":
			t.Erase()
		case word == "panic":
			panic("as asked")
		case to == "later":
			t.SetTimer(fmt.Sprint(rand.Uint64()), 100*time.Millisecond, task{m.Story, name})
		case to == "soon":
			t.SetTimer("soon", soon, task{m.Story, name})
		case to == "beat":
			t.RepeatTimer("beat", t.Now().Add(10*time.Second), 10*time.Second, task{m.Story, name})
		case directed:
			actor.Send(t, actor.Key[clerk](s.at(to).Key), task{m.Story, name})
		case strings.Contains(word, "?"):
			to, name, _ = strings.Cut(word, "?")
			actor.Ask(t, actor.Key[clerk](s.at(to).Key), askedTask{task{m.Story, name}}, time.Minute, taskOver{"answer to " + name})
		default:
			actor.Send(t, actor.Key[clerk](s.at("1").Key), task{m.Story, word})
		}
	}
	return nil
}

type passingTask struct{ task }

type askedTask struct{ Task task }

func (m askedTask) Answer(t *actor.Turn[clerk]) (string, error) { return "", m.Task.Apply(t) }

type taskOver struct{ Note string }

func (m taskOver) Resume(t *actor.Turn[clerk], _ string, err error) error {
	if m.Note != "" && err == nil {
		t.State.Done = append(t.State.Done, m.Note)
	}
	return nil
}

var clerkTypes = []actor.Definition{actor.Define("clerk", actor.On[task]("task"), actor.On[passingTask]("passing", actor.ForgetID),
	actor.OnQuestion[askedTask]("asked"), actor.OnAnswer[taskOver]("over"))}

func inStory(t *testing.T, tell func(*story)) { inStoryOf(t, time.Hour, tell) }

func inStoryOf(t *testing.T, retention time.Duration, tell func(*story)) {
	inShards(t, 3, 1, func(shards *shards) {
		s := &story{shards: shards}
		for _, log := range s.all {
			s.ranges = append(s.ranges, log.desc.Range)
		}
		stories.Store(t.Name(), s)
		s.t.Cleanup(func() { stories.Delete(t.Name()) })
		s.retention = retention
		s.start(clerkTypes, s.bank.provide("bank", actor.Limits{}, succeed))
		tell(s)
	})
}

func (s *story) at(name string) ident.Actor {
	label := strings.ReplaceAll(name[1:], "?", fmt.Sprint(rand.Uint64()))
	return ident.Actor{Type: "clerk", Key: keyIn(s.ranges[name[0]-'0'], "clerk", label)}
}

// set takes courses in the form "a: x y; x: pay".
func (s *story) set(courses string) {
	for course := range strings.SplitSeq(courses, ";") {
		name, words, _ := strings.Cut(course, ":")
		s.courses.Store(strings.TrimSpace(name), words)
	}
}

// begin sends the shop some tasks, each under its name as an id. The id of one that begins with ~ expires.
func (s *story) begin(names string) (answers []<-chan error) {
	for name := range strings.FieldsSeq(names) {
		message := map[bool]string{false: "task", true: "passing"}[name[0] == '~']
		answers = append(answers, s.post(s.at("0"), message, name, task{s.t.Name(), name}))
	}
	return answers
}

func (s *story) play(names string) {
	for name := range strings.FieldsSeq(names) {
		s.retry(func() error { return <-s.begin(name)[0] })
	}
	time.Sleep(5 * time.Second)
}

// done is the tasks that an actor has noted.
func (s *story) done(name string) []string {
	var c clerk
	s.state(s.at(name), &c)
	return c.Done
}

func (s *story) want(when, tasks string) {
	s.t.Helper()
	if got := strings.Join(s.done("1"), " "); got != tasks {
		s.t.Errorf("%s, the ledger has %q, want %q", when, got, tasks)
	}
}

func (s *story) wantForgotten(when string, traced, untraced, lost int) {
	s.t.Helper()
	if got := s.forgotten(pb.ScanQuestion_LIST); got != [3]int{traced, untraced, lost} {
		s.t.Errorf("%s, the traced, untraced and lost pieces are %v, want %v", when, got, [3]int{traced, untraced, lost})
	}
}

func (s *story) payments() int {
	_, keys, _ := s.bank.seen()
	return keys
}

// judge plays an operator until nothing is parked, and returns the tasks that it was asked about.
func (s *story) judge(repeats func(name string) bool) (asked []string) {
	for range 100 {
		time.Sleep(5 * time.Second)
		parked := s.list(journal.ParkedList)
		if len(parked) == 0 {
			break
		}
		a, _ := ident.ParseActor(parked[0].Actor)
		whole, err := s.host.Load().Parked(s.t.Context(), a, parked[0].ID)
		s.Must(err)
		var m task
		s.Must(json.Unmarshal(whole.Body, &m))
		asked = append(asked, m.Name)
		s.Must(s.unpark(parked[0], repeats(m.Name)).err)
	}
	return asked
}

func (s *story) skipWhatCame(name string) bool { return slices.Contains(s.done("1"), name) }

// The shop loses the turn for a, or keeps another in its place. Each task that reaches the ledger needs a payment of its own.
// What follows a bar in the lost turn never arrives.
func TestMailOfATurnThatIsLostOrReplacedIsAppliedOnce(t *testing.T) {
	many := "b c d e f g h i j k l m n o p q r s t u v w"
	for name, c := range map[string]struct{ lost, again, want, asked string }{
		"the same":                          {"x", "x", "x", ""},
		"many, in another order":            {many + " x", "x " + many, many + " x", ""},
		"one, and then two equal":           {"x", "x x", "x x", ""},
		"two equal, and then three":         {"x x", "x x x", "x x x", ""},
		"one, and then another behind it":   {"x", "x y", "x y", ""},
		"one, and then another before it":   {"y", "x y", "y x", ""},
		"two, and then one between them":    {"x z", "x y z", "x z y", ""},
		"two, and then one":                 {"y x", "y", "y x", ""},
		"one, and then another instead":     {"x", "y", "x y", "y"},
		"two, and then one and another":     {"y x", "y z", "y x z", "z"},
		"by timers with other names":        {"later>toX", "later>toX", "x", ""},
		"by a timer, and then at once":      {"later>toX", "x", "x", ""},
		"news overtakes a repeat":           {"x", "y later>toX", "x y", ""},
		"by way of the same actor":          {"2b>toX", "2b>toX", "x", ""},
		"by way of a made-up actor":         {"2?>toX", "2?>toX", "x", "toX"},
		"by way of another of a pool":       {"2b>toX", "2c>toX", "x", "toX"},
		"direct, and then by way of one":    {"x", "2b>toX", "x", "toX"},
		"by way of one, and then direct":    {"2b>toX", "x", "x", "x"},
		"by way of one that is lost too":    {"0?>toX", "0?>toX", "x", "toX"},
		"by a long way, and then another":   {"2?>far", "later>near", "x", "toX"},
		"one of two came, and is now alone": {"y | x", "y", "y", ""},
		"one of two came, and is now first": {"y | x", "y z", "y z", ""},
		"one of three came, and no change":  {"y | x z", "z y x", "y z x", ""},
		"a question is asked again":         {"1?x", "1?x", "x", ""},
	} {
		for _, kept := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", kept ", kept), func(t *testing.T) {
				inStory(t, func(s *story) {
					s.set("toX: x; near: 2?>toX; far: 2?>further; further: 2?>near; x: pay; y: pay; z: pay; a:" + c.again)
					survivor := s.cutOff(shop, func() {
						if kept {
							s.begin("a")
						}
					})
					came, rest, cut := strings.Cut(c.lost, "|")
					if s.set("a:" + came + rest); cut {
						s.arrives.Store(uint64(len(strings.Fields(came))))
					}
					s.play("a")
					s.recover(survivor)
					s.set("a:" + c.again)
					s.play("a")
					asked := s.judge(func(name string) bool { return name == "toX" || s.skipWhatCame(name) })
					s.want("in the end", c.want)
					if due := strings.Count(c.want, "x") + strings.Count(c.want, "y") + strings.Count(c.want, "z"); s.payments() != due || strings.Join(asked, " ") != c.asked {
						s.t.Errorf("%d payments were due and %d made, and the operator was asked about %q, want %q", due, s.payments(), asked, c.asked)
					}
				})
			})
		}
	}
}

// The repeat begins in a later turn, behind other work, and takes another course through actors whose keys are made up.
func TestRepeatIsParkedWhateverItsCourse(t *testing.T) {
	inStory(t, func(s *story) {
		survivor := s.copyOf(shop)
		s.set("a: 0?>toX; toX: x")
		s.play("a")
		s.recover(survivor)
		s.set("a: 0?>other later>b; b: 0?>c; c: 0?>toX")
		s.play("a")
		s.judge(func(name string) bool { return name == "x" })
		s.want("after the repeat", "x")
	})
}

// Neither end remembers the mail from the shop to the agent, so only the agent's shard finds anything.
func TestRootsAreKnownToShardsOfAnotherRecovery(t *testing.T) {
	inStory(t, func(s *story) {
		first, second := s.copyOf(away), s.copyOf(shop)
		s.set("a: 2?>toX; toX: x")
		s.play("a")
		s.recover(first)
		time.Sleep(time.Minute)
		s.recover(second)
		s.set("a: 1?>toX")
		s.play("a")
		s.split(shop)
		time.Sleep(time.Minute)
		s.want("after the repeat", "x")
		s.wantParked(1)
	})
}

// Each history is up to two turns of the shop. Those with x and y are for one id, ~r is for one that expires, and q is answered too late.
func TestLostAndKeptTurnsInEveryOrder(t *testing.T) {
	turns, histories := []string{"q", "x", "y", "y x", "~r"}, [][]string{nil}
	taken := func(history []string, turn string) bool {
		return slices.ContainsFunc(history, func(other string) bool {
			return other == turn || strings.ContainsAny(other, "xy") && strings.ContainsAny(turn, "xy")
		})
	}
	for i := 0; len(histories[i]) < 2; i++ {
		for _, turn := range turns {
			if !taken(histories[i], turn) {
				histories = append(histories, append(slices.Clone(histories[i]), turn))
			}
		}
	}
	// Each pair of histories has a shop and a ledger of its own.
	inStory(t, func(s *story) {
		each := func(history func(lost, kept []string) []string) {
			for i, lost := range histories {
				for j, kept := range histories {
					for _, turn := range history(lost, kept) {
						key, message, id, course := fmt.Sprint(i, "/", j), "task", "a", ""
						if turn == "q" {
							s.set(fmt.Sprintf("q%s: 0%s?asked", key, key))
							s.post(s.at("1"+key), "task", fmt.Sprint(rand.Uint64()), task{t.Name(), "q" + key})
							continue
						} else if turn == "~r" {
							message, id = "passing", "r"
						}
						for line := range strings.FieldsSeq(turn) {
							course += " 1" + key + ">" + line
						}
						s.set(id + key + ":" + course)
						s.post(s.at("0"+key), message, id, task{t.Name(), id + key})
					}
				}
			}
			time.Sleep(time.Second)
		}
		survivor := s.cutOff(shop, func() { each(func(_, kept []string) []string { return kept }) })
		each(func(lost, _ []string) []string { return lost })
		time.Sleep(time.Minute)
		s.wantParked(0)
		s.recover(survivor)
		time.Sleep(time.Second)
		again := func(_, kept []string) []string {
			return slices.DeleteFunc([]string{"y x", "~r"}, func(turn string) bool { return taken(kept, turn) })
		}
		each(again)
		for time.Sleep(time.Minute); len(s.list(journal.ParkedList)) > 0; time.Sleep(time.Minute) {
			for _, p := range s.list(journal.ParkedList) {
				a, _ := ident.ParseActor(p.Actor)
				whole, err := s.host.Load().Parked(s.t.Context(), a, p.ID)
				var m task
				var c clerk
				s.Must(errors.Join(err, json.Unmarshal(whole.Body, &m)))
				s.state(a, &c)
				s.Must(s.unpark(p, slices.Contains(c.Done, m.Name)).err)
			}
		}
		for i, lost := range histories {
			for j, kept := range histories {
				sent, done := strings.Join(slices.Concat(lost, kept, again(lost, kept)), " "), s.done(fmt.Sprint("1", i, "/", j))
				for _, line := range []string{"x", "y", "~r"} {
					if n := len(slices.DeleteFunc(slices.Clone(done), func(d string) bool { return d != line })); n != min(strings.Count(sent, line), 1) {
						s.t.Errorf("with %q lost and %q kept, the ledger has %q", lost, kept, done)
					}
				}
			}
		}
	})
}

// The kept turn is an answer that is still awaited, and a lost turn's mail has had its number.
func TestKeptAnswerIsAppliedOnce(t *testing.T) {
	inStory(t, func(s *story) {
		s.set("ask: 0?q; a: x")
		survivor := s.cutOff(shop, func() {
			s.Must(<-s.post(s.at("1"), "task", "ask", task{t.Name(), "ask"}))
			time.Sleep(100 * time.Millisecond)
			s.set("q: panic")
		})
		s.play("a")
		s.recover(survivor)
		s.play("a")
		s.want("after the recovery", "ask x answer to q")
	})
}

func TestParkedRepeatWaitsForAnOperatorAlone(t *testing.T) {
	inStory(t, func(s *story) {
		survivor := s.copyOf(shop)
		s.set("a: fee1 total1; b: new")
		s.play("a")
		s.recover(survivor)
		s.set("a: fee2 total2")
		s.play("a b")
		s.failOver(ledger)
		s.failOver(shop)
		time.Sleep(6 * time.Minute)
		s.forgotten(pb.ScanQuestion_RELEASE)
		time.Sleep(time.Minute)
		s.want("after new hosts, and a release of what is not traced", "fee1 total1")
		s.judge(func(name string) bool { return name == "fee2" })
		s.want("after a skip and a retry", "fee1 total1 total2 new")
	})
}

// What comes of mail that an operator has called news repeats nothing, though its receiver has lost an equal turn.
func TestMailThatIsRetriedAsNewsIsNotDroppedFurtherOn(t *testing.T) {
	inStory(t, func(s *story) {
		survivors := []replica{s.copyOf(shop), s.copyOf(away)}
		s.set("a: 2b>first; first: x; second: x; x: pay")
		s.play("a")
		s.recover(survivors...)
		s.set("a: 2b>second")
		s.play("a")
		s.judge(func(string) bool { return false })
		if s.want("after the retries", "x x"); s.payments() != 2 {
			s.t.Errorf("two payments have %d keys", s.payments())
		}
	})
}

// The operator has taken one piece for the repeat of the lost one. So the next, though equal to that, is not dropped for it too.
func TestNothingIsDroppedForAPieceThatAnOperatorMayHaveCounted(t *testing.T) {
	inStory(t, func(s *story) {
		s.set("a: beat>tick; tick: x")
		s.play("a")
		survivor := s.copyOf(shop)
		time.Sleep(6 * time.Second)
		s.set("tick: changed")
		s.recover(survivor)
		time.Sleep(time.Second)
		s.set("tick: x")
		s.Must(s.unpark(s.wantParked(1)[0], true).err)
		time.Sleep(10 * time.Second)
		s.Must(s.unpark(s.wantParked(1)[0], false).err)
		s.want("after two beats", "x x")
	})
}

func TestBeatsGoOnOnceTheLostOnesAreStruckOff(t *testing.T) {
	inStory(t, func(s *story) {
		s.set("a: beat>tick; tick: x")
		s.play("a")
		survivor := s.copyOf(shop)
		time.Sleep(30 * time.Second)
		s.recover(survivor)
		time.Sleep(time.Minute)
		if beats, heard := len(s.done("0"))-1, len(s.done("1")); beats != heard || beats < 6 {
			s.t.Errorf("%d beats were heard as %d", beats, heard)
		}
		s.wantParked(0)
		s.wantForgotten("then", 0, 0, 0)
	})
}

// The list is kept for as long as it takes, though the history from which it was made is not.
func TestRepeatIsKnownLongAfterTheRecovery(t *testing.T) {
	inStoryOf(t, 70*time.Second, func(s *story) {
		survivor := s.copyOf(shop)
		s.set("a: x y; b: z; x: pay")
		s.play("a b")
		s.recover(survivor)
		time.Sleep(5 * time.Minute)
		s.wantForgotten("before the repeats", 3, 0, 0)
		s.set("a: x y x")
		s.play("b a")
		if s.want("after them", "x y z x"); s.payments() != 2 {
			s.t.Errorf("two payments have %d keys", s.payments())
		}
		s.wantForgotten("after them", 0, 0, 0)
	})
}

func TestAllMailIsParkedUntilAReleaseIfSomeCannotBeTraced(t *testing.T) {
	for name, lose := range map[string]func(*story){
		"its history has expired": func(s *story) {
			s.play("a")
			time.Sleep(5 * time.Minute)
		},
		"it has no root": func(s *story) { s.relayInherited(1, "x", app.RandomCause(rand.New(rand.NewPCG(1, 0)))) },
	} {
		t.Run(name, func(t *testing.T) {
			inStoryOf(t, 70*time.Second, func(s *story) {
				survivor := s.copyOf(shop)
				s.set("a: x; b: y; c: 2b>toZ; toZ: z")
				lose(s)
				s.recover(survivor)
				s.play("a b c")
				s.split(shop)
				time.Sleep(10 * time.Minute)
				s.want("before the release", "x")
				s.wantForgotten("before the release", 0, 1, 0)
				if holds := s.host.Load().MailHolds(); len(holds) != 2 || holds[0].Reason != api.HeldForRelease {
					s.t.Errorf("the host says %+v", holds)
				}
				repeat := slices.IndexFunc(s.wantParked(2), func(p api.Stuck) bool { return p.Actor == s.at("1").String() })
				s.Must(s.unpark(s.wantParked(2)[repeat], true).err)
				s.forgotten(pb.ScanQuestion_RELEASE)
				time.Sleep(10 * time.Second)
				if done := s.done("1"); !slices.Equal(slices.Sorted(slices.Values(done)), []string{"x", "y", "z"}) || len(s.host.Load().MailHolds()) > 0 {
					s.t.Errorf("after the release, the ledger has %q and the host says %+v", done, s.host.Load().MailHolds())
				}
			})
		})
	}
}

// relayInherited delivers the ledger a task from the shop, as an earlier cluster version would have saved it.
func (s *story) relayInherited(number uint64, name string, cause app.Cause) {
	body, err := json.Marshal(task{s.t.Name(), name})
	s.Must(err)
	s.receive(s.at("0"), s.at("1"), &pb.Mail{Number: number, Message: "task", Body: body, Cause: cause})
}

// After a recovery, only an operator can tell an id's second use from its first, taken again. Each use is paid for.
func TestUseOfAnIDThatExpiresIsNeverDropped(t *testing.T) {
	inStoryOf(t, 70*time.Second, func(s *story) {
		s.set("~a: x; ~b: y; x: pay")
		s.play("~a ~b")
		time.Sleep(5 * time.Minute)
		survivor := s.copyOf(shop)
		s.play("~a")
		s.recover(survivor)
		s.forgotten(pb.ScanQuestion_RELEASE)
		s.play("~b ~a")
		asked := s.judge(func(string) bool { return true })
		time.Sleep(5 * time.Minute)
		s.play("~a")
		asked = append(asked, s.judge(func(string) bool { return false })...)
		if s.want("after three uses", "x y x y x"); s.payments() != 3 || len(asked) != 2 {
			s.t.Errorf("three payments have %d keys, and the operator was asked about %q", s.payments(), asked)
		}
	})
}

// The survivor has not heard that its last mail was delivered.
func TestRecoveryThatLosesNoTurnParksNothing(t *testing.T) {
	inStory(t, func(s *story) {
		s.set("a: x x 2?>toY; ~b: z; toY: y")
		for _, answer := range s.begin("a ~b") {
			s.Must(<-answer)
		}
		time.Sleep(100 * time.Millisecond)
		s.recover(s.failOver(shop))
		s.set("c: w")
		s.play("c")
		if done := slices.Sorted(slices.Values(s.done("1"))); strings.Join(done, " ") != "w x x y z" {
			s.t.Errorf("the ledger has %q", done)
		}
		s.wantForgotten("then", 0, 0, 0)
	})
}

// The ledger has lost the turns of 2, 3 and 4, and the shop still has 3 and 4. Their calls must not be made
// under new keys, and those of 5 and 6, which are equal, must not get the keys of any others.
func TestMailBehindAGapWaitsIfItWouldCall(t *testing.T) {
	for _, release := range []bool{false, true} {
		t.Run(fmt.Sprint("release ", release), func(t *testing.T) {
			inStory(t, func(s *story) {
				s.set("a: 1 beat>tick; 1: pay; 2: pay; 3: pay; 4: pay; 5: pay; 6: pay")
				s.play("a")
				survivor := s.copyOf(ledger)
				s.set("tick: 2")
				time.Sleep(10 * time.Second)
				s.set("tick: quiet 3 4")
				for len(s.done("1")) < 5 {
					time.Sleep(10 * time.Millisecond)
				}
				s.recover(survivor)
				s.failOver(shop) // before it has trimmed those
				s.set("tick: 5 6")
				time.Sleep(11 * time.Second)
				s.set("tick:")
				s.want("before the operator comes", "1 quiet")
				s.wantForgotten("then", 0, 0, 1)
				var asked []string
				if release {
					for range 2 {
						s.Must(s.unpark(s.wantParked(1)[0], true).err)
						time.Sleep(5 * time.Second)
					}
					s.forgotten(pb.ScanQuestion_RELEASE)
					time.Sleep(5 * time.Second)
				} else if asked = s.judge(func(name string) bool { return name <= "4" }); strings.Join(asked, " ") != "3 4 5" {
					s.t.Errorf("the operator was asked about %q", asked)
				}
				if s.want("in the end", "1 quiet 5 6"); s.payments() != 6 {
					s.t.Errorf("6 payments have %d keys", s.payments())
				}
			})
		})
	}
}

// Its calls have the keys that they had, whatever came before it.
func TestFirstMailOfAScopePassesAGap(t *testing.T) {
	inStory(t, func(s *story) {
		s.set("a: x; b: x; x: pay")
		survivor := s.copyOf(ledger)
		s.play("a")
		s.Must(<-s.begin("b")[0])
		time.Sleep(100 * time.Millisecond)
		s.recover(survivor)
		s.failOver(shop)
		time.Sleep(5 * time.Second)
		if s.want("after the recovery", "x"); s.payments() != 2 {
			s.t.Errorf("two payments have %d keys", s.payments())
		}
		s.wantForgotten("then", 0, 0, 1)
	})
}

// Its copy may have its turn at any time, so the sender's must not.
func TestParkedMailCountsAsHavingCome(t *testing.T) {
	inStory(t, func(s *story) {
		s.set("a: x; x: panic")
		s.play("a")
		time.Sleep(time.Minute)
		s.recover(s.copyOf(shop))
		time.Sleep(5 * time.Second)
		s.set("x:; b: y")
		s.Must(s.unpark(s.wantParked(1)[0], false).err)
		s.play("b")
		s.want("after a retry", "x y")
	})
}

// There are several pages of senders, and one sender has several pages of pieces.
func TestScanGoesOnThroughFailoversSplitsAndRecoveries(t *testing.T) {
	const senders, pieces = 600, 600
	for name, upset := range map[string]func(*story, replica){
		"a failover":             func(s *story, _ replica) { s.failOver(shop); s.failOver(ledger) },
		"a split":                func(s *story, _ replica) { s.split(shop); s.split(ledger) },
		"a recovery":             func(s *story, _ replica) { s.recover(s.failOver(shop)) },
		"one from the same disk": func(s *story, survivor replica) { s.recover(survivor) },
	} {
		t.Run(name, func(t *testing.T) {
			inStory(t, func(s *story) {
				survivor := s.copyOf(shop)
				s.set("a:" + strings.Repeat(" x", pieces) + "; b: y")
				sendAll := func() {
					for i := range senders {
						s.retry(func() error { return <-s.post(s.at(fmt.Sprint("0", i)), "task", "b", task{t.Name(), "b"}) })
					}
					s.play("a")
				}
				sendAll()
				questions := make(chan struct{}, 4)
				s.askHook.Store(new(func(*pb.ScanQuestion) error {
					select {
					case questions <- struct{}{}:
						return nil
					default:
						return errors.New("no answer")
					}
				}))
				s.recover(survivor)
				sendAll()
				if holds := s.host.Load().MailHolds(); len(holds) != 1 || holds[0].Reason != api.HeldForScan || holds[0].Error == "" {
					s.t.Fatalf("the host says %+v", holds)
				}
				if _, err := s.host.Load().Mark(s.t.Context(), api.Mark{Epoch: 1}); !errors.Is(err, journal.ErrScanning) {
					s.t.Errorf("a backup in the middle of the scan gets %v", err)
				}
				upset(s, survivor)
				s.askHook.Store(nil)
				sendAll()
				s.set("c: z")
				s.play("c")
				if done := s.done("1"); len(done) != senders+pieces+1 {
					s.t.Errorf("%d pieces were applied as %d", senders+pieces+1, len(done))
				}
				s.wantForgotten("in the end", 0, 0, 0)
			})
		})
	}
}

// A delivery of the lost host is still in the ledger's mailbox when the scan asks, or comes only afterwards.
func TestScanMissesNoLateDelivery(t *testing.T) {
	inStory(t, func(s *story) {
		survivor := s.copyOf(shop)
		s.set("a: x; x: nap")
		s.retry(func() error { return <-s.begin("a")[0] })
		time.Sleep(100 * time.Millisecond)
		s.recover(survivor)
		time.Sleep(5 * time.Second)
		s.relayInherited(1, "late", nil)
		s.play("a")
		s.want("after the late deliveries", "x")
	})
}

// Nothing is left of such a recovery but the shard's epoch. A restore moves that on too, and casts no doubt.
func TestMailOfAShardThatWasRecoveredBeforeTheUpgradeWaitsForARelease(t *testing.T) {
	for epoch, before := range map[uint32]string{1: "x", api.RecoveriesPerRestore: "x y", api.RecoveriesPerRestore + 1: "x"} {
		t.Run(fmt.Sprint("epoch ", epoch), func(t *testing.T) {
			inStory(t, func(s *story) {
				s.set("a: y")
				s.receive(s.at("0other"), s.at("1"), &pb.Mail{Number: 1, Ending: uint32(app.Replied), Exchange: "late"})
				s.Must(<-s.post(s.at("1"), "task", "x", task{t.Name(), "x"}))
				s.mu.Lock()
				s.all[shop].desc.Epoch = epoch - 1
				s.mu.Unlock()
				s.recover(replica{shop, [][]byte{codec.Encode(&pb.Entry{Fence: &pb.Fence{AtLeast: uint64(epoch) * api.TokensPerRecovery}})}})
				s.play("a")
				s.failOver(shop)
				time.Sleep(time.Minute)
				s.want("before the release", before)
				s.forgotten(pb.ScanQuestion_RELEASE)
				time.Sleep(5 * time.Second)
				s.want("after it", "x y")
			})
		})
	}
}

// Mail from before the upgrade has no root, and gives what comes of it one. That is the same if the
// mail comes again. It says nothing if the shard has gone back so far that a client's message may.
func TestWorkFromBeforeTheUpgradeIsTracedFromThereOn(t *testing.T) {
	for _, sinceTheUpgrade := range []bool{true, false} {
		t.Run(fmt.Sprint(sinceTheUpgrade), func(t *testing.T) {
			inStory(t, func(s *story) {
				s.set("a: x")
				survivor := s.copyOf(shop)
				if !sinceTheUpgrade {
					survivor.entries = [][]byte{codec.Encode(&pb.Entry{Fence: new(pb.Fence)})}
				}
				inherited := func() {
					time.Sleep(time.Second)
					s.receive(s.at("2"), s.at("0"), &pb.Mail{Number: 1, Message: "task", Body: fmt.Appendf(nil, `{"Story":%q,"Name":"a"}`, t.Name())})
					time.Sleep(time.Second)
				}
				inherited()
				if s.recover(survivor); sinceTheUpgrade {
					inherited()
					s.wantParked(0)
				} else {
					s.play("a")
					s.wantParked(1)
					s.wantForgotten("after the repeat", 0, 1, 0) // as untraced, and not just for being like the listed mail
				}
				s.want("after the repeat", "x")
			})
		})
	}
}

func TestReleaseDoesNotOutlastTheNextRecovery(t *testing.T) {
	inStory(t, func(s *story) {
		s.recover(s.copyOf(ledger))
		time.Sleep(time.Second)
		s.forgotten(pb.ScanQuestion_RELEASE)
		s.set("x: pay; b: beat>tick; tick: x")
		s.play("b")
		survivor := s.copyOf(ledger)
		time.Sleep(6 * time.Second)
		s.recover(survivor)
		time.Sleep(10 * time.Second)
		if parked := s.wantParked(1); parked[0].Doubt != api.Lost {
			s.t.Errorf("%+v is parked", parked)
		}
	})
}

// The second survivor knows nothing of the first recovery, whose mail had the numbers that it would choose.
func TestMailIsNumberedAboveThatOfARecoveryWhichIsLost(t *testing.T) {
	inStory(t, func(s *story) {
		s.set("a: x; b: y")
		survivor := s.copyOf(shop)
		s.recover(survivor)
		s.play("a")
		s.recover(survivor)
		s.play("b a")
		s.want("after both", "x y")
	})
}

// Mail that cluster version 2 saved has no cause. If its turns are lost and taken again at other positions, their calls have the same keys.
func TestMailWithNoCauseKeepsTheKeysOfItsCalls(t *testing.T) {
	inStory(t, func(s *story) {
		s.set("x: pay; other: pay")
		both := func() {
			s.relayInherited(1, "x", nil)
			s.relayInherited(2, "x", nil)
			time.Sleep(time.Second)
		}
		survivor := s.copyOf(ledger)
		time.Sleep(time.Second)
		both()
		s.recover(survivor)
		s.retry(func() error { return <-s.post(s.at("1"), "task", "other", task{t.Name(), "other"}) })
		time.Sleep(time.Second)
		both()
		if attempts, keys, _ := s.bank.seen(); attempts != 5 || keys != 3 {
			s.t.Errorf("two payments that were made twice, and another, were %d calls with %d keys", attempts, keys)
		}
	})
}
