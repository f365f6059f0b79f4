package membership

import (
	"context"
	"io"
	"log/slog"
	"net"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/transport"
)

// repeatAfter is how long a warning that outsiders can cause is not repeated.
const repeatAfter = 30 * time.Second

// logger holds all that this package says to an operator.
type logger struct {
	ctx context.Context // memberlist's timers outlive Close; they are not to be heard
	out *slog.Logger

	mu     sync.Mutex
	warned map[string]time.Time // by message; there are only a few
}

func newLogger(ctx context.Context, out *slog.Logger) *logger {
	return &logger{ctx: ctx, out: out, warned: map[string]time.Time{}}
}

func (l *logger) say(level slog.Level, msg string, args ...any) {
	if l.ctx.Err() == nil {
		l.out.Log(l.ctx, level, msg, args...)
	}
}

func (l *logger) warnRarely(msg string, args ...any) {
	l.mu.Lock()
	last, ok := l.warned[msg]
	due := !ok || time.Since(last) >= repeatAfter
	if due {
		l.warned[msg] = time.Now()
	}
	l.mu.Unlock()
	if due {
		l.say(slog.LevelWarn, msg, args...)
	}
}

func (l *logger) refused(name, addr string, theirs, ours ident.Cluster) {
	l.warnRarely("refused a node of another cluster; check --join and --data on both",
		"peer", name, "addr", addr, "its_cluster", theirs, "our_cluster", ours)
}

func (l *logger) otherBuild(from net.Addr, theirs int) {
	l.warnRarely("refused a node of another wire version; run the same release of Keelhaul on all nodes (docs/upgrading.md)",
		"addr", from, "its_version", theirs, "our_version", transport.OldestWireVersion)
}

func (l *logger) alone(addr string, err error) {
	// memberlist wraps even a single error in a list of several lines.
	_, cause, found := strings.Cut(err.Error(), "* ")
	if !found {
		cause = err.Error()
	}
	cause = strings.TrimSpace(cause)
	if strings.HasSuffix(cause, io.EOF.Error()) || strings.HasSuffix(cause, syscall.ECONNRESET.Error()) {
		cause += "; a node hangs up like this if it is very busy, or runs an earlier release of Keelhaul with another wire version"
	}
	l.warnRarely("no other node has been reached yet; still trying", "addr", addr, "err", cause)
}

func (l *logger) leaseChanged(held bool, seats int) {
	if held {
		l.say(slog.LevelInfo, "in contact with a majority of the cluster", "roster", seats)
	} else {
		l.say(slog.LevelWarn, "lost contact with the majority of the cluster; refusing work until it is back", "roster", seats)
	}
}

// Write takes one line of memberlist's log. It writes one for each bad packet,
// so its errors are rationed. The rest is the routine of failure detection.
func (l *logger) Write(p []byte) (int, error) {
	level, line, _ := strings.Cut(strings.TrimSpace(string(p)), " memberlist: ")
	if level == "[ERR]" {
		l.warnRarely("gossip failed to read or exchange a message", "detail", line)
	} else {
		l.say(slog.LevelDebug, "gossip", "detail", line)
	}
	return len(p), nil
}
