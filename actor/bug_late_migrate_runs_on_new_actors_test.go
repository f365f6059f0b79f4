//go:build openbugs

package actor_test

import (
	"strconv"
	"testing"

	"github.com/keelhaul/keelhaul/actor"
)

func TestBugLateMigrateRunsOnNewActors(t *testing.T) {
	type (
		dollars struct{ Fee string }
		cents   struct {
			Fee int64 `json:",string"`
		}
	)
	shown := migrated(t, &cents{900}, actor.Migrate(1, func(old dollars) (cents, error) {
		fee, err := strconv.ParseInt(old.Fee, 10, 64)
		return cents{100 * fee}, err
	}))
	if shown != `{"Fee":"900"}` {
		t.Errorf("a new actor is migrated too, to %s", shown)
	}
}
