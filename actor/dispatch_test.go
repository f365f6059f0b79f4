package actor_test

import (
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

type (
	buyer  struct{ Price int }
	seller struct{ Quotes int }
)

// quote is a question to a seller, and the buyer's sequel to it.
type quote struct{ Item string }

func (quote) Answer(t *actor.Turn[seller]) (int, error) {
	t.State.Quotes++
	return 7, nil
}

func (quote) Resume(t *actor.Turn[buyer], price int, _ error) error {
	t.State.Price = price
	return nil
}

type shop struct{}

func (shop) Apply(t *actor.Turn[buyer]) error {
	actor.Ask(t, "acme", quote{"box"}, 1e9, quote{"box"})
	return nil
}

// A Go type that two actor types register under different names is saved under the name that its receiver has for it.
func TestBugMessageOfTwoTypes(t *testing.T) {
	types, err := actor.Registry(
		actor.Define("buyer", actor.On[shop]("shop"), actor.OnAnswer[quote]("quoted")),
		actor.Define("seller", actor.OnQuestion[quote]("quote")),
	)
	if err != nil {
		t.Fatal(err)
	}
	out, err := types["buyer"].Handlers["shop"].Run(app.Input{Actor: ident.Actor{Type: "buyer", Key: "b"}, Body: []byte("{}"), Rand: env.Seeded(1, 1)})
	if err != nil {
		t.Fatal(err)
	}
	if question, sequel := out.Sends[0].Message, out.Timers[0].Message; question != "quote" || sequel != "quoted" {
		t.Errorf(`the turn saves the question to the seller as %q and the buyer's sequel as %q, want "quote" and "quoted"`, question, sequel)
	}
}

const tills actor.Service[int, string] = "tills"

// ownSequel is a message that has a Resume too. Whichever of the two is registered, it uses itself as the other.
type ownSequel struct{}

func (m ownSequel) Apply(t *actor.Turn[Vault]) error {
	actor.Call(t, tills, 900, m)
	return nil
}

func (m ownSequel) Resume(t *actor.Turn[Vault], _ string, _ error) error {
	t.SetTimer("again", time.Hour, m)
	return nil
}

func TestBugSequelRunsTheWrongMethod(t *testing.T) {
	for _, part := range []actor.Part[Vault]{actor.On[ownSequel]("pay"), actor.OnAnswer[ownSequel]("pay")} {
		in := input("{}", app.State{})
		in.Result.Ending, in.Rand = app.TimedOut, env.Seeded(1, 1)
		_, err := compile(t, actor.Define("gauge", part)).Handlers["pay"].Run(in)
		if got := ending(err); !strings.HasPrefix(got, "failed") || !strings.Contains(got, "a type of its own") {
			t.Errorf("the turn has %s", got)
		}
	}
}
