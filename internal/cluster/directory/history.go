package directory

import (
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
)

func (d *Directory) drawHistory() ident.History { return ident.History(d.Env.Rand.Uint64() | 1) }

// firstHistory gives a cluster from before version 11 its id.
func (d *Directory) firstHistory(t *placement.Table) (rows placement.Rows) {
	if t.History == 0 {
		rows.Settings = new(t.Settings)
		rows.Settings.History = d.drawHistory()
		if !t.Restoring { // no turn is lost, so no call is held
			rows.Settings.CallsReleased = rows.Settings.History
		}
	}
	return rows
}

// TokenFloor is the least token of a new fence. It is zero unless the cluster was recovered or restored.
func (d *Directory) TokenFloor() ident.Token {
	if t := d.Table(); t != nil {
		return t.Descent.TokenFloor
	}
	return 0
}
