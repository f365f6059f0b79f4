package keelhaul

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/test/must"
)

// runAndPanic runs a node, writes to descriptor 2 once the node has taken that, and panics after the node's end.
func runAndPanic(dir string) {
	running, stop := context.WithCancel(context.Background())
	until := func(what string, done func() bool) {
		for began := time.Now(); !done(); time.Sleep(10 * time.Millisecond) {
			if time.Since(began) > time.Minute {
				fmt.Fprintln(os.Stderr, "gave up waiting until", what)
				os.Exit(1)
			}
		}
	}
	go func() {
		defer stop()
		until("the node takes descriptor 2", func() bool {
			place, _ := os.Readlink("/proc/self/fd/2")
			return strings.HasPrefix(place, "pipe:") || strings.HasSuffix(place, env.StderrSuffix)
		})
		print("runtime: a library's own\npanic: and another\n", "a later line\n")
		until("the node passes the lines on", func() bool {
			log, _ := os.ReadFile(filepath.Join(dir, "log"))
			return strings.Contains(string(log), "a later line")
		})
	}()
	own := fmt.Sprintf("127.255.%d.%d", os.Getpid()/250%250, os.Getpid()%250) // no test cluster has one of these
	err := Node{Name: "n1", Data: filepath.Join(dir, "data"), Listen: own + ":9470", HTTP: own + ":9472", Insecure: true, Isolate: true}.Run(running)
	if err != nil {
		panic(err)
	}
	panic("after the node's end")
}

func TestANodeWithholdsOnlyItsOwnCrashes(t *testing.T) {
	if dir := os.Getenv("RUN_AND_PANIC"); dir != "" {
		runAndPanic(dir)
	}
	dir := t.TempDir()
	log := must.Get(os.Create(filepath.Join(dir, "log")))
	defer log.Close()
	defer env.DefaultRunDir.Remove(filepath.Join(dir, "data"))
	program := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	program.Env, program.Stderr = append(os.Environ(), "RUN_AND_PANIC="+dir), log
	end := program.Run()
	printed := string(must.Get(os.ReadFile(log.Name())))
	for _, want := range []string{"a later line", "panic: after the node's end"} {
		if !strings.Contains(printed, want) {
			t.Errorf("the program ended (%v) without printing %q:\n%s", end, want, printed)
		}
	}
}
