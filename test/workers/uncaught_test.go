package workers_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/test/cluster/clustertest"
	"github.com/keelhaul/keelhaul/test/must"
)

func TestAnUncaughtExceptionInPythonIsLoggedWithoutItsText(t *testing.T) {
	t.Parallel()
	_, env := clustertest.PythonActors(t)
	logWithoutCard(startNode(t, "python3 testdata/uncaught.py", env), `(?s)LookupError.*decline.*LookupError.*decline`)
}

func TestAnExceptionWhoseStackCannotBeReadIsLoggedWithoutItsText(t *testing.T) {
	t.Parallel()
	_, env := clustertest.PythonActors(t)
	m := startNode(t, "python3 testdata/uncaught.py", env)
	m.await("/v1/actors/till/b/cancel", "1", `"card-4111"`, `exit status 1`)
	logWithoutCard(m, `(?s)CancelledError.*LookupError`)
	if log := must.Get(os.ReadFile(filepath.Join(m.dir, "n1.log"))); strings.Contains(string(log), "A node runs this program") {
		t.Errorf("the worker went on to run its script again:\n%s", log)
	}
}

func TestAnUncaughtErrorInTypeScriptIsLoggedWithoutItsMessage(t *testing.T) {
	t.Parallel()
	library, env := clustertest.TypeScriptActors(t)
	logWithoutCard(startNode(t, fmt.Sprintf("node '%s/build/actors/uncaught.js'", library), env), `(?s)RangeError.*decline`)
}

func logWithoutCard(m mixed, reports string) {
	const card = "card-4111"
	m.await("/v1/actors/till/a/pay", "1", `"`+card+`"`, `"position":1`)
	m.await("/v1/actors/till/a", "", "", `"position":2`)
	path := filepath.Join(m.dir, "n1.log")
	m.awaitFile(path, reports)
	if log := string(must.Get(os.ReadFile(path))); strings.Contains(log, card) {
		m.t.Errorf("the log has the message's text:\n%s", log)
	}
}
