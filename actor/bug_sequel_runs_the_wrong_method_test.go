package actor_test

import (
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/env"
)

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
