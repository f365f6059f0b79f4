package poison_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/cluster"
	"github.com/keelhaul/keelhaul/test/cluster/clustertest"
	"github.com/keelhaul/keelhaul/test/must"
)

// supervised is some real processes, which are started again when they exit.
type supervised struct {
	*cluster.Cluster
	t      *testing.T
	deaths int
}

func supervise(t *testing.T, env ...string) *supervised {
	return superviseAs(t, cluster.Config{Env: env})
}

func superviseAs(t *testing.T, config cluster.Config) *supervised {
	config.Program, config.Dir = os.Args[0], t.TempDir()
	t.Cleanup(func() { clustertest.ShowLogs(t, config.Dir) })
	c, err := cluster.Start(t.Context(), config)
	must.Do(t, err)
	t.Cleanup(func() { must.Do(t, c.Close()) })
	return &supervised{Cluster: c, t: t}
}

// until is patient, because a busy machine must not fail a test.
func (s *supervised) until(check func(*cluster.Node) error) {
	s.t.Helper()
	for try, deadline := 0, time.Now().Add(5*time.Minute); ; try++ {
		for _, n := range s.Nodes {
			if !n.Running() {
				s.deaths++
				must.Do(s.t, n.Start())
			}
		}
		if err := check(s.Nodes[try%len(s.Nodes)]); err == nil {
			return
		} else if time.Now().After(deadline) || s.deaths > 3 {
			s.t.Fatalf("after %d deaths: %v", s.deaths, err)
		}
		time.Sleep(100 * time.Millisecond)
	}
}

// send repeats a batch until each of its sends has that status.
func (s *supervised) send(status int, sends ...api.Send) {
	s.t.Helper()
	s.until(func(n *cluster.Node) error {
		var answer struct{ Results []struct{ Status int } }
		err := n.Post(s.t.Context(), "/v1/batch", api.Batch{Sends: sends}, &answer)
		for _, r := range answer.Results {
			if r.Status != status {
				return fmt.Errorf("a send got %d", r.Status)
			}
		}
		return err
	})
}

func message(key, name, body string) api.Send {
	return api.Send{Type: "box", Key: key, Message: name, ID: body, Body: []byte(body)}
}

type realCrash struct{ by, reason, crash string }

func TestRealCrashesAreParkedAndShown(t *testing.T) {
	parkedAndShown(t, map[Bug]realCrash{
		"overflow":    {"timer", "stack overflow", "poison_test.recurse"},
		"exit":        {"timer", "exit status 1", "the tariff is missing"},
		"stray panic": {"mail", "exit status 2", "on another goroutine"},
	})
}

func parkedAndShown(t *testing.T, crashes map[Bug]realCrash) {
	cli := clustertest.Build(t, "cmd/keelhaul")
	for bug, c := range crashes {
		t.Run(string(bug), func(t *testing.T) {
			s := supervise(t)
			s.send(200, message("a", "later", fmt.Sprintf(`{"By": %q, "Bug": %q}`, c.by, bug)))
			var list api.StuckList
			s.until(func(n *cluster.Node) error {
				if err := n.Get(t.Context(), "/v1/parked", &list); err != nil || len(list.Messages) != 1 {
					return fmt.Errorf("parked: %v, %v", list, err)
				}
				return nil
			})
			shows := func(text string, args ...string) {
				s.until(func(n *cluster.Node) error {
					if out, _ := exec.Command(cli, append([]string{"--url", n.URL}, args...)...).CombinedOutput(); !strings.Contains(string(out), text) {
						return fmt.Errorf("keelhaul %v does not say %q:\n%s", args, text, out)
					}
					return nil
				})
			}
			shows(c.reason, "parked")
			shows(c.crash, "parked", "show", list.Messages[0].Actor, list.Messages[0].ID)
			shows(c.reason, "doctor")
			s.send(200, message("a", "do", `{}`), message("a'", "do", `{}`))
			if t.Logf("%d deaths", s.deaths); s.deaths > 3 {
				t.Fail()
			}
		})
	}
}

func TestRealCrashesOfAProviderAreParkedAndShown(t *testing.T) {
	parkedAndShown(t, map[Bug]realCrash{
		"overflow": {"call", "stack overflow", "poison_test.recurse"},
		"exit":     {"call", "exit status 1", "the tariff is missing"},
	})
}

func TestRealEndlessLoopsAreShakenOff(t *testing.T) {
	if testing.Short() {
		t.Skip("skipped under -short: it runs real processes")
	}
	s := supervise(t, "GOMAXPROCS=1")
	var loops []api.Send
	for i := range 30 {
		loops = append(loops, message(fmt.Sprint(i), "do", `{"Bug": "spin"}`))
	}
	var ignored any
	_ = s.Nodes[0].Post(t.Context(), "/v1/batch", api.Batch{Sends: loops}, &ignored) // the nodes may be too busy to answer
	s.until(func(*cluster.Node) error {
		if s.deaths == 0 {
			return fmt.Errorf("no node has stopped")
		}
		return nil
	})
	s.send(500, loops[0])
	s.send(200, message("other", "later", `{}`))
}

// The handler has returned by the time that its goroutine panics, but its turn is not saved.
func TestRealPanicBehindACallKillsNoHostAfterHost(t *testing.T) { panicBehindACall(t, "timer") }

func TestRealPanicBehindAProviderKillsNoHostAfterHost(t *testing.T) { panicBehindACall(t, "call") }

func panicBehindACall(t *testing.T, by string) {
	if testing.Short() {
		t.Skip("skipped under -short: it runs real processes")
	}
	s := supervise(t)
	s.send(200, message("a", "later", fmt.Sprintf(`{"By": %q, "Bug": "fire and forget"}`, by)))
	s.until(func(n *cluster.Node) error {
		var read struct{ State Box }
		var list api.StuckList
		err := errors.Join(n.Get(t.Context(), "/v1/actors/box/a", &read), n.Get(t.Context(), "/v1/parked", &list))
		if read.State.Done+read.State.Replies+len(list.Messages) == 0 {
			return fmt.Errorf("it is neither applied nor parked: %v", err)
		}
		return nil
	})
	if t.Logf("%d deaths", s.deaths); s.deaths > 3 {
		t.Fail()
	}
}

func TestRealCrashesAreLoggedWithoutValues(t *testing.T) {
	values := regexp.MustCompile(`[({ ]0x[0-9a-f]+.*|on another goroutine`)
	for bug, cause := range map[Bug]string{"overflow": "\nfatal error: stack overflow\n", "stray panic": "\npanic: "} {
		t.Run(string(bug), func(t *testing.T) {
			s := supervise(t)
			s.send(200, message("a", "later", fmt.Sprintf(`{"By": "timer", "Bug": %q}`, bug)))
			s.until(func(n *cluster.Node) error {
				log := string(must.Get(os.ReadFile(n.Log)))
				if !strings.Contains(log, cause) || !strings.Contains(log, "poison_test.") {
					return errors.New("no log says what crashed where")
				} else if value := values.FindString(log); value != "" {
					t.Errorf("a log has %q", value)
				}
				return nil
			})
		})
	}
}
