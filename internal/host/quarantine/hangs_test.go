package quarantine

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/host/sandbox"
)

func TestACallIsASuspectElsewhereWhileItHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := func() *Quarantine {
			return withSandbox(t, func(func()) sandbox.Program { return handling(func(app.Input) error { return nil }) })
		}
		first, second, q := start(), start(), start()
		expect := func(when string, same, other bool) {
			t.Helper()
			if a, b := unrehearsed(t, q, call(1)), unrehearsed(t, q, call(3)); a != same || b != other {
				t.Errorf("%s, the call goes straight to the node: %v; another of its code: %v", when, a, b)
			}
		}
		first.Abandon(call(1), +1)
		hung := first.reportHangs()
		q.learnHangs(hung)
		expect("after one hang", false, true)

		second.Abandon(call(2), +1)
		q.learnHangs(second.reportHangs())
		expect("after two", false, false)

		first.Abandon(call(1), -1)
		q.learnHangs(first.reportHangs(), hung) // the older news comes late
		expect("after it has returned", true, true)

		first.Abandon(call(1), +1)
		q.learnHangs(first.reportHangs())
		time.Sleep(hangsCount + 2*probation)
		expect("long after", true, true)
		if q.wary.Load() {
			t.Error("the node is still wary")
		}
	})
}
