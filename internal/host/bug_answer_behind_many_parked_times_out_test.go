package host_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
)

// More routes have failed than the relay has memory for, so it forgets most of them between their tries.
func TestBugAnswerBehindManyParkedTimesOut(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.withScarceMemory()
		const askers = 40
		w.tellAll("poison", note{Line: "first", Panic: true}, func(i int) (string, string) { return fmt.Sprint("shop", i), fmt.Sprint(i) })
		time.Sleep(30 * time.Second)
		for i := manyRoutes - askers; i < manyRoutes; i++ {
			shop := fmt.Sprint("shop", i)
			for range 5 * (i % 2) { // then no delivery has the answer itself
				w.tell(shop, fmt.Sprint(i), note{Refuse: true, Padding: strings.Repeat("x", 16<<10)})
			}
			w.run(fmt.Sprint(i), "ask", errand{Ask: actor.Key[diary](shop), Query: note{Line: "q"}, Within: 2 * time.Second})
		}
		time.Sleep(10 * time.Second)
		w.mended = true
		w.moveTo(w.Nodes[2])
		time.Sleep(20 * time.Second)
		for i := manyRoutes - askers; i < manyRoutes; i++ {
			w.wantLines(fmt.Sprint(i), "ask", "first", "re q")
		}
	})
}
