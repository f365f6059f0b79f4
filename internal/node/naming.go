package node

import (
	"context"
	"log/slog"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// naming is a log handler that writes a node's name beside its identity. The parts
// below the directory know their peers by identity alone, and people by name.
type naming struct {
	slog.Handler
	nameOf func(ident.Node) string
}

func (h naming) Handle(ctx context.Context, r slog.Record) error {
	named := slog.NewRecord(r.Time, r.Level, r.Message, r.PC)
	r.Attrs(func(a slog.Attr) bool {
		if id, ok := a.Value.Any().(ident.Node); ok && a.Key != "id" { // which stands beside a name already
			if name := h.nameOf(id); name != "" {
				a.Value = slog.StringValue(name + "/" + id.String())
			}
		}
		named.AddAttrs(a)
		return true
	})
	return h.Handler.Handle(ctx, named)
}

func (h naming) WithAttrs(attrs []slog.Attr) slog.Handler {
	return naming{h.Handler.WithAttrs(attrs), h.nameOf}
}

func (h naming) WithGroup(name string) slog.Handler {
	return naming{h.Handler.WithGroup(name), h.nameOf}
}

func (l *life) nameOf(id ident.Node) string {
	if !l.wired.Load() {
		return ""
	}
	if t := l.directory.Table(); t != nil && t.Member(id) != nil {
		return t.Member(id).Name
	}
	m, _ := l.members.View().Member(id)
	return m.Name
}
