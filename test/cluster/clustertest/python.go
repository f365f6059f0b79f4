package clustertest

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/test/must"
)

// PythonActors builds keelhaul-node. It returns its path, and the variables with which a command finds
// that, and a python3 that has the clone's package and pydantic.
func PythonActors(t testing.TB) (node string, env []string) {
	t.Helper()
	module := must.Get(exec.Command("go", "env", "GOMOD").Output())
	clients := filepath.Join(filepath.Dir(strings.TrimSpace(string(module))), "clients/python")
	bin := filepath.Join(clients, ".venv/bin")
	Need(
		t,
		"pydantic, which 'make client-tools' installs",
		exec.Command(filepath.Join(bin, "python3"), "-c", "import pydantic").Run(),
	)
	node = Build(t, "cmd/keelhaul-node")
	return node, []string{
		"PATH=" + strings.Join([]string{filepath.Dir(node), bin, os.Getenv("PATH")}, string(os.PathListSeparator)),
		"PYTHONPATH=" + filepath.Join(clients, "src"), "PYTHONPYCACHEPREFIX=" + t.TempDir(), "PYTHONUTF8=1",
	}
}

// RunPython runs python3 as [PythonActors] finds it, and fails the test if that fails.
func RunPython(t testing.TB, args ...string) {
	t.Helper()
	_, env := PythonActors(t)
	cmd := exec.CommandContext(t.Context(), "sh", append([]string{"-c", `exec python3 "$@"`, "sh"}, args...)...)
	cmd.Env = append(os.Environ(), env...)
	output, err := cmd.CombinedOutput()
	t.Logf("%s", output)
	must.Do(t, err)
}
