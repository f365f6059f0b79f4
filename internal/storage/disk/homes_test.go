package disk

import (
	"testing"
	"testing/synctest"
)

// Peers may take a place for the disk's home as soon as it has arrived there.
func TestPowerCutTakesNoMoveBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := filled(t)
		d := mustOpen(t, files)
		defer d.Close()
		d.Arrive(1)
		crashed := mustOpen(t, powerCut(files))
		defer crashed.Close()
		if moves := crashed.Arrive(2); len(moves) != 1 || moves[0].From != 1 {
			t.Errorf("it has forgotten where it was: %v", moves)
		}
	})
}
