package seeded

import (
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// course plays a bubble that makes 400 MiB of garbage, and returns a hash of all the choices that the runtime made.
func course(t *testing.T) uint64 {
	hash := fnv.New64()
	synctest.Test(t, func(*testing.T) {
		type item struct {
			number int
			_      [4 << 10]byte
		}
		var all sync.WaitGroup
		var mu sync.Mutex
		pool := sync.Pool{New: func() any { return rand.Int() }}
		for worker := range 400 { // more than a thread's own queue holds
			all.Go(func() {
				spare := pool.Get()
				for range 25 {
					items := map[*item]bool{}
					for i := range 10 {
						items[&item{number: i}] = true
					}
					mu.Lock()
					for i := range items {
						fmt.Fprint(hash, worker, spare, i.number)
					}
					mu.Unlock()
					runtime.Gosched()
					time.Sleep(time.Duration(rand.IntN(2)))
				}
				pool.Put(spare)
			})
		}
		all.Wait()
	})
	return hash.Sum64()
}

// Only command suite runs this on the seeded runtime. On Go's own there is nothing to compare.
func TestCollectionsChangeNoCourse(t *testing.T) {
	const childVar = "KEELHAUL_TEST_COURSE"
	played := course(t)
	if os.Getenv(seedVar) == "" {
		t.Skip("needs the seeded runtime: go run ./test/suite ./test/seeded")
	}
	if os.Getenv(childVar) != "" {
		var stats runtime.MemStats
		runtime.ReadMemStats(&stats)
		fmt.Printf("course %d after %d collections\n", played, stats.NumGC)
		return
	}
	want := regexp.MustCompile(fmt.Sprintf("course %d after [1-9]", played))
	for _, limit := range []string{"60MiB", "90MiB", "200MiB"} {
		child := exec.Command(os.Args[0], "-test.run", "^"+t.Name()+"$")
		child.Env = append(os.Environ(), childVar+"=1", "GOMEMLIMIT="+limit)
		if output, err := child.CombinedOutput(); err != nil || !want.Match(output) {
			t.Errorf("within %s: want %q, got %s, %v", limit, want, output, err)
		}
	}
}
