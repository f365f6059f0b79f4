package node

import (
	"context"

	"github.com/keelhaul/keelhaul/internal/replication"
)

// rewound is for [directory.Config.Rewound].
func (l *life) rewound() {
	l.witness.Rewound()
	l.store.Vouch()
	b := l.disk.DB.NewBatch()
	defer b.Close()
	_ = l.disk.Sync(b) // saves the new boot before the operator is answered; an error has failed the disk
}

// hostAboveFloor hosts a shard until the lead ends. It fences again whenever a recovery has
// raised the floor of the tokens, since a shard that was not restarted may keep its leader.
func (l *life) hostAboveFloor(lead *replication.Lead) {
	// The store may have begun the lead by what it knew before a pause.
	for raised := l.archive.AwaitLeave(lead.Context()); raised; {
		ctx, end := context.WithCancel(lead.Context())
		floor, hosted := l.directory.TokenFloor(), make(chan struct{})
		go func() {
			defer end()
			for changed := l.directory.Changed(); l.directory.TokenFloor() == floor; changed = l.directory.Changed() {
				select {
				case <-changed:
				case <-hosted:
					return
				}
			}
		}()
		l.host.Lead(shortened{lead, ctx})
		raised = ctx.Err() != nil && lead.Context().Err() == nil
		close(hosted)
	}
}

// shortened is a lead that ends early for its host.
type shortened struct {
	*replication.Lead
	ctx context.Context
}

func (s shortened) Context() context.Context { return s.ctx }
