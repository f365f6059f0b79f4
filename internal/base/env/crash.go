package env

import (
	"errors"
	"io"
	"os"
	"runtime/debug"
)

// MaxCrash is enough for the goroutine that crashed, which Go prints first.
const MaxCrash = 64 << 10

// KeepCrash has Go copy its report to a file if it crashes this process. It returns the
// start of the report that an earlier process left there, if any.
func KeepCrash(path string) (last string, err error) {
	f, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return "", err
	}
	defer f.Close() // the runtime keeps a descriptor of its own
	report, err := io.ReadAll(io.LimitReader(f, MaxCrash))
	err = errors.Join(err, f.Truncate(0))
	setAside(f, MaxCrash) // the disk may be full by the time of a crash
	return string(report), errors.Join(err, debug.SetCrashOutput(f, debug.CrashOptions{}))
}
