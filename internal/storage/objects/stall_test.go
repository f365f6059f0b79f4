package objects

import (
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"
)

func TestSlowStoreIsWaitedForAndStalledOneIsNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, store := net.Pipe()
		defer near.Close()
		go func() {
			for range 5 {
				time.Sleep(patience / 2)
				_, _ = store.Write([]byte{1})
			}
		}()
		if data, err := io.ReadAll(watchedConn{near}); len(data) != 5 || !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("read %d bytes, and then %v", len(data), err)
		}
		if _, err := (watchedConn{near}).Write([]byte{1}); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("a write that nobody takes ended with %v", err)
		}
	})
}
