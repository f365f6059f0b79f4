//go:build openbugs

package quarantine

import (
	"testing"
	"testing/synctest"
	"time"
)

// The handler is sound, and waits for work that only a node starts. One of its calls was running at two kills.
func TestBugKillsFailAHandlerThatHangsInEverySandbox(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := rig(t)
		r.learn(diedAt(call(1)), diedAt(call(1)))
		r.tryAll(t, call(1), call(2))
		if time.Sleep(time.Minute); !inNode(t, r.Quarantine, call(3)) {
			t.Error("it hangs in every sandbox, and a minute after the kills a new message fails")
		}
	})
}

// The handler waits likewise, and once it has what it waits for, gets its node killed. Each message has one host that does not know of it.
func TestBugHandlerThatHangsInEverySandboxGoesOnKilling(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, deaths := rig(t), 0
		for number := range uint64(40) {
			for c := call(number); inNode(t, r.Quarantine, c); deaths++ {
				r.learn(diedAt(c))
			}
			time.Sleep(time.Minute)
		}
		if deaths > 4 {
			t.Errorf("it hangs in every sandbox, and within an hour has killed %d nodes", deaths)
		}
	})
}
