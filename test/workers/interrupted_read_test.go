package workers_test

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/test/cluster"
	"github.com/keelhaul/keelhaul/test/cluster/clustertest"
	"github.com/keelhaul/keelhaul/test/must"
)

// startNode runs one keelhaul-node, whose actors are all the worker's.
func startNode(t *testing.T, worker string, env []string) mixed {
	m := mixed{t: t, dir: t.TempDir()}
	m.Cluster = clustertest.Start(t, cluster.Config{
		Program: clustertest.Build(t, "cmd/keelhaul-node"), Worker: worker, Nodes: 1, Dir: m.dir, Env: env,
		Args: []string{"--workers", "1"},
	})
	return m
}

func TestAReadInPythonThatIsInterruptedGivesNobodyAnothersData(t *testing.T) {
	t.Parallel()
	_, env := clustertest.PythonActors(t)
	interruptEveryLine(startNode(t, "python3 testdata/shelves.py", env))
}

func TestAReadInTypeScriptThatIsInterruptedGivesNobodyAnothersData(t *testing.T) {
	t.Parallel()
	library, env := clustertest.TypeScriptActors(t)
	statement := regexp.MustCompile(`(?m)^ {8,}.*;$`)
	for _, name := range []string{"collection.js", "turn.js", "pipes.js"} {
		path := filepath.Join(library, "dist/actors", name)
		text := statement.ReplaceAllString(string(must.Get(os.ReadFile(path))), "$0 globalThis.eachLine?.();")
		text = regexp.MustCompile(` globalThis.eachLine\?\.\(\);(\s+else)`).ReplaceAllString(text, "$1")
		must.Do(t, os.WriteFile(path, []byte(text), 0o600))
	}
	interruptEveryLine(startNode(t, fmt.Sprintf("node '%s/build/actors/shelves.js'", library), env))
}

// interruptEveryLine wants each turn to see its own items, or else to be the interrupted one, and to save nothing.
func interruptEveryLine(m mixed) {
	const ended = "it ended its worker"
	look := func(key string, line int) (answer string) {
		path, body := "/v1/actors/shelf/"+key, fmt.Sprintf(`{"line": %d}`, line)
		answer = m.await(path+"/look", "1", body, `.*(?:"position"|"handler_failed").*`)
		if line > 0 && strings.Contains(answer, ended) {
			m.await(path, "", "", `"position":0`)
		} else if strings.Contains(answer, fmt.Sprintf(`"items":["%s/b","%[1]s/a"]`, key)) {
			m.await(path, "", "", fmt.Sprintf(`"owner":%q`, key))
		} else {
			m.t.Fatalf("%s got %s", key, answer)
		}
		return answer
	}
	survived, fatal := 0, 0
	for line := 1; ; line++ {
		answer := look(fmt.Sprint("interrupted", line), line)
		for i := range 3 {
			look(fmt.Sprintf("sound%d-%d", line, i), 0)
		}
		if strings.Contains(answer, `"interrupted":false`) {
			break
		} else if strings.Contains(answer, ended) {
			fatal++
		} else {
			survived++
		}
	}
	m.t.Logf("the worker went on after %d interruptions, and ended at %d", survived, fatal)
	if survived < 5 || fatal < 5 {
		m.t.Error("the interruptions have not reached all of a read")
	}
}
