package disk

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/storage/memtable"
	"github.com/keelhaul/keelhaul/test/smalldisk"
)

func onSmallDisk(files vfs.FS) smalldisk.FS { return smalldisk.New(testDir, tightDisk).Wrap(files) }

// openWatched opens a disk whose room is watched, as a node's is. It is closed when the test ends.
func openWatched(t *testing.T, files vfs.FS, memory int64) *Disk {
	t.Helper()
	e := env.System(slog.New(slog.DiscardHandler))
	e.FS, e.Metrics = files, prometheus.NewRegistry()
	d, err := Open(e, testDir, "n1", WithMemory(memory))
	must(t, err)
	ctx, cancel := context.WithCancel(context.Background())
	go d.WatchRoom(ctx, func(ident.Room) {})
	t.Cleanup(func() {
		cancel()
		synctest.Wait()
		must(t, errors.Join(d.Err(), d.Close()))
	})
	synctest.Wait()
	return d
}

func freshNoise(bytes int) []byte {
	value := make([]byte, bytes)
	rand.Read(value)
	return value
}

func rowOf(kind byte, i int) []byte {
	return fmt.Append(binary.BigEndian.AppendUint16([]byte{kind}, uint16(i*7919%ident.Slices)), i)
}

func awaitUsed(t *testing.T, files smalldisk.FS, patience time.Duration, most int64) {
	t.Helper()
	if time.Sleep(patience); files.Used() > most {
		t.Errorf("after %v, %d MiB are still in use", patience, files.Used()>>20)
	}
}

func TestLogAndFilesFollowTheSizeOfTheDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := onSmallDisk(vfs.NewMem())
		d := openWatched(t, files, 1<<30)
		for i := range 1000 {
			must(t, put(d, string(rowOf(KindHead, i%200)), freshNoise(64<<10)))
			time.Sleep(10 * time.Millisecond)
		}
		awaitUsed(t, files, 10*time.Second, tightDisk-tightReserve)
	})
}

func TestShortDiskSoonFreesDeadRowsOfAnyKind(t *testing.T) {
	for _, kind := range []byte{KindHead, KindReceipt, KindPartition, kindInPebble} {
		t.Run(fmt.Sprintf("%#x", kind), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				files := onSmallDisk(vfs.NewMem())
				d, rows := openWatched(t, files, 8<<20), 0
				for ; rows*32<<10 < tightDisk-tightReserve-4<<20; rows++ {
					must(t, put(d, string(rowOf(kind, rows)), freshNoise(32<<10)))
					time.Sleep(10 * time.Millisecond)
				}
				writeOut(t, d, func(b *Batch) {
					for i := range rows / 2 {
						b.Delete(rowOf(kind, 2*i))
					}
				})
				awaitUsed(t, files, 30*time.Second, tightDisk-tightReserve*9/8)
				for i := range rows {
					if has(d, string(rowOf(kind, i))) != (i%2 == 1) {
						t.Fatalf("row %d is lost, or back", i)
					}
				}
			})
		})
	}
}

func actorSpan(kind byte, i int) Span {
	start := append(rowOf(kind, i%500)[:3], freshNoise(128)...)
	return Span{Start: start, End: append(slices.Clone(start), 0xff)}
}

func TestRequestsForPurgesTakeBoundedRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := onSmallDisk(vfs.NewMem())
		d := openWatched(t, files, 8<<20)
		for range 100 {
			writeOut(t, d, func(b *Batch) {
				for i := range 1000 {
					b.Purge(actorSpan(KindHead, i))
				}
			})
		}
		awaitUsed(t, files, time.Second, 8<<20)
	})
}

