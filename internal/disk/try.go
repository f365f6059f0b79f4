package disk

import "os"

var unlogged = os.Getenv("KEELHAUL_TRY") == "unlogged"

// CommitApplied can leave applied rows out of the log. That is for measuring, and not safe against a crash.
func (b *Batch) CommitApplied() error {
	if unlogged {
		return b.commitToTree()
	}
	return b.Commit()
}
