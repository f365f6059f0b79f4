package disk

import (
	"context"

	"golang.org/x/sync/semaphore"

	"github.com/keelhaul/keelhaul/internal/base/env"
)

// No table holds two partitions, so a flush or a snapshot may write some twenty that are nearly empty. If each
// waited for its own fsync, that would take a slow disk half a minute, while the log's brake held up all shards.
// So a small table is fsynced in the background, beside the next ones, and the file system can commit them together.
//
// Invariant: nothing is written to the manifest until every table that was closed before is on the disk. Only the
// manifest makes a table part of the store, so one that a crash tears is litter, as if it had never been closed.
// If its fsync fails, the guard drops the manifest's write with all others.
const (
	// smallTable is the size up to which an fsync costs its latency, and not its bytes.
	smallTable = 1 << 20
	// maxTableSyncs bounds what an fsync of the log may find queued before it.
	maxTableSyncs = 32
)

// tableSyncs is the fsyncs that run in the background.
type tableSyncs struct {
	free *semaphore.Weighted
	most int64
}

func newTableSyncs(limit env.FileLimit) tableSyncs {
	most := int64(syncedFiles(limit))
	return tableSyncs{semaphore.NewWeighted(most), most}
}

// start runs sync, once fewer than the most are running.
func (s tableSyncs) start(sync func()) {
	_ = s.free.Acquire(context.Background(), 1) // only a context can fail it
	go func() {
		defer s.free.Release(1)
		sync()
	}()
}

// await returns once those that were started have ended. Later ones queue behind it.
func (s tableSyncs) await() {
	_ = s.free.Acquire(context.Background(), s.most)
	s.free.Release(s.most)
}

// tableFile is a table being written. While it is small, its fsync is put off until it is closed.
type tableFile struct {
	*guardedFile
	size     int
	owesSync bool
}

func (f *tableFile) Write(p []byte) (int, error) {
	f.size += len(p)
	return f.guardedFile.Write(p)
}

func (f *tableFile) Sync() error { return f.SyncData() }

func (f *tableFile) SyncData() error {
	if f.owesSync = f.size <= smallTable; f.owesSync {
		return nil
	}
	return f.guardedFile.SyncData()
}

func (f *tableFile) Close() error {
	if !f.owesSync {
		return f.guardedFile.Close()
	}
	f.guard.tableSyncs.start(func() { _, _ = f.guardedFile.SyncData(), f.guardedFile.Close() }) // errors go to the guard
	return nil
}

// afterTables is a manifest's copy. The manifest itself gets only what that already has, so it need not wait again.
type afterTables struct{ *guardedFile }

func (f afterTables) Write(p []byte) (int, error) {
	f.guard.tableSyncs.await()
	return f.guardedFile.Write(p)
}