func TestRequestsOfAnEarlierReleaseGiveTheirRoomBackAndAreMet(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := onSmallDisk(vfs.NewMem())
		old, secret := mustOpen(t, files), actorSpan(KindHead, 7)
		writeOut(t, old, func(b *Batch) { b.Set(secret.Start, needle[:]) })
		writeOut(t, old, func(b *Batch) {
			b.Set(secret.Start, nil)
			b.Set(purgeKey(purgeAsked, secret), nil)
		})
		for kind := byte(KindHead); files.Used() < tightDisk*5/8; kind++ {
			writeOut(t, old, func(b *Batch) {
				for i := range 10_000 {
					b.Set(purgeKey(purgeAsked, actorSpan(kind, i)), nil)
				}
			})
		}
		must(t, old.Close())
		openWatched(t, files, 8<<20)
		awaitUsed(t, files, 20*time.Second, tightDisk/4)
		if time.Sleep(2 * firstPurge); inAnyFile(t, files, testDir) {
			t.Error("the old value is still there")
		}
	})
}

func TestAdoptionGoesOnWithinTheReserve(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		folder := vfs.NewMem()
		old := mustOpen(t, folder)
		b := old.db.NewBatch()
		for round := range byte(6) {
			receipts(round, func(key, value []byte) { must(t, b.Set(key, value, nil)) })
		}
		must(t, errors.Join(b.Commit(pebble.NoSync), old.maintenance.purger.compact(t.Context(), runKinds[0]), old.Close()))
		d := openWatched(t, onSmallDisk(folder), 8<<20)
		if time.Sleep(time.Minute); d.DB.tree.beneath() {
			t.Error("the adoption never ends")
		}
	})
}

type sizelessFS struct{ vfs.FS }

func (sizelessFS) GetDiskUsage(string) (vfs.DiskUsage, error) { return vfs.DiskUsage{}, nil }

func TestDiskWithoutASizeIsMergedAndCompacted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := onSmallDisk(vfs.NewMem())
		d := openWatched(t, sizelessFS{files}, 8<<20)
		for i := range 600 {
			must(t, errors.Join(put(d, string(rowOf(KindHead, i%40)), freshNoise(32<<10)), put(d, string(rowOf(kindInPebble, i%40)), freshNoise(32<<10))))
			time.Sleep(10 * time.Millisecond)
		}
		awaitUsed(t, files, 10*time.Second, 20<<20)
	})
}

func TestSpendingFollowsTheRoom(t *testing.T) {
	const mib = 1 << 20
	for _, c := range []struct {
		free       int64
		shard      ident.Room
		background bool
		want       int
	}{
		{33 * mib, ident.RoomAmple, false, 4 * mib},
		{33 * mib, ident.RoomAmple, true, 2 * mib},
		{2 * mib, ident.RoomGone, false, mib / 8},
		{mib, ident.RoomGone, false, 0},
		{mib, ident.RoomAmple, false, 15 * mib / 8}, // the shard can do without this disk
	} {
		s, spent := space{buffer: mib}, 0
		s.spending.renew(vfs.DiskUsage{AvailBytes: uint64(c.free), TotalBytes: tightDisk}, nil)
		for s.Spend(c.shard, 1, 1<<10, c.background) {
			spent += 1 << 10
		}
		if spent != c.want {
			t.Errorf("%+v: it allows %d at once", c, spent)
		}
	}
}

// No commit ends meanwhile, so the disk seems as empty as before.
func TestAllThatHostsMaySpendFitsOnEachDisk(t *testing.T) {
	const free, copies = 34 << 20, 4
	for _, replicas := range []int{1, 3, 5} {
		for _, bytes := range []int{1 << 10, 630 << 10, 8 << 20} {
			s, spent := space{buffer: 1 << 20}, 0
			for range 10 * time.Second / measureEvery {
				s.spending.renew(vfs.DiskUsage{AvailBytes: free, TotalBytes: 2 * tightDisk}, nil)
				for s.NoteUnsaved(int64(spent)); s.Spend(ident.RoomAmple, replicas, bytes, false); {
					spent += bytes
				}
			}
			if spent*replicas*copies > free || spent == 0 && bytes*replicas*copies <= free {
				t.Errorf("each of %d hosts may propose %d KiB, in turns of %d", replicas, spent>>10, bytes>>10)
			}
		}
	}
}

