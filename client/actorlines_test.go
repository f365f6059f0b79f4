package client

import (
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

func TestActorsWithOneHashKeepTheirOwnLines(t *testing.T) {
	for gone := range 3 {
		m := actorLines{}
		lines := []*line{{actor: ident.Actor{Key: "a"}}, {actor: ident.Actor{Key: "b"}}, {actor: ident.Actor{Key: "c"}}}
		for _, l := range lines {
			m.add(l)
		}
		m.remove(lines[gone])
		for i, l := range lines {
			if found := m.of(l); i == gone && found != nil || i != gone && found != l {
				t.Errorf("without line %d, %v has the line %v", gone, l.actor, found)
			}
		}
	}
}
