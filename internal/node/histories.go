package node

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// histories returns the cluster's history, by this node's table, and those that were given up for it.
func (l *life) histories() (ident.History, []ident.History) {
	t := l.directory.Table()
	if t == nil {
		return 0, nil
	}
	return t.History, slices.Concat(t.Descent.Ancestors, t.Descent.Rivals)
}
