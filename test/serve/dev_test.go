package serve_test

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/test/cluster/clustertest"
	"github.com/keelhaul/keelhaul/test/must"
)

// capture starts cmd, and returns a way to read its output so far.
func capture(t *testing.T, cmd *exec.Cmd) (output func() string) {
	file, err := os.CreateTemp(t.TempDir(), "output")
	must.Do(t, err)
	defer file.Close()
	cmd.Stdout, cmd.Stderr = file, file
	must.Do(t, cmd.Start())
	t.Cleanup(func() {
		_ = cmd.Process.Kill()
		_ = cmd.Wait()
	})
	return func() string {
		text, _ := os.ReadFile(file.Name())
		return string(text)
	}
}

var nodeRow = regexp.MustCompile(`(?m)^  n\d+ +http://(\S+)`)

func TestDevResumesAndTakesItsNodesDownWithIt(t *testing.T) {
	t.Parallel()
	program, cli := clustertest.Build(t, "examples/parcelwise"), clustertest.Build(t, "cmd/keelhaul")
	data := filepath.Join(t.TempDir(), "new")
	t.Cleanup(func() { clustertest.ShowLogs(t, data) })

	for run, end := range []syscall.Signal{syscall.SIGINT, syscall.SIGKILL} {
		dev := exec.Command(program, "dev", "--data", data, "--http", "127.0.0.1:0")
		output := capture(t, dev)
		eventually(t, func() error { return says(output(), "Ctrl-C stops") })
		nodes := nodeRow.FindAllStringSubmatch(output(), -1)
		if len(nodes) != 3 {
			t.Fatalf("want three nodes in:\n%s", output())
		}

		answer, err := exec.Command(cli, "--url", nodes[2][1], "--json", "send", "shipment/1", "payment", `{"cents": 1}`).CombinedOutput()
		if !regexp.MustCompile(fmt.Sprintf(`"position": ?%d,`, run+1)).Match(answer) {
			t.Fatalf("run %d: %v: %s", run+1, err, answer)
		}

		must.Do(t, dev.Process.Signal(end))
		if err := dev.Wait(); end == syscall.SIGINT && err != nil {
			t.Fatalf("dev answered Ctrl-C with %v", err)
		}
		for _, node := range nodes {
			eventually(t, func() error {
				conn, err := net.Dial("tcp", node[1])
				if err != nil {
					return nil
				}
				conn.Close()
				return fmt.Errorf("the node at %s has outlived dev", node[1])
			})
		}
	}
	// A node's port closes before its files do.
	for _, name := range []string{"n1", "n2", "n3"} {
		eventually(t, func() error {
			lock, err := vfs.Default.Lock(filepath.Join(data, name, "lock"))
			if err == nil {
				err = lock.Close()
			}
			return err
		})
	}
}
