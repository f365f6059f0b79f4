package frozen_test

import (
	"encoding/json"
	"strconv"
	"testing"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/migrate/frozen"
)

// migrated shows a state that was saved as version 1.
func migrated[S any](t *testing.T, saved *S, migration actor.Part[S]) string {
	t.Helper()
	data, err := frozen.EncodeStateStamped(saved)
	wantNoError(t, "saving", err)
	shown, err := compile(t, actor.Define("gauge", migration)).View(app.State{Version: 1, Data: data})
	wantNoError(t, "reading", err)
	return string(shown)
}

type (
	checkedFee struct{ Fee int }
	frozenFee  checkedFee // with no methods
)

func (c *checkedFee) UnmarshalJSON(data []byte) error { return json.Unmarshal(data, (*frozenFee)(c)) }

// The new type has the stored shape, and another meaning. The old one reads the state, though it differs from its writer.
func TestBugOwedMigrateIsPassedOver(t *testing.T) {
	type quoted struct {
		Fee int `json:",string"`
	}
	got := migrated(t, &checkedFee{9}, actor.Migrate(1, func(old frozenFee) (checkedFee, error) { return checkedFee{100 * old.Fee}, nil })) +
		migrated(t, &frozenFee{9}, actor.Migrate(1, func(old checkedFee) (frozenFee, error) { return frozenFee{100 * old.Fee}, nil })) +
		migrated(t, &quoted{9}, actor.Migrate(1, func(old struct{ Fee string }) (quoted, error) {
			fee, err := strconv.Atoi(old.Fee)
			return quoted{100 * fee}, err
		}))
	if got != `{"Fee":900}{"Fee":900}{"Fee":"900"}` {
		t.Errorf("got %s", got)
	}
}
