package quarantine

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/host/sandbox"
)

func TestACrowdsMemoryHoldsCodeOnlyIfANodeMayHaveDiedOfIt(t *testing.T) {
	for _, c := range []struct{ crowded, killed, held bool }{
		{crowded: true},
		{crowded: true, killed: true, held: true},
		{held: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			q, crash, deadly := withSandbox(t, harmless), diedAt(call(1)), call(1).id()
			crash.Crashed = true
			blame(crash, "", fmt.Sprintf(".runSigned({%#x, %#x})", deadly.code, deadly.call))
			if q.learn(crash); c.killed {
				q.learn(diedAt(call(2)))
			}
			q.strayCrash(q.pool, []sandbox.Code{call(3).Code}, time.Second, c.crowded)
			if held := !inNode(t, q, call(3)); held != c.held {
				t.Errorf("%+v: the next call is held: %v", c, held)
			}
		})
	}
}
