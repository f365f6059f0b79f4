package host_test

import (
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/api"
)

// A survey's sample may miss the one actor that waits, but its client does not.
func TestHostNamesAnActorThatItCannotReadWhileClientsAsk(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.moreTypes = []actor.Definition{actor.Define("dues", actor.On[firstDue]("due"), actor.Migrate(1, func(d dues) (dues, error) { return d, nil }))}
		w.moveTo(w.Nodes[1])
		w.Must((<-w.beginDue("due", "1", firstDueBody)).err)
		w.moreTypes = []actor.Definition{actor.Define("dues", actor.On[firstDue]("due"))}
		w.moveTo(w.Nodes[2])
		w.wantCode(<-w.beginDue("due", "2", firstDueBody), api.CodeUnavailable)
		if found := w.host.Load().Outdated(); len(found) != 1 || found[0].Actor != "dues/acme" || !strings.Contains(found[0].Why, "version 2") {
			t.Errorf("the host names %v", found)
		}
		if time.Sleep(10 * time.Minute); len(w.host.Load().Outdated()) > 0 {
			t.Error("it still does so long after the last request")
		}
	})
}
