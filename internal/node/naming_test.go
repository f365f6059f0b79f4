package node

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

func TestLogsNameNodes(t *testing.T) {
	var out strings.Builder
	names := map[ident.Node]string{1: "n1"}
	log := slog.New(naming{slog.NewTextHandler(&out, nil), func(id ident.Node) string { return names[id] }})
	log.With("shard", 3).Info("met", "peer", ident.Node(1), "stranger", ident.Node(2))
	if want := "shard=3 peer=n1/0000000000000001 stranger=0000000000000002"; !strings.Contains(out.String(), want) {
		t.Errorf("got %q, want %q", out.String(), want)
	}
}
