package quarantine

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/host/sandbox"
)

// countedChild is counted until it has been seen to end.
type countedChild struct {
	sandbox.Process
	living *atomic.Int32
}

func (c countedChild) Wait() *sandbox.Failure {
	defer c.living.Add(-1)
	return c.Process.Wait()
}

// Forty handlers are busy, and some leave a goroutine behind that crashes. Those must be found without a child for each.
func TestBugStrayCrashStartsASandboxForEach(t *testing.T) {
	const handlers = 40
	for _, culprits := range [][]int{{0}, {39}, {3, 11}, {5, 22}, {1, 14, 31}} {
		synctest.Test(t, func(t *testing.T) {
			q := withSandbox(t, func(crash func()) sandbox.Program {
				all := map[string]*app.Handler{}
				for i := range handlers {
					all[fmt.Sprint(i)] = &app.Handler{Run: func(app.Input) (app.Output, error) {
						if slices.Contains(culprits, i) {
							time.AfterFunc(3*time.Second+time.Duration(i)*10*time.Millisecond, crash)
						}
						return app.Output{}, nil
					}}
				}
				return sandbox.Program{Types: app.Registry{"shipment": {Handlers: all}}}
			})
			var living atomic.Int32
			launch := q.launch
			q.launch = func() (sandbox.Process, error) { // for all but the shared pools
				living.Add(1)
				child, err := launch()
				return countedChild{child, &living}, err
			}
			round := func(number uint64) (calls []*Call) {
				for i := range handlers {
					c := call(number)
					c.Part = fmt.Sprint(i)
					calls = append(calls, c)
				}
				return calls
			}
			q.learn(diedAt(round(1)...), diedAt(round(2)...))
			for second := range uint64(60) {
				for i, c := range round(second + 3) {
					go func() {
						if runs, culprit := inNode(t, q, c), slices.Contains(culprits, i); !runs && !culprit || runs && culprit && second > 30 {
							t.Errorf("with the culprits %v, after %d s, whether handler %d runs is %v", culprits, second, i, runs)
						}
					}()
				}
				time.Sleep(time.Second)
				if n := living.Load(); n > 16 { // with the idle ones that a crash is compared with
					t.Errorf("with the culprits %v, there are %d more children after %d s", culprits, n, second)
					break
				}
			}
			time.Sleep(time.Minute)
		})
	}
}
