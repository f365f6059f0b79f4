package env

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func connected(t *testing.T) (a, b net.Conn) {
	l := must(sockets{}.Listen("127.0.0.1:0"))
	defer l.Close()
	a = must(sockets{}.Dial(t.Context(), l.Addr().String()))
	b = must(l.Accept())
	t.Cleanup(func() { a.Close(); b.Close() })
	return a, b
}

// The writer fills the socket's buffers, so that its writes are cut short and must wait.
func TestStreamCarriesEveryByteOnce(t *testing.T) {
	a, b := connected(t)
	sent := make([]byte, 32<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(sent)
	full := make(chan struct{})
	go func() {
		defer a.Close()
		_ = a.SetWriteDeadline(time.Now().Add(200 * time.Millisecond))
		for piece := range slices.Chunk(sent, 9973) {
			n, err := a.Write(piece)
			if errors.Is(err, os.ErrDeadlineExceeded) {
				close(full)
				_ = a.SetWriteDeadline(time.Time{})
				_, err = a.Write(piece[n:])
			}
			if err != nil {
				t.Error(err)
				return
			}
		}
	}()
	<-full
	var got bytes.Buffer
	_, err := io.CopyBuffer(struct{ io.Writer }{&got}, struct{ io.Reader }{b}, make([]byte, 2048))
	if err != nil || !bytes.Equal(got.Bytes(), sent) {
		t.Fatalf("got %d bytes of %d, or other ones: %v", got.Len(), len(sent), err)
	}
}

func TestStreamFailsAsPackageNetDoes(t *testing.T) {
	a, b := connected(t)
	expect := func(want error) {
		t.Helper()
		n, err := a.Read(make([]byte, 10))
		if op, ok := err.(*net.OpError); n != 0 || !ok || op.Op != "read" || !errors.Is(err, want) || op.Timeout() != (want == os.ErrDeadlineExceeded) {
			t.Errorf("got %d and %v, want %v", n, err, want)
		}
	}
	_ = a.SetDeadline(time.Now().Add(time.Millisecond))
	expect(os.ErrDeadlineExceeded)
	_ = a.SetDeadline(time.Time{})
	_ = b.(interface{ SetLinger(int) error }).SetLinger(0)
	b.Close()
	expect(syscall.ECONNRESET)
	if _, err := a.Write([]byte("x")); !errors.Is(err, syscall.EPIPE) {
		t.Errorf("a write after a reset: %v", err)
	}
	a.Close()
	expect(net.ErrClosed)
}

func TestPacketsNameTheirSender(t *testing.T) {
	for _, c := range []struct{ listen, ip string }{{"127.0.0.1:0", "127.0.0.1"}, {":0", "127.0.0.1"}, {"[::1]:0", "::1"}} {
		ours, err := sockets{}.ListenPacket(c.listen)
		if err != nil && c.ip == "::1" {
			t.Log("no IPv6 here:", err)
			continue
		}
		theirs := must(net.ListenPacket("udp", net.JoinHostPort(c.ip, "0")))
		buf := make([]byte, 100)
		must(must(ours, err).WriteTo([]byte("ping"), theirs.LocalAddr()))
		n, from, err := theirs.ReadFrom(buf)
		must(theirs.WriteTo(buf[:must(n, err)], from))
		clear(buf)
		if n, from, err = ours.ReadFrom(buf); err != nil || string(buf[:n]) != "ping" || from.String() != theirs.LocalAddr().String() {
			t.Errorf("on %s got %q from %v: %v", c.listen, buf[:n], from, err)
		}
		theirs.Close()
		ours.Close()
		if _, _, err := ours.ReadFrom(buf); !errors.Is(err, net.ErrClosed) {
			t.Errorf("a read after Close: %v", err)
		}
	}
}
