//go:build openbugs

package workers_test

import (
	"fmt"
	"sync"
	"testing"
	"time"
)

// Each fatal message costs two starts of the program. Sound messages for the same handler cannot be told from those, and
// wait once the spares are gone.
func TestBugBurstOfFatalMessagesDelaysOthers(t *testing.T) {
	m := startMixed(t, typeScript, 1)
	send := func(i int) { m.await("/v1/actors/box/sound/trouble", fmt.Sprint(i), `{"how": ""}`, `"position"`) }
	send(0)
	var fatal sync.WaitGroup
	defer fatal.Wait()
	for box := range 40 {
		fatal.Go(func() { m.request(fmt.Sprintf("/v1/actors/box/%d/trouble", box), "1", `{"how": "exit"}`) })
	}
	for i := 1; i <= 100; i++ {
		start := time.Now()
		send(i)
		if waited := time.Since(start); waited > 500*time.Millisecond {
			t.Fatalf("a sound actor waited %v behind fatal messages", waited)
		}
	}
}
