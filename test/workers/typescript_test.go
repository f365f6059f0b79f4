package workers_test

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/test/cluster/clustertest"
)

func typeScript(t *testing.T) language {
	library, env := clustertest.TypeScriptActors(t)
	return language{boxes: fmt.Sprintf("node '%s/build/actors/boxes.js'", library), env: env, exception: "RangeError"}
}

func TestTypeScriptLibrary(t *testing.T) {
	t.Parallel()
	clustertest.RunTypeScript(t, "--test", "shared.test.js", "generated.test.js")
}

func TestTypeScriptLosesNoValueInSilence(t *testing.T) {
	t.Parallel()
	clustertest.RunTypeScript(t, "--test", "values.test.js")
}

func TestATurnInTypeScriptLeavesNothingForLater(t *testing.T) {
	t.Parallel()
	clustertest.RunTypeScript(t, "--test", "later.test.js")
}

// The bank's extra answer comes as late as it can: when the connection brings the next request.
func TestAProviderInTypeScriptNeverGetsAnotherCallsAnswer(t *testing.T) {
	t.Parallel()
	type firstPath struct{}
	bank := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		first := r.Context().Value(firstPath{}).(*string)
		*first = cmp.Or(*first, r.URL.Path)
		fmt.Fprint(w, *first)
	}))
	bank.Config.ConnContext = func(ctx context.Context, _ net.Conn) context.Context {
		return context.WithValue(ctx, firstPath{}, new(string))
	}
	bank.Start()
	defer bank.Close()
	library, env := clustertest.TypeScriptActors(t)
	m := startNode(t, fmt.Sprintf("node '%s/build/actors/debits.js'", library), env)
	for _, key := range []string{"fetch-1", "fetch-2", "fetch-3", "http-1", "http-2", "http-3"} {
		m.await("/v1/actors/account/"+key+"/debit", "1", fmt.Sprintf(`"%s/%s"`, bank.URL, key), `"position":1`)
		if told := m.await("/v1/actors/account/"+key, "", "", `"told":"/(.+?)"`); told != key {
			t.Errorf("%s got the answer of %s", key, told)
		}
	}
}

func TestGoAndTypeScriptReachEachOther(t *testing.T) { reachEachOther(startMixed(t, typeScript, 3)) }

func TestATypeScriptWorkersTroubleCostsNoNodeAndNoAnswer(t *testing.T) {
	surviveTrouble(t, startMixed(t, typeScript, 1))
}

func TestAProviderInALoopDoesNotOutliveItsNode(t *testing.T) {
	launchers := map[string]string{"as it is": ""}
	if runtime.GOOS == "linux" { // whose kernel ends a worker's group, so that only this shows the library's own watch
		launchers["in another process group"] = "setsid --wait "
	}
	for name, launcher := range launchers {
		t.Run(name, func(t *testing.T) {
			m := startMixed(t, func(t *testing.T) language {
				l := typeScript(t)
				l.boxes = launcher + l.boxes
				return l
			}, 1)
			m.await("/v1/actors/box/b/trouble", "1", `{"how": "spin"}`, `"position":1`)
			pid := m.awaitFile(m.flaw+".spinning", `\d+`)
			m.Nodes[0].Kill()
			awaitEnd(t, pid)
		})
	}
}

func TestAWorkerThatFillsAPipeLosesNoOutput(t *testing.T) {
	m := startMixed(t, func(t *testing.T) language {
		l := typeScript(t)
		l.boxes += " | cat"
		return l
	}, 1)
	m.await("/v1/actors/box/b/trouble", "1", `{"how": "shout"}`, `"position":1`)
	m.awaitFile(filepath.Join(m.dir, "n1.log"), "that is all")
}

func TestATypeScriptProgramThatCannotBeServedSaysWhyAtItsStart(t *testing.T) {
	t.Parallel()
	l := typeScript(t)
	refuseToStart(t, l.env, []flawed{
		{"import", l.boxes, "Error: a library is missing"},
		{"union", l.boxes, `a value of the collection "either" is a union`},
		{"stub", l.boxes, `account's "charge": it has the field "CENTS", and its receiver has not`},
		{"no pack", l.boxes, `the Go stub of "pack": the actor type "box" has no message "pack"`},
	})
}

// awaitFile returns the first match in a file, once it has one.
func (m mixed) awaitFile(path, pattern string) string {
	for end := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		text, _ := os.ReadFile(path) // it may not be there yet
		if found := regexp.MustCompile(pattern).Find(text); found != nil {
			return string(found)
		} else if time.Now().After(end) {
			m.t.Fatalf("nothing in %s is like %s", path, pattern)
		}
	}
}
