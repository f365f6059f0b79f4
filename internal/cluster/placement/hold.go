package placement

import "github.com/keelhaul/keelhaul/internal/base/ident"

// CallsHeld reports whether calls wait for an operator. Every restore and recovery founds a history,
// which nobody has released. So nothing has to set the hold, and a release cannot outlast its own.
func (s Settings) CallsHeld() bool { return s.History != s.CallsReleased }

// Hold is the id by which operators know the hold, or empty if calls are not held.
func (s Settings) Hold() string {
	if !s.CallsHeld() {
		return ""
	}
	return s.History.String()
}

// firstRelease is the history of a cluster that is founded, unless it is from a backup.
func (c Charter) firstRelease() ident.History {
	if c.Backup != "" {
		return 0
	}
	return c.History
}
