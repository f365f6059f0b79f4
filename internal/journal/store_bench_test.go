//go:build unix

package journal_test

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"flag"
	"fmt"
	"hash/crc32"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/keelhaul/keelhaul/internal/app"
	"github.com/keelhaul/keelhaul/internal/disk"
	"github.com/keelhaul/keelhaul/internal/env"
	"github.com/keelhaul/keelhaul/internal/ident"
	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/internal/replication"
)

var shrink = flag.Int("shrink", 16, "divide BenchmarkFullStore's actors, events and memory by this")

// BenchmarkFullStore is one replica's share of the whole Parcelwise load, without Raft or a
// network: 40 million actors are stored, and then 72 million events go to 2 million others.
// Memory shrinks with the data, so the store's tree has the shape that it has at full size.
func BenchmarkFullStore(b *testing.B) {
	stored, active, events := 40_000_000 / *shrink, 2_000_000 / *shrink, 72_000_000 / *shrink
	d, err := disk.Open(env.System(slog.New(slog.DiscardHandler)), b.TempDir(), "bench", disk.WithMemory(1<<30/int64(*shrink)))
	check(b, err)
	defer d.Close()
	log := &soloLog{b: b, db: d.DB}
	s, err := journal.Fence(b.Context(), journal.Config{Log: log, DB: d.DB, Node: "n1", Retention: week, Fail: d.Fail})
	check(b, err)

	random := rand.New(rand.NewPCG(1, 2))
	activate := func(key string) *journal.Actor {
		a, err := s.Activate(ident.Actor{Type: "shipment", Key: key})
		check(b, err)
		return a
	}
	sent := 0
	send := func(a *journal.Actor) {
		id := fmt.Sprintf("%016x", random.Uint64())
		_, err := a.Receipt(id)
		check(b, err)
		draft, err := a.Prepare(&journal.Turn{
			Record:      &pb.Record{Id: id, Message: "carrier_event", TimeMs: time.Now().UnixMilli(), Body: fmt.Appendf(nil, `{"code":"arrived","note":"%x%x"}`, random.Uint64(), random.Uint64())},
			Output:      app.Output{State: app.State{Version: 1, Data: fmt.Appendf(nil, `{"status":"arrived","events":%d,"fees":0,"paid":0}`, a.Position())}},
			Fingerprint: random.Uint64(), Request: random.Uint64(),
		})
		check(b, err)
		draft.Append(func(err error) { check(b, err) })
		if sent++; sent%64 == 0 {
			log.drain()
		}
		for sent%1024 == 0 && d.DB.Metrics().Compact.NumInProgress > 0 {
			time.Sleep(5 * time.Millisecond) // leave no debt, which would hide the cost
		}
	}
	for i := range stored {
		send(activate("stored-" + strconv.Itoa(i)))
	}
	log.drain()

	before, start := d.DB.Metrics().Total(), cpuTime()
	actors := make([]*journal.Actor, active)
	for range events {
		if random.IntN(100) == 0 {
			send(activate("stored-" + strconv.Itoa(random.IntN(stored))))
			log.drain() // or the actor could be activated twice
			continue
		}
		const flat = 25 // ranks that share the top rate
		i := int(flat*math.Pow(float64(active)/flat, random.Float64())) - flat
		if actors[i] == nil {
			actors[i] = activate("active-" + strconv.Itoa(i))
		}
		send(actors[i])
	}
	log.drain()
	m := d.DB.Metrics()
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64((cpuTime()-start).Microseconds())/float64(events), "cpu-µs/event")
	b.ReportMetric(float64(m.Total().TableBytesCompacted-before.TableBytesCompacted)/float64(events), "compacted-B/event")
	b.ReportMetric(float64(m.Table.Local.LiveSize)/float64(stored+events), "kept-B/event")
	b.ReportMetric(float64(m.Flush.Count), "flushes")
	b.ReportMetric(float64(m.WAL.BytesWritten)/float64(stored+events), "wal-B/event")
	b.ReportMetric(float64(m.ReadAmp()), "read-amp")
}

// soloLog is a log of one replica, which applies its entries when it is told to.
type soloLog struct {
	b       *testing.B
	db      *pebble.DB
	tx      replication.Tx
	index   uint64
	pending []heldAppend

	file   *os.File
	at     int64
	buffer []byte
}

var try = os.Getenv("TRY")

func (l *soloLog) Descriptor() replication.Descriptor {
	return replication.Descriptor{Range: ident.Range{End: ident.Slices}}
}
func (l *soloLog) Context() context.Context      { return l.b.Context() }
func (l *soloLog) Barrier(context.Context) error { return nil }

func (l *soloLog) Propose(command []byte, done func(any, error)) {
	l.pending = append(l.pending, heldAppend{command, done})
}

func (l *soloLog) Commit(_ context.Context, command []byte) (any, error) {
	key := func(index uint64) []byte { return binary.BigEndian.AppendUint64([]byte{disk.KindLog}, index) }
	desc := l.Descriptor()
	l.tx.Read, l.tx.Write, l.tx.Descriptor, l.tx.CacheBytes = l.db, l.db.NewBatch(), &desc, 256<<20 / *shrink
	defer l.tx.Write.Close()
	l.index++
	if try == "" {
		_ = l.tx.Write.Set(key(l.index), command, nil)
		if l.index%64 == 0 {
			_ = l.tx.Write.DeleteRange(key(0), key(l.index), nil)
		}
	} else { // "segments", or "both", in which the store keeps its own log too
		if l.file == nil {
			l.file, _ = os.Create(l.b.TempDir() + "/segment")
		}
		block, _ := aes.NewCipher(make([]byte, 16))
		l.buffer = append(l.buffer[:0], command...)
		cipher.NewCTR(block, make([]byte, 16)).XORKeyStream(l.buffer, l.buffer)
		l.buffer = binary.BigEndian.AppendUint32(l.buffer, crc32.ChecksumIEEE(l.buffer))
		n, _ := l.file.WriteAt(l.buffer, l.at)
		l.at = (l.at + int64(n)) % (64 << 20)
	}
	verdict, err := journal.Machine{}.Apply(&l.tx, command)
	check(l.b, err)
	return verdict, l.tx.Write.Commit(pebble.NoSync)
}

func (l *soloLog) drain() {
	for len(l.pending) > 0 {
		next := l.pending[0]
		l.pending = l.pending[1:]
		next.done(l.Commit(l.Context(), next.command))
	}
}

func check(b *testing.B, err error) {
	if err != nil {
		b.Fatal(err)
	}
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
