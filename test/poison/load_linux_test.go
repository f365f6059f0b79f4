package poison_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/cluster"
	"github.com/keelhaul/keelhaul/test/must"
)

// workers lists the processes other than nodes that run on a cluster's data folders.
func workers(c *cluster.Cluster) (procs []string) {
	all, _ := filepath.Glob("/proc/[0-9]*")
	for _, proc := range all {
		if isOf(c, proc) && strings.Contains(readText(proc+"/environ"), "_KEELHAUL_GO_WORKER=") {
			procs = append(procs, proc)
		}
	}
	return procs
}

func isOf(c *cluster.Cluster, proc string) bool {
	return strings.Contains(readText(proc+"/cmdline"), filepath.Dir(c.Nodes[0].Log)+"/")
}

func readText(path string) string {
	text, _ := os.ReadFile(path) // the process may have ended
	return string(text)
}

// killAbove does what a container's limit does to each of a cluster's processes, until stop is closed.
func killAbove(c *cluster.Cluster, bytes int, stop <-chan struct{}) {
	for {
		all, _ := filepath.Glob("/proc/[0-9]*")
		for _, proc := range all {
			var pid, mapped, resident int
			_, _ = fmt.Sscan(filepath.Base(proc)+" "+readText(proc+"/statm"), &pid, &mapped, &resident)
			if resident*os.Getpagesize() > bytes && isOf(c, proc) {
				_ = syscall.Kill(pid, syscall.SIGKILL)
			}
		}
		select {
		case <-stop:
			return
		case <-time.After(20 * time.Millisecond):
		}
	}
}

// The load goes to the very handler that is deadly, so it shares a worker with the culprit.
func TestRealFatalMessageUnderLoadGets500AndLeavesNoChild(t *testing.T) {
	if testing.Short() {
		t.Skip("skipped under -short: it runs real processes")
	}
	for _, c := range []struct {
		bug   Bug
		nodes int
	}{{"hoard", 3}, {"overflow", 5}} {
		t.Run(fmt.Sprint(c.bug, "/", c.nodes), func(t *testing.T) {
			s := superviseAs(t, cluster.Config{Nodes: c.nodes, Replicas: c.nodes, Shards: 8, Secure: true, Args: []string{"--memory", "512MiB"}})
			var background sync.WaitGroup
			var served atomic.Int64
			stop := make(chan struct{})
			finish := sync.OnceFunc(func() { close(stop); background.Wait() })
			defer finish()
			background.Go(func() { killAbove(s.Cluster, 768<<20, stop) })
			for client := range 16 {
				background.Go(func() {
					for i := 0; ; i++ {
						select {
						case <-stop:
							return
						case <-time.After(20 * time.Millisecond):
						}
						var answer struct{ Results []struct{ Status int } }
						send := api.Send{Type: "box", Key: fmt.Sprint(client, "-", i/10), Message: "do", ID: fmt.Sprint(i), Body: []byte(`{}`)}
						_ = s.Nodes[i%c.nodes].Post(t.Context(), "/v1/batch", api.Batch{Sends: []api.Send{send}}, &answer) // the node may be dead
						for _, r := range answer.Results {
							if r.Status == 200 {
								served.Add(1)
							} else if r.Status == 500 {
								t.Errorf("the innocent message for %s got 500", send.Key)
							}
						}
					}
				})
			}
			for _, key := range []string{"a", "b", "c", "d"} {
				s.send(500, message(key, "do", fmt.Sprintf(`{"Bug": %q}`, c.bug)))
				before := served.Load()
				s.until(func(*cluster.Node) error {
					if served.Load() < before+100 {
						return fmt.Errorf("the load is not served")
					}
					return nil
				})
			}
			if t.Logf("%d deaths", s.deaths); s.deaths > 3 {
				t.Fail()
			}
			finish()
			for _, n := range s.Nodes {
				n.Kill()
			}
			for deadline := time.Now().Add(time.Minute); len(workers(s.Cluster)) > 0; time.Sleep(100 * time.Millisecond) {
				if time.Now().After(deadline) {
					must.Do(t, fmt.Errorf("these have outlived their nodes: %v", workers(s.Cluster)))
				}
			}
		})
	}
}
