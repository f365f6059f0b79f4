package worker

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// killAtHangUp has the kernel kill a group of processes when the other end of a pipe that they hold closes.
// That needs no help from them: Python runs no thread while a regular expression backtracks.
func killAtHangUp(pipe *os.File, group int) error {
	_, err1 := unix.FcntlInt(pipe.Fd(), unix.F_SETOWN, -group)
	_, err2 := unix.FcntlInt(pipe.Fd(), unix.F_SETSIG, int(unix.SIGKILL))
	_, err3 := unix.FcntlInt(pipe.Fd(), unix.F_SETFL, unix.O_ASYNC)
	return errors.Join(err1, err2, err3)
}
