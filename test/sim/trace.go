package sim

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"regexp"
	"sync/atomic"
	"time"
)

// arguments are those of the calls in a stack trace. They hold addresses, which differ between two runs of a seed.
var arguments = regexp.MustCompile(`\([^()\n]*\)\n`)

// newTrace returns a log that is dated in seconds from now, as the history is.
func newTrace(w io.Writer) *slog.Logger {
	began := time.Now()
	return slog.New(slog.NewTextHandler(w, &slog.HandlerOptions{
		Level: slog.LevelDebug,
		ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr {
			if a.Key == slog.TimeKey && a.Value.Kind() == slog.KindTime {
				return slog.String("t", fmt.Sprintf("%.6f", a.Value.Time().Sub(began).Seconds()))
			}
			if a.Key == "stack" {
				return slog.String(a.Key, arguments.ReplaceAllString(a.Value.String(), "(...)\n"))
			}
			return a
		},
	}))
}

// muteHandler drops what a process logs after it was killed.
type muteHandler struct {
	slog.Handler
	muted *atomic.Bool
}

func (h muteHandler) Enabled(context.Context, slog.Level) bool { return !h.muted.Load() }

func (h muteHandler) WithAttrs(attrs []slog.Attr) slog.Handler {
	return muteHandler{h.Handler.WithAttrs(attrs), h.muted}
}
