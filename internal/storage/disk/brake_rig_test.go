package disk

import (
	"crypto/rand"
	"fmt"
	"log/slog"
	"math"
	mr "math/rand/v2"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/storage/runs"
)

type slowMerges struct{ slowRewriting }

func (s slowMerges) Create(path string, c vfs.DiskWriteCategory) (vfs.File, error) {
	if c == runs.Rewriting {
		return s.slowRewriting.Create(path, c)
	}
	return s.FS.Create(path, c)
}

func TestZZ(t *testing.T) {
	for _, follower := range []int{2} {
		for _, rate := range []int{360 << 10, 320 << 10, 270 << 10} {
			synctest.Test(t, func(t *testing.T) {
				e := env.System(slog.New(slog.DiscardHandler))
				e.FS, e.Metrics = slowMerges{slowRewriting{vfs.NewMem(), rate}}, prometheus.NewRegistry()
				d, err := Open(e, testDir, "n1", WithMemory(4<<20))
				must(t, err)
				defer d.Close()
				q := admission.NewQueue(admission.Config{Env: env.Env{Metrics: e.Metrics}, Debt: d.Debt})
				defer q.Close()
				d.PaceBy(q)
				write := func() {
					size := 1000 / (1 + follower)
					must(t, put(d, string(rune(KindPartition))+rand.Text(), rnd(size*3/2)))
					must(t, put(d, string(rune(KindReceipt))+rand.Text(), rnd(size/2)))
					must(t, put(d, string(rune(KindHead))+fmt.Sprint(mr.IntN(3000*(1+follower))), rnd(size)))
				}
				done := false
				go func() {
					for !done {
						for range follower {
							write()
						}
						time.Sleep(20 * time.Millisecond)
					}
				}()
				var line []int
				deep := 0
				for range 200 {
					n := 0
					for end := time.Now().Add(12 * time.Second); time.Now().Before(end); n++ {
						next := time.Now().Add(20 * time.Millisecond)
						q.Wait(t.Context(), admission.Task{Flow: admission.Flow{Class: admission.Promised}, Cost: 112 * runtime.GOMAXPROCS(0)})
						write()
						time.Sleep(time.Until(next))
					}
					line = append(line, n/6)
					v := d.DB.tree.runs.View()
					deep = max(deep, v.Depth())
					v.Release()
				}
				done = true
				time.Sleep(time.Second)
				a, m := d.DB.tree.runs.Written()
				var s, ss float64
				lo := 100
				for _, x := range line[40:] {
					s += float64(x)
					ss += float64(x * x)
					lo = min(lo, x)
				}
				fmt.Printf("follower %d rate %d: added %d merged %d deepest %d mean %.0f sd %.0f least %d\n %v\n", follower, rate>>10, a>>20, m>>20, deep, s/160, math.Sqrt(ss/160-s*s/25600), lo, line[140:])
			})
		}
	}
}
func rnd(n int) []byte { b := make([]byte, n); rand.Read(b); return b }
