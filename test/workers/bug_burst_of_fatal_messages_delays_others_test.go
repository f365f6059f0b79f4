//go:build openbugs

package workers_test

import (
	"fmt"
	"sync"
	"testing"
	"time"
)

// Node.js cannot fork, so each fatal message costs two starts of the program, and others wait once the spares are gone.
func TestBugBurstOfFatalMessagesDelaysOthers(t *testing.T) {
	m := startMixed(t, typeScript, 1)
	pack := func(i int) { m.await("/v1/actors/box/sound/pack", fmt.Sprint(i), `{"goods": []}`, `"position"`) }
	pack(0)
	var fatal sync.WaitGroup
	defer fatal.Wait()
	for box := range 40 {
		fatal.Go(func() { m.request(fmt.Sprintf("/v1/actors/box/%d/trouble", box), "1", `{"how": "exit"}`) })
	}
	for i := 1; i <= 100; i++ {
		start := time.Now()
		pack(i)
		if waited := time.Since(start); waited > 500*time.Millisecond {
			t.Fatalf("a sound actor waited %v behind fatal messages", waited)
		}
	}
}
