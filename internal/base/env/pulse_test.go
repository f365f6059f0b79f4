package env

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestPeriodsEndTogetherWheneverTheyBegin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const ms = time.Millisecond
		var unset *Pulse
		p := new(Pulse)
		p.Start()
		time.Sleep(437 * ms)
		if a, b, c := p.Until(100*ms), p.Until(250*ms), unset.Until(100*ms); a != 63*ms || b != 63*ms || c != 100*ms {
			t.Errorf("the periods end in %v and %v, and without a pulse in %v", a, b, c)
		}
		time.Sleep(63 * ms)
		if next := p.Until(100 * ms); next != 100*ms {
			t.Errorf("a period that has just begun ends in %v", next)
		}
	})
}
