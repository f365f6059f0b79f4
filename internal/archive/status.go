package archive

import (
	"context"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// Status is an archive in brief, as the place itself shows it.
type Status struct {
	Cluster string `json:"cluster"`
	api.ArchiveSchedule
	Record   uint64    `json:"record"` // the newest
	Recorded time.Time `json:"recorded"`
	// The cuts are zero if there is none.
	OldestCut Cut `json:"oldest_cut,omitzero"`
	NewestCut Cut `json:"newest_cut,omitzero"`
	// OldestData is a time from before which the place has nothing.
	OldestData time.Time `json:"oldest_data"`
	Shards     int       `json:"shards"`
	Trouble    string    `json:"trouble,omitempty"`
	// These are set if it has been sealed.
	Successor string `json:"successor,omitempty"`
	SealedCut Cut    `json:"sealed_cut,omitzero"`
}

// Status reads a few records.
func (a *Archive) Status(ctx context.Context) (Status, error) {
	r, err := a.Newest(ctx)
	if err != nil {
		return Status{}, err
	}
	s := Status{
		Cluster: r.Cluster.String(), ArchiveSchedule: r.Schedule, Record: r.Number, Recorded: r.Time,
		NewestCut: r.Cut, Shards: len(r.Generations), Trouble: r.Trouble,
	}
	if r.Seal != nil {
		s.Successor, s.SealedCut = r.Seal.Successor.String(), r.Seal.Cut
	}
	if s.OldestData, err = a.OldestData(ctx, r); err == nil && r.Cut.Record != 0 {
		s.OldestCut, err = a.OldestCut(ctx)
	}
	return s, err
}
