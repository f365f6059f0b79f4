package host_test

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// link sends the ith message of an actor's chain.
func (w *world) link(key string, i int) <-chan answer {
	var after string
	if i > 0 {
		after = fmt.Sprint(i - 1)
	}
	return w.begin(key, fmt.Sprint(i), after, note{Line: fmt.Sprint(i)})
}

func chainOf(n int) (lines []string) {
	for i := range n {
		lines = append(lines, fmt.Sprint(i))
	}
	return lines
}

// fallBehind makes the caller backlogged, and has the host keep messages 2 to 9 of the actor "a". It has turned 1 away.
func (w *world) fallBehind() {
	w.t.Helper()
	for i := range 16 {
		w.wantCode(<-w.link("other", 1+i), api.CodePredecessorMissing)
	}
	w.wantCode(<-w.link("a", 1), api.CodePredecessorMissing)
	began := time.Now()
	for i := 2; i < 10; i++ {
		w.wantCode(<-w.link("a", i), api.CodeUnavailable)
	}
	if waited := time.Since(began); waited > 0 {
		w.t.Errorf("messages that were kept waited for %v", waited)
	}
}

func TestChainsThatAreRetriedInNoOrderCatchUp(t *testing.T) {
	t.Run("with room for all", func(t *testing.T) { catchUp(t, 5, 200, func(*world) {}) })
	t.Run("with room for a few", func(t *testing.T) { catchUp(t, 2, 2000, (*world).withScarceMemory) })
}

func catchUp(t *testing.T, actors, length int, prepare func(*world)) {
	connections := actors * length / 20
	inWorld(t, func(t *testing.T, w *world) {
		prepare(w)
		var senders sync.WaitGroup
		var mu sync.Mutex
		pool, began := make(chan struct{}, connections), time.Now()
		for n := range actors * length {
			senders.Go(func() {
				random := rand.New(rand.NewPCG(uint64(n), 0))
				for time.Since(began) < 30*time.Second {
					time.Sleep(time.Duration(random.Int64N(int64(time.Second))))
					pool <- struct{}{}
					mu.Lock()
					answered := w.link(fmt.Sprint(n%actors), n/actors)
					mu.Unlock()
					a := <-answered
					if <-pool; a.err == nil {
						return
					}
				}
				t.Fail()
			})
		}
		if senders.Wait(); t.Failed() {
			t.Fatal("some messages have no answer after 30 s")
		}
		t.Log("it took", time.Since(began))
		for key := range actors {
			w.wantLines(fmt.Sprint(key), chainOf(length)...)
		}
	})
}

func TestKeptMessagesFollowTheirPredecessorsOnce(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.fallBehind()
		w.wantCode(<-w.link("a", 5), api.CodeUnavailable)
		w.wantCode(<-w.link("a", 1), api.CodePredecessorMissing)

		w.Must((<-w.link("a", 0)).err)
		time.Sleep(time.Second)
		w.wantLines("a", "0") // the next got 425, which says that it is not applied

		w.Must((<-w.link("a", 1)).err)
		time.Sleep(time.Second)
		for i := 2; i < 10; i++ {
			if a := <-w.link("a", i); !a.Duplicate || int(a.Position) != i+1 {
				t.Errorf("the retry of %d got %+v", i, a)
			}
		}
		w.wantLines("a", chainOf(10)...)
		w.wantNothingKept()
	})
}

func TestKeptMessagesAreDropped(t *testing.T) {
	for when, pass := range map[string]func(*world){
		"after a minute":   func(*world) { time.Sleep(time.Minute) },
		"with their shard": func(w *world) { w.moveTo(w.Nodes[1]) },
	} {
		t.Run(when, func(t *testing.T) {
			inWorld(t, func(t *testing.T, w *world) {
				w.fallBehind()
				memory := w.host.Load().Memory
				pass(w)
				if time.Sleep(time.Second); memory.Used() != 0 {
					t.Errorf("the host still counts %d bytes", memory.Used())
				}
				w.Must((<-w.link("a", 0)).err)
				w.Must((<-w.link("a", 1)).err)
				time.Sleep(time.Second)
				w.wantLines("a", "0", "1")
			})
		})
	}
}

func TestKeptMessagesLeaveRoomForOthers(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.withScarceMemory()
		w.fallBehind()
		i := 10
		for api.HasCode((<-w.link("a", i)).err, api.CodeUnavailable) {
			i++
		}
		if memory := w.host.Load().Memory; memory.Used() > memory.Limit()/3 {
			t.Errorf("%d messages take %d bytes of %d", i, memory.Used(), memory.Limit())
		}
		second := w.link("b", 1)
		time.Sleep(time.Millisecond)
		w.Must((<-w.link("b", 0)).err)
		w.Must((<-second).err)

		w.Must((<-w.link("a", 0)).err)
		w.Must((<-w.link("a", 1)).err)
		time.Sleep(5 * time.Second)
		w.wantLines("a", chainOf(i)...)
		w.Must((<-w.link("a", i)).err)
		w.wantNothingKept()
	})
}

func (w *world) wantNothingKept() {
	w.t.Helper()
	if time.Sleep(time.Second); w.host.Load().Memory.Used() != 0 {
		w.t.Errorf("the host still counts %d bytes", w.host.Load().Memory.Used())
	}
}
