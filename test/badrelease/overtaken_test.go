package badrelease_test

import (
	"errors"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/journal"
)

// errand pays a cent, or else goes its Way, a letter at a time: by a timer (t), by one that outlasts the history (T), by mail to
// the actor itself (s), or by mail to the other actor of its pair (m). At the end it erases (x) or ends (e) the actor that it is at.
type errand struct{ Way string }

// halfMended has errands refused at the letter r, which they otherwise pass over.
var halfMended atomic.Bool

type badErrand errand

func (m badErrand) Apply(t *actor.Turn[wallet]) error {
	if m.Way != "" {
		return errors.New("no such way")
	}
	return errand(m).Apply(t)
}

func (m errand) Apply(t *actor.Turn[wallet]) error {
	if m.Way == "" {
		t.State.Cents++
		return nil
	}
	key, rest := string(t.Key()), errand{m.Way[1:]}
	switch m.Way[0] {
	case 't':
		t.SetTimer("next", time.Second, rest)
	case 'T':
		t.SetTimer("next", 15*time.Minute, rest)
	case 's':
		actor.Send(t, t.Key(), rest)
	case 'm':
		actor.Send(t, actor.Key[wallet](map[byte]string{'a': "b", 'b': "a"}[key[0]]+key[1:]), rest)
	case 'r':
		if halfMended.Load() {
			return errors.New("no such way")
		}
		return rest.Apply(t)
	case 'x':
		t.Erase()
	case 'e':
		t.End()
	}
	return nil
}

func TestWorkOfARedoDestroysNoLaterTurn(t *testing.T) {
	type story struct {
		way    string
		victim string // a, which has refused it, or b
		// When the victim is paid, besides once before the refusal.
		between, after, anyway bool
	}
	stories := map[string]story{}
	for way, victim := range map[string]string{"tx": "a", "te": "a", "sx": "a", "ttx": "a", "Tx": "a", "mx": "b", "me": "b", "tmtx": "b", "mTx": "b", "mmx": "a"} {
		stories["-"+way] = story{way: way, victim: victim}
		stories["-between-"+way] = story{way: way, victim: victim, between: true}
		stories["-anyway-"+way] = story{way: way, victim: victim, between: true, anyway: true}
	}
	stories["-after"] = story{way: "Tx", victim: "a", after: true}
	inFleetWith(t, journal.Version, `"shards": 3, "retention_ms": 420000`, func(f *fleet) {
		send := func(key, id, way string, want int) {
			if status, body := f.post("/v1/actors/wallet/"+key+"/errand", id, errand{way}); status != want {
				t.Fatalf("%s of %s got %s", id, key, body)
			}
			time.Sleep(10 * time.Millisecond)
		}
		f.deployTypes(bad, []actor.Definition{actor.Define("wallet", actor.On[badErrand]("errand"))})
		for name, s := range stories {
			send(s.victim+name, "before", "", http.StatusOK)
			send("a"+name, "forget", s.way, http.StatusUnprocessableEntity)
			if s.between {
				send(s.victim+name, "between", "", http.StatusOK)
			}
		}
		mended := []actor.Definition{actor.Define("wallet", actor.On[errand]("errand"))}
		f.deployTypes(fixed, mended)
		for _, turn := range f.refusedBy(bad, "wallet") {
			s, order := stories[turn.Key[1:]], orderFor(turn)
			order.Anyway = s.anyway
			if status, body := f.post("/v1/redo", "", order); status != http.StatusOK {
				t.Fatalf("the redo of %s got %s", turn.Key, body)
			} else if s.after {
				send(turn.Key, "after", "", http.StatusOK)
			}
		}
		time.Sleep(20 * time.Minute)
		f.deployTypes(fixed, mended) // which retries what is parked
		parked := map[string]string{}
		for next, more := "", true; more; more = next != "" {
			page := get[api.StuckList](f, "/v1/parked?after="+next)
			for _, m := range page.Messages {
				parked[m.Actor] = m.ID
			}
			next = page.Next
		}
		for name, s := range stories {
			victim := "wallet/" + s.victim + name
			cents := func() int { return get[struct{ State wallet }](f, "/v1/actors/"+victim).State.Cents }
			if waits := s.between && !s.anyway; waits != (parked[victim] != "") || waits && cents() != 2 {
				t.Errorf("%s has %d cents, and %q parked", victim, cents(), parked[victim])
			} else if waits {
				if status, body := f.post("/v1/parked/retry", "", map[string]string{"actor": victim, "id": parked[victim]}); status != http.StatusOK {
					t.Errorf("on the operator's word, %s got %s", victim, body)
				}
			}
			if cents() != 0 {
				t.Errorf("%s still has %d cents", victim, cents())
			}
		}
	})
}

func TestRedoOfARedosMailDestroysNoLaterTurn(t *testing.T) {
	victims := map[string]string{"mrx": "b", "mre": "b", "srx": "a", "mrmx": "a", "mrtx": "b"}
	inFleetWith(t, journal.Version, `"shards": 3`, func(f *fleet) {
		send := func(key, id, way string, want int) {
			if status, body := f.post("/v1/actors/wallet/"+key+"/errand", id, errand{way}); status != want {
				t.Fatalf("%s of %s got %s", id, key, body)
			}
			time.Sleep(10 * time.Millisecond)
		}
		f.deployTypes(bad, []actor.Definition{actor.Define("wallet", actor.On[badErrand]("errand"))})
		for way, victim := range victims {
			send("a-"+way, "forget", way, http.StatusUnprocessableEntity)
			send(victim+"-"+way, "between", "", http.StatusOK)
		}
		send("b-alone", "before", "", http.StatusOK)
		send("a-alone", "forget", "mrx", http.StatusUnprocessableEntity)
		f.deployTypes(fixed, []actor.Definition{actor.Define("wallet", actor.On[errand]("errand"))})
		for _, build := range []uint32{bad, fixed} {
			halfMended.Store(build == bad)
			refused := f.refusedBy(build, "wallet")
			if len(refused) != len(victims)+1 {
				t.Fatalf("%d turns were refused", len(refused))
			}
			for _, turn := range refused {
				if status, body := f.post("/v1/redo", "", orderFor(turn)); status != http.StatusOK && status != http.StatusConflict {
					t.Fatalf("the redo of %s got %s", turn.Key, body)
				}
			}
			time.Sleep(time.Minute)
		}
		cents := func(key string) int { return get[struct{ State wallet }](f, "/v1/actors/wallet/"+key).State.Cents }
		for way, victim := range victims {
			if cents(victim+"-"+way) != 1 {
				t.Errorf("the errand %s has destroyed a later turn", way)
			}
		}
		if cents("b-alone") != 0 {
			t.Error("an actor without a later turn was not erased")
		}
	})
}
