package actortest_test

import (
	"context"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/actortest"
)

const longService actor.Service[int, string] = "export"

type longCall struct{}

func (longCall) Apply(t *actor.Turn[longArchive]) error {
	actor.Call(t, longService, 2<<20, longFetched{})
	return nil
}

// A node would try such a call for ever.
func TestBugLongResultPasses(t *testing.T) {
	seen, done := &witness{TB: t}, make(chan struct{})
	go func() {
		defer close(done)
		w := actortest.New(seen, actor.Define("archive", actor.On[longCall]("call"), actor.OnAnswer[longFetched]("fetched")))
		w.Provide(longService.Provide(func(_ context.Context, _ string, bytes int) (string, error) {
			return strings.Repeat("x", bytes), nil
		}, actor.Limits{}))
		_ = actortest.Send(w, actor.Key[longArchive]("a"), longCall{})
	}()
	<-done
	if !strings.Contains(seen.failure, "over the limit") {
		t.Errorf("a service's reply of 2 MiB failed the test with %q", seen.failure)
	}
}
