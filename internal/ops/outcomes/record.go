package outcomes

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/wake"
)

// saveEvery is the most that a kill costs of the counts.
const saveEvery = 10 * time.Second

// record is the counts as they are kept from one start to the next. It names no actor. It is only advice, so it is
// never synced, and one that cannot be read counts as none.
type record struct {
	Build   uint64
	SinceMs int64                        // when that first ran here
	Counts  map[string]api.HandlerCounts // of that build, by type/message
	Before  map[string]api.HandlerCounts // of the last other one that took any turn
	Mail    map[string]refusedMail
}

func load(c Config) (r record) {
	if c.Build == 0 {
		return record{}
	}
	f, err := c.Env.FS.Open(c.File)
	if err != nil {
		return record{}
	}
	defer f.Close()
	if json.NewDecoder(f).Decode(&r) != nil {
		return record{}
	}
	return r
}

// carriedTo is the record with which a build starts.
func (r record) carriedTo(build uint64, now time.Time) record {
	if r.Build == build && r.SinceMs != 0 {
		return r
	}
	if len(r.Counts) > 0 {
		r.Before = r.Counts
	}
	r.Build, r.SinceMs, r.Counts = build, now.UnixMilli(), nil
	return r
}

// Keep saves the counts whenever they have changed, now and then and as ctx ends.
func (t *Table) Keep(ctx context.Context) {
	var saved []byte
	for running := t.Build != 0; running; {
		running = wake.After(ctx, saveEvery)
		r := t.past
		r.Counts, r.Mail = map[string]api.HandlerCounts{}, map[string]refusedMail{}
		for _, h := range t.Report() {
			if h.Total != (api.HandlerCounts{}) {
				r.Counts[h.Name()] = h.Total
			}
			r.Mail[h.Name()] = refusedMail{h.RefusedMail, h.LastRefusedMailMs}
		}
		data, _ := json.Marshal(r) // plain structs
		if bytes.Equal(data, saved) {
			continue
		} else if err := t.replace(bytes.Clone(data)); err != nil { // a file may change what it is given
			t.Env.Log.Debug("could not save the counts of the handlers", "err", err)
			continue
		}
		saved = data
	}
}

func (t *Table) replace(data []byte) error {
	draft := t.File + ".new"
	f, err := t.Env.FS.Create(draft, "")
	if err != nil {
		return err
	}
	_, err = f.Write(data)
	if err := errors.Join(err, f.Close()); err != nil {
		return err
	}
	return t.Env.FS.Rename(draft, t.File)
}
