package workers_test

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/test/cluster"
	"github.com/keelhaul/keelhaul/test/cluster/clustertest"
	"github.com/keelhaul/keelhaul/test/must"
	"github.com/keelhaul/keelhaul/test/solo"
)

func TestPythonLibrary(t *testing.T) {
	t.Parallel()
	clustertest.RunPython(t, "-m", "unittest", "discover", "-s", "../../clients/python/actor_tests")
}

const boxes = "python3 testdata/boxes.py"

// language has the worker of ./mixed in one language.
type language struct {
	boxes     string // its command
	env       []string
	exception string // the class of what it raises
}

func python(t *testing.T) language {
	_, env := clustertest.PythonActors(t)
	return language{boxes: boxes, env: env, exception: "ValueError"}
}

// mixed is a cluster of ./mixed with its worker.
type mixed struct {
	*cluster.Cluster
	language
	t    *testing.T
	dir  string
	flaw string // a file that each worker reads as it starts
}

func startMixed(t *testing.T, in func(*testing.T) language, nodes int) mixed {
	t.Parallel()
	m := mixed{language: in(t), t: t, dir: t.TempDir(), flaw: filepath.Join(t.TempDir(), "flaw")}
	m.Cluster = clustertest.Start(t, cluster.Config{
		Program: clustertest.Build(t, "test/workers/mixed"), Worker: m.boxes, Nodes: nodes, Dir: m.dir,
		Env: append(m.env, "FLAW="+m.flaw), Args: []string{"--workers", "1", "--worker-memory", "128MiB"},
	})
	return m
}

// request is a send if it has an id.
func (m mixed) request(path, id, body string) string {
	r := must.Get(http.NewRequest(http.MethodGet, m.Nodes[0].URL+path, nil))
	if id != "" {
		r = must.Get(http.NewRequest(http.MethodPost, m.Nodes[0].URL+path, strings.NewReader(body)))
		r.Header.Set("Idempotency-Key", id)
	}
	response, err := http.DefaultClient.Do(r)
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	answer, _ := io.ReadAll(response.Body) // a part of one matches nothing
	return string(answer)
}

// await repeats a request until its answer matches, and returns the last group of that.
func (m mixed) await(path, id, body, pattern string) string {
	m.t.Helper()
	for end := time.Now().Add(time.Minute); ; time.Sleep(50 * time.Millisecond) {
		answer := m.request(path, id, body)
		if found := regexp.MustCompile(pattern).FindStringSubmatch(answer); found != nil {
			return found[len(found)-1]
		} else if time.Now().After(end) {
			m.t.Errorf("%s %s: nothing is like %s in %s", path, body, pattern, answer)
			return ""
		}
	}
}

// offspringOf lists all the processes below one.
func offspringOf(pid int) (pids []int) {
	output, _ := exec.Command("pgrep", "-P", strconv.Itoa(pid)).Output() // it fails if there are none
	for field := range strings.FieldsSeq(string(output)) {
		child := must.Get(strconv.Atoi(field))
		pids = append(append(pids, child), offspringOf(child)...)
	}
	return pids
}

func TestGoAndPythonReachEachOther(t *testing.T) { reachEachOther(startMixed(t, python, 3)) }

func reachEachOther(m mixed) {
	m.await("/v1/actors/clerk/ada/order", "1", `{"box": "b"}`, `"position":1`)
	m.await("/v1/actors/clerk/ada", "", "", `"packed":\[2,2\]`)
	m.await("/v1/actors/clerk/bob/count", "1", `{"goods": ["tea", "rice", "salt"]}`, `"position":1`)
	m.await("/v1/actors/clerk/bob", "", "", `"packed":\[3\]`)
	m.await("/v1/actors/clerk/bob/count", "2", `{}`, `"position":3`)
	m.await("/v1/actors/clerk/bob", "", "", `"packed":\[3,0\]`)
	for range 2 {
		m.await("/v1/actors/box/b/bill", "1", `{"cents": 900}`, `"position"`)
	}
	m.await("/v1/actors/box/b", "", "", `"state":{"goods":\["tea","rice"\],"heard":\[901,1800,4999100\]}`)
	m.await("/v1/actors/account/acme", "", "", `"charges":1,"charged_cents":900`)
	m.await("/openapi.json", "", "", `/v1/actors/box/{key}/pack`)

	var senders sync.WaitGroup
	for i := range 40 {
		senders.Go(func() { m.await("/v1/actors/box/b/note", fmt.Sprint("note", i), `{"how": "x"}`, `"reply":\d+`) })
	}
	senders.Wait()
	m.await("/v1/actors/box/b/note", "last", `{"how": "y"}`, `"reply":41`)
	m.await("/v1/actors/box/b/collections/log?after=0039", "", "", `"0040".*"y"`)
	m.await("/v1/indexes/box/goods?eq=2", "", "", `"key":"b"`)
}

func TestAWorkersTroubleCostsNoNodeAndNoAnswer(t *testing.T) {
	surviveTrouble(t, startMixed(t, python, 1))
}

