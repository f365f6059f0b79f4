package express

import (
	"bytes"
	"context"
	"net"
	"net/http"
)

// maxHeadLines bounds a request's head, as other servers do. net/http bounds only its
// bytes, and makes twenty times as many of a head that has thousands of tiny fields.
const maxHeadLines = 100

type rewoundKey struct{}

// limitHeads has server tell each connection when it is reading a head.
func limitHeads(server *http.Server) {
	handler, connContext := server.Handler, server.ConnContext
	server.ConnContext = func(ctx context.Context, c net.Conn) context.Context {
		if connContext != nil {
			ctx = connContext(ctx, c)
		}
		return context.WithValue(ctx, rewoundKey{}, c)
	}
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if c, ok := r.Context().Value(rewoundKey{}).(*rewound); ok {
			c.pastHead.Store(true)
		}
		handler.ServeHTTP(w, r)
	})
	server.ConnState = func(conn net.Conn, state http.ConnState) {
		if c, ok := conn.(*rewound); ok && state == http.StateIdle {
			c.lines = 0
			c.pastHead.Store(false)
		}
	}
}

// readHead is Read until the handler begins. It hands over no more than [maxHeadLines],
// which may be partly body. If net/http wants more, then the head itself is longer.
func (c *rewound) readHead(p []byte) (int, error) {
	if c.lines == maxHeadLines {
		// The only way to have it answer 431 is a line that never ends.
		return copy(p, bytes.Repeat([]byte("x"), len(p))), nil
	}
	n, err := c.read(p)
	for end := 0; ; {
		i := bytes.IndexByte(p[end:n], '\n')
		if i < 0 {
			return n, err
		}
		if end, c.lines = end+i+1, c.lines+1; c.lines == maxHeadLines {
			c.unread = append(bytes.Clone(p[end:n]), c.unread...)
			return end, nil // an error will come again
		}
	}
}
