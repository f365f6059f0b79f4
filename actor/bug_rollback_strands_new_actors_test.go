//go:build openbugs

package actor_test

import (
	"testing"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/values/schema"
)

// A release has renamed a field without a Migrate, and begun an actor. Then the program before it comes back.
func TestBugRollbackStrandsNewActors(t *testing.T) {
	type (
		first  struct{ Owed int }
		second struct{ OwedCents int }
	)
	data, err := schema.EncodeStateStamped(&second{900})
	wantNoError(t, "saving", err)
	if _, err := compile(t, actor.Define[first]("gauge")).View(app.State{Version: 1, Data: data}); err != nil {
		t.Errorf("an actor of the withdrawn release is stopped: %v", err)
	}
}
