package actor

import (
	"bytes"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/app"
)

// actortest has no journal to refuse such a turn.
func TestTurnWhoseStampsCannotBeSavedFails(t *testing.T) {
	var out app.Output
	for range 130 {
		deflated := bytes.Repeat([]byte{1}, 100_000)
		out.Sends = append(out.Sends, app.Send{Body: app.Stamped([]byte("[]"), nil, deflated)})
	}
	if err := makeRoom(&out, &app.Input{Stamp: true}, false); err == nil || !strings.Contains(err.Error(), "compact them") {
		t.Errorf("got %v", err)
	}
}
