//go:build openbugs

package frozen_test

import (
	"testing"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/values/frozen"
)

// No program is asked about its enums, since their text is their meaning. But an omitted one has no text,
// and only from cluster version 8 does a stamp have the zero's name.
func TestBugOmittedEnumIsMisread(t *testing.T) {
	for _, version := range []int{6, 7} {
		data, err := frozen.EncodeAsVersion(version, new(staged[oldStage]), true, nil)
		wantNoError(t, "saving", err)
		if _, err := compile(t, actor.Define[staged[newStage]]("gauge")).View(app.State{Version: 1, Data: data}); err == nil {
			t.Errorf("version %d: booked is read as draft, by a program that has stated nothing", version)
		}
	}
}