func surviveTrouble(t *testing.T, m mixed) {
	const each = 300
	var senders sync.WaitGroup
	for box := range 4 {
		senders.Go(func() {
			for i := range each {
				m.await(
					fmt.Sprintf("/v1/actors/box/%d/pack", box),
					fmt.Sprint(i),
					`{"goods": ["tea"]}`,
					fmt.Sprintf(`"reply":{"goods":%d}`, i+1),
				)
				time.Sleep(20 * time.Millisecond)
			}
		})
	}
	for how, text := range map[string]string{
		"exit":  `it ended its worker \(exit status 3\)`,
		"hang":  `it ran for more than 2s, and its worker was ended; a turn must not wait`,
		"gorge": `its worker was ended with \d+ MiB, over twice --worker-memory`,
		"raise": m.exception + `: no raise`,
	} {
		path := "/v1/actors/box/" + how + "/trouble"
		m.await(path, "1", `{"how": "`+how+`"}`, `"handler_failed".*not applied: `+text+`"`)
		m.await(path, "2", `{"how": ""}`, `"position":1,`)
	}
	leaky := m.await("/v1/actors/box/leak/trouble", "1", `{"how": "leak"}`, `"reply":(\d+)`)
	senders.Wait()
	awaitEnd(t, leaky)

	if !m.Nodes[0].Running() {
		t.Fatal("the node has ended")
	}
	if log := string(must.Get(os.ReadFile(filepath.Join(m.dir, "n1.log")))); strings.Contains(log, "no raise") {
		t.Errorf("the log quotes an exception:\n%s", log)
	}

	// Not even one in an endless loop outlives its node.
	workers := offspringOf(m.Nodes[0].PID())
	go m.request("/v1/actors/box/orphan/trouble", "1", `{"how": "hang"}`)
	time.Sleep(500 * time.Millisecond)
	m.Nodes[0].Kill()
	for _, pid := range workers {
		awaitEnd(t, strconv.Itoa(pid))
	}
}

func awaitEnd(t *testing.T, pid string) {
	for end := time.Now().Add(time.Minute); ; time.Sleep(50 * time.Millisecond) {
		state, _ := exec.Command("ps", "-o", "state=", "-p", pid).Output() // it fails if there is none
		if len(state) == 0 || state[0] == 'Z' {
			return
		} else if time.Now().After(end) {
			_ = syscall.Kill(must.Get(strconv.Atoi(pid)), syscall.SIGKILL) // or it would spin for good
			t.Fatalf("worker %s lives on", pid)
		}
	}
}

func TestANodeWithoutWorkersStopsHostingUntilOneStarts(t *testing.T) {
	m := startMixed(t, python, 3)
	pack := func(round int) {
		for box := range 30 {
			m.await(
				fmt.Sprintf("/v1/actors/box/%d/pack", box),
				fmt.Sprint(round),
				`{"goods": ["tea"]}`,
				fmt.Sprintf(`"reply":{"goods":%d}`, round),
			)
		}
	}
	pack(1)
	must.Do(t, os.WriteFile(m.flaw, []byte("import"), 0o600))
	m.Nodes[0].Pause() // so that it loses them all at once
	for _, pid := range offspringOf(m.Nodes[0].PID()) {
		_ = syscall.Kill(pid, syscall.SIGKILL) // it may have ended with its parent
	}
	m.Nodes[0].Resume()
	m.await("/readyz", "", "", "its worker .* ended before it had declared its actors")
	pack(2)
	must.Do(t, os.Remove(m.flaw))
	m.await("/readyz", "", "", `"status":"ready"`)
	pack(3)
}

func TestWorkersShareNothingThatTheirProgramHasLoaded(t *testing.T) {
	t.Parallel()
	_, env := clustertest.PythonActors(t)
	m := startNode(t, "python3 testdata/loaded.py", env)
	for i := range 4 {
		loader, worker, _ := strings.Cut(m.await("/v1/actors/probe/p/ask", fmt.Sprint(i), "{}", `"reply":\[(.*?)\]`), ",")
		if loader != worker {
			t.Fatalf("worker %s is a copy of %s", worker, loader)
		}
		must.Do(t, syscall.Kill(must.Get(strconv.Atoi(worker)), syscall.SIGKILL))
		awaitEnd(t, worker)
	}
}

func TestAProgramThatCannotBeServedSaysWhyAtItsStart(t *testing.T) {
	t.Parallel()
	_, env := clustertest.PythonActors(t)
	refuseToStart(t, env, []flawed{
		{"import", boxes, "ImportError: a library is missing"},
		{"union", boxes, `actor type "box": collection "either": value is a union`},
		{"stub", boxes, `account's "charge": it has the field "CENTS", and its receiver has not`},
		{"no pack", boxes, `the Go stub of "pack": the actor type "box" has no message "pack"`},
		{"", "", `actor type "box" is declared InWorker, and no worker has it`},
		{"", "true", "it ended before it had declared its actors (exit status 0)"},
		{"", "echo nonsense >&4; sleep 60", "something else than Keelhaul's protocol"},
	})
}

type flawed struct{ flaw, worker, want string }

func refuseToStart(t *testing.T, env []string, cases []flawed) {
	program, flaw := clustertest.Build(t, "test/workers/mixed"), filepath.Join(t.TempDir(), "flaw")
	for _, c := range cases {
		must.Do(t, os.WriteFile(flaw, []byte(c.flaw), 0o600))
		cmd := exec.CommandContext(t.Context(), program, "serve", "--insecure", "--name", "n", "--data", t.TempDir(),
			"--listen", solo.IP()+":7400", "--http", "127.0.0.1:0", "--worker", c.worker)
		cmd.Env = append(os.Environ(), append(env, "FLAW="+flaw)...)
		if output, err := cmd.CombinedOutput(); err == nil || !strings.Contains(string(output), c.want) {
			t.Errorf("%+v: %v\n%s", c, err, output)
		}
	}
}

func TestAWorkerThatRunsNoThreadDoesNotOutliveItsNode(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("skipped: only Linux ends it")
	}
	m := startMixed(t, python, 1)
	m.await("/v1/actors/box/b/pack", "1", `{"goods": []}`, `"position":1`)
	go m.request("/v1/actors/box/b/trouble", "2", `{"how": "backtrack"}`)
	pid := m.awaitFile(m.flaw+".spinning", `\d+`)
	m.Nodes[0].Kill()
	awaitEnd(t, pid)
}
