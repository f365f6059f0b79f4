package actor_test

import (
	"encoding/json"
	"strconv"
	"testing"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/app"
	"github.com/keelhaul/keelhaul/internal/schema"
)

func TestBugLateMigrateRunsOnNewActors(t *testing.T) {
	type (
		dollars struct{ Fee string }
		cents   struct {
			Fee int64 `json:",string"`
		}
		noted struct {
			Fee  int64 `json:",string"`
			Note string
		}
	)
	want := func(want string, saved any, migration actor.Part[cents]) {
		t.Helper()
		data, err := schema.EncodeStateStamped(saved)
		wantNoError(t, "saving", err)
		shown, err := compile(t, actor.Define("gauge", migration)).View(app.State{Version: 1, Data: data})
		if string(shown) != want {
			t.Errorf("%+v is read as %s, and not as %s: %v", saved, shown, want, err)
		}
	}
	late := actor.Migrate(1, func(old dollars) (cents, error) {
		fee, err := strconv.ParseInt(old.Fee, 10, 64)
		return cents{100 * fee}, err
	})
	want(`{"Fee":"900"}`, &dollars{"9"}, late)
	want(`{"Fee":"900"}`, &cents{900}, late)

	// Version 1 may have grown from that very shape into the old type, or its old type may take any.
	want(`{"Fee":"1"}`, &cents{900}, actor.Migrate(1, func(noted) (cents, error) { return cents{1}, nil }))
	want(`{"Fee":"1"}`, &cents{900}, actor.Migrate(1, func(map[string]any) (cents, error) { return cents{1}, nil }))
	want(`{"Fee":"1"}`, &cents{900}, actor.Migrate(1, func(struct{ Fee json.RawMessage }) (cents, error) { return cents{1}, nil }))
}
