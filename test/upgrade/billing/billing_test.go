package main

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/actortest"
)

// fatal turns a failure of the test into a panic with its words.
type fatal struct{ testing.TB }

func (fatal) Fatalf(format string, args ...any) { panic(fmt.Sprintf(format, args...)) }

func failure(f func()) (words any) {
	defer func() { words = recover() }()
	f()
	return nil
}

// A program's own tests meet what TestRenamedFieldLosesNothing does on real nodes.
func TestActortestCatchesARenamedField(t *testing.T) {
	for _, place := range []actor.Key[till]{"mail", "timer", "sequel", "reply", "request", "result", "item"} {
		w := actortest.New(fatal{t}, releases["first"].types...)
		w.AllowParking()
		w.Provide(releases["first"].services...)
		actortest.Send(w, place, keep[oldFee]{oldFee{900}})
		actortest.Send(w, "p", fill[oldFee]{oldFee{900}})
		deploy := func(name string) {
			w.Deploy(releases[name].types...)
			w.Provide(releases[name].services...)
			w.Advance(time.Minute)
			if place == "item" {
				actortest.Send(w, place, audit[newFee]{})
			}
		}

		if words := failure(func() { deploy("careless") }); !strings.Contains(fmt.Sprint(words), "this release is refused") {
			t.Errorf("%s: the careless deploy gives %v", place, words)
		}
		w.ForgetSchemas()
		words := failure(func() { deploy("careless") })
		if parked := w.Parked(); len(parked) > 0 {
			words = parked[0].Failure
		}
		if !strings.Contains(fmt.Sprint(words), "actor.Convert") {
			t.Errorf("%s: without a conversion, the failure is %v", place, words)
		}
		if words := failure(func() { actortest.Read(w, actor.Key[purse[newFee]]("p")) }); !strings.Contains(fmt.Sprint(words), "actor.Migrate(1, ") {
			t.Errorf("without a migration, the failure is %v", words)
		}

		w.ForgetSchemas() // the careless release has stored nothing
		deploy("careful")
		if got, purse := actortest.Read(w, place).Got, actortest.Read(w, actor.Key[purse[newFee]]("p")); got != 900 || purse.Fee.Amount != 900 {
			t.Errorf("%s: got %d and %+v", place, got, purse)
		}
	}
}
