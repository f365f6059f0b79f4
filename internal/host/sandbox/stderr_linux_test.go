package sandbox

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/test/must"
)

// runDir is a folder in memory.
func runDir(t *testing.T) string {
	dir := must.Get(os.MkdirTemp("/dev/shm", "keelhaul-test-"))
	t.Cleanup(func() { os.RemoveAll(dir) })
	return dir
}

func liveOnce(t *testing.T, life, report, spool string) {
	keepCrash, giveBack := BorrowStderr(spool)
	if life != "cannot open its disk" {
		must.Get(keepCrash(report))
	}
	switch life {
	case "crashes on a failed disk": // to which no write succeeds
		must.Do(t, debug.SetCrashOutput(must.Get(os.Open(report)), debug.CrashOptions{}))
		fallthrough
	case "crashes":
		time.Sleep(20 * time.Millisecond) // so that the spool's reader is most likely waiting
		debug.SetTraceback("all")
		go func() { panic("a secret") }()
		select {}
	}
	giveBack()
}

func TestACrashIsLoggedOnceIfEitherDiskOrMemoryKeepsIt(t *testing.T) {
	if life := os.Getenv("LIFE"); life != "" {
		liveOnce(t, life, os.Getenv("REPORT"), os.Getenv("SPOOL"))
		return
	}
	for _, lives := range [][]string{
		{"crashes", "starts"},
		{"crashes", "is rebooted"},
		{"crashes on a failed disk", "starts"},
		{"crashes on a failed disk", "cannot open its disk"},
	} {
		report, spool := filepath.Join(t.TempDir(), "crash"), filepath.Join(runDir(t), "spool")
		for i, life := range append(lives, "starts") {
			if life == "is rebooted" {
				must.Do(t, os.RemoveAll(spool))
			}
			node := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
			node.Env = append(os.Environ(), "LIFE="+life, "REPORT="+report, "SPOOL="+spool)
			out, err := node.CombinedOutput()
			log, want := string(out), i%2
			if (err != nil) != (i == 0) || strings.Contains(log, "secret") || strings.Contains(log, "0x") ||
				strings.Count(log, "panic: ") != want || strings.Count(log, "liveOnce.func1\n") != want {
				t.Errorf("life %d of %q ended with %v, and logged:\n%s", i, lives, err, log)
			}
		}
	}
}

func TestSpoolPassesOnEveryLineAndKeepsNone(t *testing.T) {
	const lines = 20_000
	path := filepath.Join(runDir(t), "spool")
	r, fd, end, err := newSpool(path)
	must.Do(t, err)
	defer r.Close()
	go func() {
		defer end()
		for i := range lines {
			must.Get(syscall.Write(fd, fmt.Appendln(nil, "line", i)))
		}
	}()
	read := 0
	for s := bufio.NewScanner(r); s.Scan(); read++ {
		if s.Text() != fmt.Sprint("line ", read) {
			t.Errorf("line %d is %q", read, s.Text())
		}
	}
	if left := takeSpool(path, 100); read != lines || left != "" {
		t.Errorf("%d lines were read, and %q is left", read, left)
	}
}
