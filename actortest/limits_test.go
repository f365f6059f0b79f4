package actortest_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/actortest"
)

// A reply of over 1 MiB to another actor fails its turn and parks the question, in actortest as on a node.

type (
	longArchive struct{ Bytes int }
	longFetch   struct{}
	longExport  struct{}
	longFetched struct{}
)

func (longFetch) Apply(t *actor.Turn[longArchive]) error {
	actor.Ask(t, actor.Key[longArchive]("other"), longExport{}, time.Hour, longFetched{})
	return nil
}

func (longExport) Answer(*actor.Turn[longArchive]) (string, error) {
	return strings.Repeat("x", 2<<20), nil
}

func (longFetched) Resume(t *actor.Turn[longArchive], reply string, _ error) error {
	t.State.Bytes = len(reply)
	return nil
}

func TestBugLongReplyPasses(t *testing.T) {
	const asker actor.Key[longArchive] = "asker"
	w := actortest.New(t, actor.Define("archive",
		actor.On[longFetch]("fetch"), actor.OnQuestion[longExport]("export"), actor.OnAnswer[longFetched]("fetched")))
	w.AllowParking()
	if err := actortest.Send(w, asker, longFetch{}); err != nil {
		t.Fatal(err)
	}
	if got := actortest.Read(w, asker).Bytes; got > 0 || len(w.Parked()) != 1 {
		t.Errorf("the sequel got a reply of %d bytes, and %d messages are parked; a node parks the question", got, len(w.Parked()))
	}
}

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
