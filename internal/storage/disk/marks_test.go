package disk

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestMarkOfAnEarlierBootIsKeptUnlessThePeerAskedForIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := mustOpen(t, filled(t))
		defer d.Close()
		const peer, boot = 7, 1 << bootShift
		want := func(when string, unowned uint64, unannounced bool) {
			t.Helper()
			if d.Unowned(peer) != unowned || d.Unannounced(peer) != unannounced {
				t.Fatalf("%s: %d and %v, want %d and %v", when, d.Unowned(peer), d.Unannounced(peer), unowned, unannounced)
			}
		}
		d.Glimpse(peer, 5)
		d.Announce(peer)
		d.Glimpse(peer, 6) // from its last life, and late
		time.Sleep(time.Hour)
		d.Glimpse(peer, boot+1)
		want("after a reboot that asked", 0, false)

		d.Announce(peer)
		time.Sleep(2 * lateNumbers)
		d.Glimpse(peer, boot+2)
		d.Glimpse(peer, 2*boot+1)
		d.Glimpse(peer, 3*boot+1)
		want("after a restart, and two reboots that did not ask", boot+2, true)
		d.Owned(peer, 2*boot+1)
		want("after an answer out of turn", boot+2, true)
		d.Owned(peer, boot+2)
		d.Announce(peer)
		want("after an answer and a start", 2*boot+1, false)

		for i := range uint64(100) {
			d.Glimpse(peer, (4+i)*boot)
		}
		if kept := len(d.marks.unowned[peer]); kept != unownedKept {
			t.Errorf("%d marks are kept", kept)
		}
	})
}

func TestUnownedMarksOutlastARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := filled(t)
		const peer, boot = 7, 1 << bootShift
		d := mustOpen(t, fs)
		for i := range uint64(3) {
			d.Glimpse(peer, i*boot+5)
		}
		for _, want := range []uint64{5, boot + 5, 0} {
			d.Close()
			d = mustOpen(t, fs)
			if got := d.Unowned(peer); got != want {
				t.Errorf("mark %d is unowned, want %d", got, want)
			}
			d.Owned(peer, want)
		}
		d.Close()
	})
}