func TestWhatCanWaitLeavesRoomForABurstOfWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := onSmallDisk(vfs.NewMem())
		d := openWatched(t, files, 8<<20)
		for i := range 640 {
			must(t, put(d, string(rowOf(kindInPebble, i)), freshNoise(64<<10)))
			time.Sleep(5 * time.Millisecond)
		}
		for _, quiet := range []time.Duration{measureEvery, 10 * time.Second} {
			time.Sleep(quiet)
			synctest.Wait()
			files.Resize(files.Used() + 5<<20)
			d.spending.renew(d.spare())
			_, err := d.guard.headroom.Load().allow(4 << 10)
			for who, goesOn := range map[string]bool{"a copy": !d.Brimming(), "a compaction": err == nil, "a replica's catching up": d.SpendOnBacklog(4<<10, false)} {
				if goesOn != (quiet > time.Second) {
					t.Errorf("%v after the burst, %s goes on: %v", quiet, who, goesOn)
				}
			}
		}
	})
}

func TestTurnsAndBackgroundWorkDoNotStarveEachOther(t *testing.T) {
	const free, piece, seconds = 81 << 20, 1 << 10, 20
	s, spent := space{buffer: 1 << 20}, map[bool]int{}
	for range seconds * time.Second / measureEvery {
		s.spending.renew(vfs.DiskUsage{AvailBytes: free, TotalBytes: 2 * tightDisk}, nil)
		for _, background := range []bool{false, true} {
			for s.Spend(ident.RoomAmple, 1, piece, background) {
				spent[background] += piece
			}
		}
	}
	const allowed = seconds * 10 << 20
	if turns, background := spent[false], spent[true]; turns < allowed*3/4 || background < allowed/10 || turns+background > allowed*11/10 {
		t.Errorf("of %d MiB, turns had %d and background work %d", allowed>>20, turns>>20, background>>20)
	}
}

// For root, ext4 says that nothing is free while a twentieth is left.
func TestCatchingUpIsPutOffOnADiskThatOnlySeemsFull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := vfs.NewMem()
		files.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: tightDisk, UsedBytes: tightDisk * 19 / 20})
		d := openWatched(t, files, 8<<20)
		time.Sleep(2 * measureEvery)
		if synctest.Wait(); d.SpendOnBacklog(4<<10, false) {
			t.Error("a replica's catching up goes on")
		}
	})
}

func TestCatchingUpIsNotPutOffOnADiskThatIsFullAlready(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := onSmallDisk(vfs.NewMem())
		d := openWatched(t, files, 8<<20)
		for _, free := range []int64{64 << 10, 0, 64 << 10} {
			files.Resize(files.Used() + free)
			time.Sleep(2 * measureEvery)
			if synctest.Wait(); d.SpendOnBacklog(4<<10, false) != (free == 0) {
				t.Errorf("with %d bytes free, a replica's catching up goes on: %v", free, free != 0)
			}
		}
	})
}

func TestOnlyAnUrgentCopyGoesBelowTheFloor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := onSmallDisk(vfs.NewMem())
		d := openWatched(t, files, 8<<20)
		time.Sleep(2 * measureEvery)
		synctest.Wait()
		for _, c := range []struct {
			free         uint64
			urgent, fits bool
		}{{d.buffer, false, false}, {d.buffer, true, true}, {d.buffer / segmentsPerBuffer, true, false}} {
			files.Resize(files.Used() + int64(c.free))
			if fits := d.ClaimForCopy(4<<10, true, c.urgent) != nil; fits != c.fits {
				t.Errorf("%+v: it fits: %v", c, fits)
			}
		}
	})
}

// hookedUsageFS calls a function whenever the disk is measured, and fails with its error.
type hookedUsageFS struct {
	vfs.FS
	meanwhile func() error
}

func (m hookedUsageFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	if err := m.meanwhile(); err != nil {
		return vfs.DiskUsage{}, err
	}
	return m.FS.GetDiskUsage(path)
}

