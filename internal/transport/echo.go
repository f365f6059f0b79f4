package transport

import (
	"context"
	"io"
	"net"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// A handshake is small, and passes a link that drops large packets. Only an echo of large ones can tell.

const (
	// echoBytes fill a jumbo frame.
	echoBytes = 10 << 10
	// EchoTimeout leaves time to repeat a few lost packets.
	EchoTimeout = 1500 * time.Millisecond
	// echoPatience is for how long the far end waits.
	echoPatience = 10 * time.Second
)

// Echo reports whether large packets pass both ways on a new stream of [KindEcho], which it closes.
func Echo(ctx context.Context, stream net.Conn) bool {
	defer stream.Close()
	defer context.AfterFunc(ctx, func() { stream.Close() })()
	data := make([]byte, echoBytes)
	_, err := stream.Write(data)
	if err == nil {
		_, err = io.ReadFull(stream, data)
	}
	return err == nil
}

func serveEcho(_ ident.Node, stream net.Conn) {
	_ = stream.SetDeadline(time.Now().Add(echoPatience))
	data := make([]byte, echoBytes)
	if _, err := io.ReadFull(stream, data); err == nil {
		_, _ = stream.Write(data) // if this fails, so does the echo
	}
}

// echoes tries a tunnel with large packets. Its halves may cross the very link that it is to go round.
func (t *Transport) echoes(ctx context.Context, p *peer, by *path) bool {
	c, err := t.connectBy(ctx, p, by, forStream, KindEcho)
	if err != nil {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, EchoTimeout+6*t.Slack())
	defer cancel()
	return Echo(ctx, t.newStream(c, KindEcho))
}
