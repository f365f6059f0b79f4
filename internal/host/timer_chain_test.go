package host_test

import (
	"testing"
	"time"
)

func TestChainThatBeginsInThePastHoldsUpNoLaterTimer(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.Must((<-w.setTimer("sound", 2*time.Second, note{Line: "sound"})).err)
		w.setTimer("chain", -time.Hour, note{Errand: &errand{Timer: "chain", ChainUntil: time.Now().Add(time.Minute)}})
		w.wantLineWithin(15*time.Second, "sound")
	})
}