func TestCopyAndFetchDoNotBothGetTheLastRoom(t *testing.T) {
	const room = 4 << 20
	claimCopy := func(s *space) bool { return s.ClaimForCopy(room*3/4, false, false) != nil }
	claimFetch := func(s *space) bool { return s.SpendOnBacklog(room*3/4/copiesOnDisk, false) }
	for name, claims := range map[string][2]func(*space) bool{
		"a copy, then a fetch": {claimCopy, claimFetch},
		"a fetch, then a copy": {claimFetch, claimCopy},
	} {
		for _, overlap := range []bool{false, true} {
			files, granted := vfs.NewMem(), 0
			s := &space{buffer: 1 << 20, unflushed: memtable.New(0), unspilled: newEntryIndex()}
			files.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: s.buffer + room, TotalBytes: tightDisk})
			pending := claims[:]
			claimNext := func() {
				claim := pending[0]
				pending = pending[1:]
				if claim(s) {
					granted++
				}
			}
			s.env.FS = hookedUsageFS{files, func() error {
				if overlap && len(pending) > 0 {
					claimNext()
				}
				return nil
			}}
			for len(pending) > 0 {
				claimNext()
			}
			if granted != 1 {
				t.Errorf("%s (while the first measures: %v): %d got the room", name, overlap, granted)
			}
		}
	}
}

func TestFetchGoesByTheLastMeasurementIfTheDiskGivesNone(t *testing.T) {
	s := &space{buffer: 1 << 20, unflushed: memtable.New(0), unspilled: newEntryIndex()}
	s.env.FS = hookedUsageFS{vfs.NewMem(), func() error { return errors.New("statfs fails") }}
	s.spending.renew(vfs.DiskUsage{AvailBytes: s.buffer, TotalBytes: tightDisk}, nil)
	if s.SpendOnBacklog(4<<10, false) {
		t.Error("it goes below the floor")
	}
}

// Entries that are kept for an absent replica are written once more, as their segment is freed.
func TestUrgentCopyLeavesRoomForTheEntriesInTheLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := onSmallDisk(vfs.NewMem())
		d := openWatched(t, files, 8<<20)
		const entries, entryBytes, copyBytes = 6, 64 << 10, 128 << 10
		for index := range uint64(entries) {
			b := d.DB.NewBatch()
			b.SetEntry(1, index, freshNoise(entryBytes))
			must(t, errors.Join(d.Sync(b), b.Close()))
		}
		time.Sleep(10 * time.Second) // so that no further writes are expected
		wantGranted := func(want bool) {
			t.Helper()
			files.Resize(files.Used() + int64(d.buffer/segmentsPerBuffer) + 2*copyBytes + entries*entryBytes/2)
			written := d.ClaimForCopy(copyBytes, true, true)
			if written != nil {
				written()
			}
			if fetched := d.SpendOnBacklog(copyBytes/2, true); fetched != want || (written != nil) != want {
				t.Errorf("a copy goes on: %v, and a fetch: %v, want %v", written != nil, fetched, want)
			}
			files.Resize(tightDisk)
		}
		wantGranted(false)
		b := d.DB.NewBatch()
		b.DeleteEntries(1, 0, entries)
		must(t, errors.Join(d.Sync(b), b.Close()))
		time.Sleep(10 * time.Second)
		wantGranted(true)
	})
}

func TestMergesLeaveTheRoomThatCopiesHaveClaimed(t *testing.T) {
	const free, claimed = 64 << 20, 16 << 20
	files := vfs.NewMem()
	files.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: free, TotalBytes: tightDisk})
	d := mustOpen(t, files)
	defer d.Close()
	before := d.maintenance.merger.room().Bytes
	written := d.ClaimForCopy(claimed, false, false)
	beside := d.maintenance.merger.room().Bytes
	written()
	if after := d.maintenance.merger.room().Bytes; beside != before-claimed/2 || after != before {
		t.Errorf("a merge may write %d bytes before a copy's claim, %d beside it and %d after it", before, beside, after)
	}
}
