package memnet_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/test/memnet"
	"github.com/keelhaul/keelhaul/test/must"
)

const a, b = "10.0.0.1", "10.0.0.2"

// withStream runs a test on a stream from host a to host b.
func withStream(t *testing.T, test func(t *testing.T, n *memnet.Net, near, far net.Conn)) {
	synctest.Test(t, func(t *testing.T) {
		n := memnet.New(1)
		l := must.Get(n.Host(b).Listen(b + ":80"))
		near := must.Get(n.Host(a).Dial(t.Context(), b+":80"))
		test(t, n, near, must.Get(l.Accept()))
	})
}

func wantRead(t *testing.T, c net.Conn, within time.Duration, want error) {
	t.Helper()
	c.SetReadDeadline(time.Now().Add(within))
	if _, err := c.Read(make([]byte, 1)); !errors.Is(err, want) {
		t.Fatalf("read: got %v, want %v", err, want)
	}
}

func wantDial(t *testing.T, n *memnet.Net, want error) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if _, err := n.Host(a).Dial(ctx, b+":80"); !errors.Is(err, want) {
		t.Fatalf("dial: got %v, want %v", err, want)
	}
}

func TestStreamLosesNothingOnALossyLink(t *testing.T) {
	withStream(t, func(t *testing.T, n *memnet.Net, near, far net.Conn) {
		n.SetConditions(memnet.Conditions{Jitter: time.Second, Loss: 0.2, Repeat: 0.2})
		sent := bytes.Repeat([]byte("0123456789"), 100_000)
		go func() {
			for chunk := range slices.Chunk(sent, 7001) {
				near.Write(chunk)
			}
			near.Close()
		}()
		if got := must.Get(io.ReadAll(far)); !bytes.Equal(got, sent) {
			t.Fatalf("got %d bytes that differ from the %d sent", len(got), len(sent))
		}
	})
}

func TestStreamPushesBack(t *testing.T) {
	withStream(t, func(t *testing.T, _ *memnet.Net, near, _ net.Conn) {
		near.SetWriteDeadline(time.Now().Add(time.Minute))
		if _, err := near.Write(make([]byte, 1<<20)); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatalf("writing to a peer that does not read: %v", err)
		}
	})
}

func TestStreamStaysStuckAfterALongCut(t *testing.T) {
	withStream(t, func(t *testing.T, n *memnet.Net, near, far net.Conn) {
		n.CutOneWay([]string{b}, []string{a})
		wantDial(t, n, context.DeadlineExceeded)
		near.Write([]byte("x"))
		wantRead(t, far, time.Minute, os.ErrDeadlineExceeded)
		n.Heal()
		wantDial(t, n, nil)
		wantRead(t, far, 10*time.Second, os.ErrDeadlineExceeded)
		wantRead(t, far, time.Minute, nil)
	})
}

func TestCrashResetsAndRefuses(t *testing.T) {
	withStream(t, func(t *testing.T, n *memnet.Net, near, far net.Conn) {
		n.Crash(b)
		wantRead(t, far, time.Second, net.ErrClosed)
		wantRead(t, near, time.Second, syscall.ECONNRESET)
		wantDial(t, n, syscall.ECONNREFUSED)
	})
}

func TestPowerLossIsSilentUntilTheHostIsBack(t *testing.T) {
	withStream(t, func(t *testing.T, n *memnet.Net, near, _ net.Conn) {
		n.PowerOff(b)
		near.Write([]byte("x"))
		wantRead(t, near, time.Second, os.ErrDeadlineExceeded)
		wantDial(t, n, context.DeadlineExceeded)
		n.Host(b)
		wantRead(t, near, time.Minute, syscall.ECONNRESET)
	})
}

func TestFrozenHostBuffers(t *testing.T) {
	withStream(t, func(t *testing.T, n *memnet.Net, near, far net.Conn) {
		n.Freeze(b)
		near.Write([]byte("x"))
		far.Write([]byte("y"))
		wantDial(t, n, nil)
		wantRead(t, near, time.Minute, os.ErrDeadlineExceeded)
		wantRead(t, far, time.Minute, os.ErrDeadlineExceeded)
		n.Thaw(b)
		wantRead(t, near, time.Millisecond, nil)
		wantRead(t, far, time.Millisecond, nil)
	})
}

func TestPacketsAreLostRepeatedAndReorderedByTheSeed(t *testing.T) {
	const sent = 100
	run := func(seed uint64) (got []byte) {
		synctest.Test(t, func(*testing.T) {
			n := memnet.New(seed)
			n.SetConditions(memnet.Conditions{Jitter: time.Second, Loss: 0.2, Repeat: 0.2})
			from, to := must.Get(n.Host(a).ListenPacket(":0")), must.Get(n.Host(b).ListenPacket(":53"))
			for i := range byte(sent) {
				from.WriteTo([]byte{i}, to.LocalAddr())
			}
			to.SetReadDeadline(time.Now().Add(time.Minute))
			for buf := make([]byte, 1); ; got = append(got, buf[0]) {
				if _, _, err := to.ReadFrom(buf); err != nil {
					return
				}
			}
		})
		return got
	}
	got := run(1)
	distinct := len(slices.Compact(slices.Sorted(slices.Values(got))))
	if distinct == sent || distinct == len(got) || slices.IsSorted(got) {
		t.Errorf("want losses, repeats and disorder, got %v", got)
	}
	if !bytes.Equal(got, run(1)) || bytes.Equal(got, run(2)) {
		t.Error("the seed does not decide what arrives")
	}
}
