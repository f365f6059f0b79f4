package quarantine

import (
	"errors"
	"io"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/env"
	pb "github.com/keelhaul/keelhaul/internal/host/quarantine/quarantinepb"
)

// archive is a synced copy of the history. The recorder's is lost with the power, and a
// peer that has warned this node once does not do so again.
type archive struct {
	env  env.Env
	file string // the recorder's, beside which this lies; empty for none

	busy   chan struct{} // held while the disk is waited for, and guards the rest
	saved  *pb.History
	closed bool
}

func (a *archive) path() string { return a.file + "-history" }

// load returns an empty history if there is none that can be read.
func (a *archive) load() *pb.History {
	stored := make([]byte, historyHeader+historyBytes)
	if a.file != "" {
		if f, err := a.env.FS.Open(a.path()); err == nil {
			_, _ = io.ReadFull(f, stored) // the file is shorter, and the checksum tells if it is too short
			_ = f.Close()
		}
	}
	a.saved = recorder{history: stored}.load()
	return a.saved
}

// save returns once the present history is synced. If the disk refuses, the node carries on.
func (a *archive) save(present func() *pb.History) {
	a.busy <- struct{}{}
	defer func() { <-a.busy }()
	h := present()
	if a.file == "" || a.closed || sameDeaths(h, a.saved) && len(h.Answered) == len(a.saved.Answered) {
		return
	}
	stored := make([]byte, historyHeader+h.SizeVT())
	recorder{history: stored}.save(h)
	if err := a.replace(stored); err != nil {
		a.env.Log.Warn("a loss of power would make this node forget which calls are suspects", "err", err)
		return
	}
	a.saved = h
}

func sameDeaths(a, b *pb.History) bool {
	return slices.EqualFunc(a.Deaths, b.Deaths, func(x, y *pb.Death) bool { return x.Id == y.Id && x.TimeMs == y.TimeMs })
}

func (a *archive) replace(data []byte) error {
	fs, draft := a.env.FS, a.path()+".new"
	f, err := fs.Create(draft, "")
	if err != nil {
		return err
	}
	_, err = f.Write(data)
	if err = errors.Join(err, f.Sync(), f.Close()); err != nil {
		return err
	}
	if err := fs.Rename(draft, a.path()); err != nil {
		return err
	}
	dir, err := fs.OpenDir(fs.PathDir(draft))
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// close lets no later save touch the folder, which may be another process's by then.
func (a *archive) close() {
	a.busy <- struct{}{}
	defer func() { <-a.busy }()
	a.closed = true
}
