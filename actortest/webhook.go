package actortest

import (
	"reflect"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/api"
)

// SendJSON is [Send] for a body that somebody else has written, such as a webhook's. The key may be empty if the
// message has [actor.KeyFrom]. A body that a node would not take fails the test. A world remembers no ids, so a repeat is applied again.
func SendJSON[S any](w *World, to actor.Key[S], message string, body []byte) error {
	w.t.Helper()
	typ, err := w.names.Type(reflect.TypeFor[S]())
	w.must(err)
	h, key := w.types[typ].Handlers[message], string(to)
	if h == nil {
		w.t.Fatalf("actortest: %s has no message %q", typ, message)
	}
	body, problem := api.Unwrap(body)
	if problem == nil {
		problem = api.Webhook{IDFrom: h.IDFrom, KeyFrom: h.KeyFrom}.Fill(body, &key, new(string))
	}
	if problem != nil {
		w.must(problem)
	}
	_, err = w.sendBody(address(w, actor.Key[S](key)), message, body)
	return err
}
