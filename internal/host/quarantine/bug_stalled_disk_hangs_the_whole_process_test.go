//go:build linux && !race

package quarantine

import (
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// frozen returns memory in which every write waits until all copies of a file are closed. That file reports each fault.
func frozen(t *testing.T, size int) (memory []byte, faults *os.File) {
	const userModeOnly, version, handshake, register, onWrites, protect = 1, 0xaa, 0xc018aa3f, 0xc020aa00, 2, 0xc018aa06 // see userfaultfd(2)
	fd, _, errno := syscall.Syscall(unix.SYS_USERFAULTFD, unix.O_CLOEXEC|userModeOnly, 0, 0)
	if errno != 0 {
		t.Skip("this needs userfaultfd:", errno)
	}
	size += -size & (os.Getpagesize() - 1)
	memory, err := syscall.Mmap(-1, 0, size, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_PRIVATE|syscall.MAP_ANON)
	if err != nil {
		t.Fatal(err)
	}
	ioctl := func(request uintptr, arguments [4]uint64) {
		if _, _, errno := syscall.Syscall(syscall.SYS_IOCTL, fd, request, uintptr(unsafe.Pointer(&arguments))); errno != 0 {
			t.Skip("this needs userfaultfd to protect pages:", errno)
		}
	}
	ioctl(handshake, [4]uint64{version})
	clear(memory) // only a page that is there can be protected
	start := uint64(uintptr(unsafe.Pointer(&memory[0])))
	ioctl(register, [4]uint64{start, uint64(size), onWrites})
	ioctl(protect, [4]uint64{start, uint64(size), 1})
	return memory, os.NewFile(fd, "faults")
}

func TestBugStalledDiskHangsTheWholeProcess(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	memory, faults := frozen(t, fileBytes)
	q, entered := &Quarantine{recorder: newRecorder(memory)}, make(chan struct{})
	// If the collection waits for the fault, only another process can end that.
	thaw := exec.Command("sleep", "60")
	thaw.ExtraFiles = []*os.File{faults}
	if err := thaw.Start(); err != nil {
		t.Fatal(err)
	}
	go func() {
		defer close(entered)
		// No signal ends a wait for a frozen file system, as it would this one. The thread ends with the goroutine.
		runtime.LockOSThread()
		var preemption unix.Sigset_t
		preemption.Val[0] = 1 << (unix.SIGURG - 1)
		if err := unix.PthreadSigmask(unix.SIG_BLOCK, &preemption, nil); err != nil {
			t.Error(err)
		}
		q.Note(new(Call)).End()
	}()
	if _, err := faults.Read(make([]byte, 32)); err != nil {
		t.Error(err)
	}
	faults.Close()

	runtime.GC()
	synctest.Test(t, func(t *testing.T) {
		q.Stalled()
		if time.Sleep(stallAfter); !q.Stalled() {
			t.Error("the disk does not count as stalled")
		}
	})
	_, _ = thaw.Process.Kill(), thaw.Wait()
	if <-entered; thaw.ProcessState.Success() {
		t.Error("no goroutine ran for as long as the file was frozen")
	}
	if q.Stalled() {
		t.Error("the disk still counts as stalled")
	}
}
