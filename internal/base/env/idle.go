package env

import (
	"os"
	"runtime"
	"syscall"
)

// AwaitIdle returns a function that waits until one of the process's processors has nothing
// left to run and has read the sockets, and another that frees what the first needs. The
// first is for one goroutine.
//
// Go looks at its network poller only when it has no goroutine to run, or else every 10 ms.
// So the wait is for a byte that we write to a pipe of our own. [runtime.Gosched] would not
// do, since it comes back before any socket is read, but it stands in on a simulated network.
func (e Env) AwaitIdle() (await, stop func()) {
	if _, real := e.Net.(sockets); !real {
		return runtime.Gosched, func() {}
	}
	r, w, err := os.Pipe()
	if err != nil {
		e.Log.Warn("cannot make a pipe, so this node will judge its load less well", "err", err)
		return runtime.Gosched, func() {}
	}
	raw, _ := r.SyscallConn() // fails only for a nil file
	var token [1]byte
	return func() {
			written := false
			_ = raw.Read(func(fd uintptr) (done bool) {
				if !written {
					_, err := w.Write(token[:])
					written = true
					return err != nil
				}
				_, err := syscall.Read(int(fd), token[:])
				return err != syscall.EAGAIN
			})
		}, func() {
			r.Close()
			w.Close()
		}
}
