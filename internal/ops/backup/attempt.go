package backup

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
)

// A restore that was interrupted is resumed by running it again. That is right only if the second
// run loads the same rows, and would have founded the same cluster. So the name that a cluster
// is founded for, and that every load must repeat, says both. Nodes of all releases only compare it.
type attempt struct {
	id       string // the backup's, which earlier releases did not make unique
	manifest string // a digest, which covers every row
	settings string // a digest of what the operator asked for
}

const manifestDigits, settingsDigits = 10, 6

func attemptOf(m *Manifest, shape api.Init, tokensAbove ident.Token) attempt {
	settings := fmt.Append(nil, shape.Shards, cmp.Or(shape.Replicas, placement.DefaultReplicas), tokensAbove)
	return attempt{m.ID, checksum(m.encode())[:manifestDigits], checksum(settings)[:settingsDigits]}
}

func (a attempt) ofBackup() string { return a.id + api.AttemptMark + a.manifest }

func (a attempt) name() string { return a.ofBackup() + a.settings }

// resumes fails unless the cluster was founded for this attempt, and still waits for rows.
func (a attempt) resumes(view *api.Cluster) error {
	const afresh = "restore into nodes with empty data folders"
	founded := cmp.Or(view.Attempt, view.Backup) // earlier nodes show the whole name as the backup's
	switch byEarlierCommand := founded == a.id; {
	case !byEarlierCommand && !strings.HasPrefix(founded, a.ofBackup()):
		return api.Errorf(api.CodeConflict, "the nodes belong to a cluster that did not begin as this backup; "+afresh)
	case !view.Restoring:
		return api.Errorf(api.CodeConflict, "nothing was restored: an earlier restore of this backup has finished here, and the cluster keeps all that it has done since; to go back to the backup, "+afresh)
	case byEarlierCommand:
		return api.Errorf(api.CodeConflict, "an earlier release's command began a restore here, and left no proof that it was of this very backup; "+afresh)
	case founded != a.name():
		return api.Errorf(api.CodeConflict, "the restore that was begun here had other --tokens-above, --replicas or --shards, which cannot be changed now; run it again as it was, or "+afresh)
	}
	return nil
}
