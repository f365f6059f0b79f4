package crashreport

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
	case "crashes amid chatter": // which keeps the reader of descriptor 2 at work
		debug.SetTraceback("all")
		for range 2000 {
			print("chatter\n")
		}
		print("an unfinished line, ")
		go func() { panic("two lines of\na secret") }()
		select {}
	case "prints and exits":
		print("its last words\n")
		os.Exit(1)
	case "prints and ends":
		print("its last words\n")
	}
	giveBack()
}

// logOf runs [liveOnce] in a process of its own.
func logOf(life, report, spool string) (string, error) {
	node := exec.Command(os.Args[0], "-test.run=^TestACrashIsLoggedOnceIfEitherDiskOrMemoryKeepsIt$")
	node.Env = append(os.Environ(), "LIFE="+life, "REPORT="+report, "SPOOL="+spool)
	out, err := node.CombinedOutput()
	return string(out), err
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
			log, err := logOf(life, report, spool)
			want := i % 2
			if (err != nil) != (i == 0) || strings.Contains(log, "secret") || strings.Contains(log, "0x") ||
				strings.Count(log, "panic: ") != want || strings.Count(log, "liveOnce.func1\n") != want {
				t.Errorf("life %d of %q ended with %v, and logged:\n%s", i, lives, err, log)
			}
		}
	}
}

func TestNoPartOfAReportIsPassedOn(t *testing.T) {
	for _, spool := range []string{filepath.Join(runDir(t), "spool"), ""} {
		report := filepath.Join(t.TempDir(), "crash")
		for range 25 {
			if log, _ := logOf("crashes amid chatter", report, spool); strings.Contains(log, "panic") || strings.Contains(log, "secret") || strings.Contains(log, "goroutine") {
				t.Fatalf("with the spool %q, the crash logged:\n%s", spool, strings.ReplaceAll(log, "chatter\n", ""))
			}
			if log, _ := logOf("starts", report, spool); strings.Contains(log, "secret") || strings.Count(log, "\npanic: ") != 1 {
				t.Fatalf("with the spool %q, the next start logged:\n%s", spool, strings.ReplaceAll(log, "chatter\n", ""))
			}
		}
	}
}

func TestLastWordsOnDescriptorTwoAreLogged(t *testing.T) {
	report, spool := filepath.Join(t.TempDir(), "crash"), filepath.Join(runDir(t), "spool")
	for _, life := range []string{"prints and exits", "prints and ends"} {
		log, _ := logOf(life, report, spool)
		if log += must.Get(logOf("starts", report, spool)); !strings.Contains(log, "its last words\n") {
			t.Errorf("a process that %s, and the next, logged:\n%s", life, log)
		}
	}
}

func TestAReportThatIsCutOffAnywhereShowsNoValue(t *testing.T) {
	const stacks = "\n\ngoroutine 1 [running]:\nmain.pay(0x5ec2e7)\n\tmain.go:1 +0x1\n"
	for _, cause := range []string{"panic: 5ec2e7", "fatal error: oh", "\nruntime stack:\nruntime.throw(0x5ec2e7)", "SIGQUIT: quit\nPC=0x5ec2e7"} {
		for end := range len(cause + stacks) {
			others, report := splitReport("a library's words" + (cause + stacks)[:end])
			if log := others + WithoutArguments(report); !strings.HasPrefix(log, "a library's words") || strings.Contains(log, "5e") {
				t.Errorf("%q is logged as %q", (cause + stacks)[:end], log)
			}
		}
	}
}

func TestSpoolThatNobodyReadsIsBounded(t *testing.T) {
	r, fd, end, err := newSpool(filepath.Join(runDir(t), "spool"))
	must.Do(t, err)
	defer r.Close()
	must.Get(syscall.Write(fd, []byte(strings.Repeat("x", 2*maxUnread))))
	end()
	for range r.(*spool).grown {
	}
	var file syscall.Stat_t
	if must.Do(t, syscall.Fstat(fd, &file)); file.Blocks*512 > maxUnread {
		t.Errorf("it takes %d bytes", file.Blocks*512)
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

func TestALibrarysLinesHideNoReport(t *testing.T) {
	const stacks = "\n\ngoroutine 1 [running]:\nmain.pay(0x5ec2e7)\n\tmain.go:1 +0x1\n"
	for _, line := range []string{"onnx runtime: a warning\n", "onnx runtime: unfinished, "} {
		for _, cause := range []string{"panic: 5ec2e7", "fatal error: oh\n\nruntime stack:\nruntime.newstack()", "SIGABRT: abort\nPC=0x5ec2e7"} {
			_, report := splitReport(strings.Repeat(line, 5000) + cause + stacks)
			if got, want := WithoutArguments(report), WithoutArguments(cause+stacks); got != want {
				t.Errorf("after many of %q, the log has %q, want %q", line, got, want)
			}
		}
	}
}

func TestTheFoldersReportIsLoggedUnlessTheSpoolHasIt(t *testing.T) {
	report, spool := filepath.Join(t.TempDir(), "crash"), filepath.Join(runDir(t), "spool")
	must.Do(t, os.WriteFile(spool, []byte(strings.Repeat("runtime: a library's\ngoroutine pool is busy\n", 10)), 0o600))
	must.Do(t, os.WriteFile(report, []byte("panic: oh\n\ngoroutine 1 [running]:\nmain.pay()\n\tmain.go:1 +0x1\n"), 0o600))
	if log := must.Get(logOf("starts", report, spool)); !strings.Contains(log, "main.pay\n") {
		t.Errorf("the next start logged:\n%s", log)
	}
}
