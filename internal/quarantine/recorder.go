package quarantine

import (
	"encoding/binary"
	"hash/crc32"
	"sync/atomic"
	"unsafe"

	"github.com/keelhaul/keelhaul/internal/codec"
	pb "github.com/keelhaul/keelhaul/internal/quarantine/quarantinepb"
)

// The recorder's file is the slots, and then the history after its length and checksum.
const (
	slotCount     = 4096
	slotBytes     = slotCount * 16
	historyHeader = 8
	historyBytes  = 3 * slotBytes
	fileBytes     = slotBytes + historyHeader + historyBytes

	maxProbes = 8
)

// recorder is a flight recorder: a mapped file that says which calls are running. The
// kernel keeps it however the process ends, so it needs no system call and no fsync.
// A loss of power may leave it old or torn, which at worst adds innocent suspects.
type recorder struct {
	slots   *[slotCount]slot
	history []byte
}

type slot struct{ call, code atomic.Uint64 } // free while call is zero

func newRecorder(memory []byte) recorder {
	return recorder{(*[slotCount]slot)(unsafe.Pointer(&memory[0])), memory[slotBytes:fileBytes]}
}

// enter records that a call is running. If thousands are, it takes an older one's slot,
// since a call that kills is likelier to be new than one of those that merely wait.
func (r recorder) enter(id callID) *slot {
	var s *slot
	for probe := range uint64(maxProbes) {
		if s = &r.slots[(id.call+probe)%slotCount]; s.call.CompareAndSwap(0, id.call) {
			s.code.Store(id.code)
			return s
		}
	}
	s.call.Store(id.call)
	s.code.Store(id.code)
	return s
}

func (s *slot) leave(id callID) { s.call.CompareAndSwap(id.call, 0) }

// running returns the recorded calls, as a death that lacks its id and time.
func (r recorder) running() *pb.Death {
	d := new(pb.Death)
	for i := range r.slots {
		if call := r.slots[i].call.Load(); call != 0 {
			d.Calls, d.Codes = append(d.Calls, call), append(d.Codes, r.slots[i].code.Load())
		}
	}
	return d
}

func (r recorder) clear() {
	for i := range r.slots {
		r.slots[i].call.Store(0)
	}
}

// load returns the saved history, which is empty if it is damaged.
func (r recorder) load() *pb.History {
	size, sum := binary.LittleEndian.Uint32(r.history), binary.LittleEndian.Uint32(r.history[4:])
	data := r.history[historyHeader:][:min(size, historyBytes)]
	h := new(pb.History)
	if crc32.ChecksumIEEE(data) != sum || h.UnmarshalVT(data) != nil {
		return new(pb.History)
	}
	return h
}

// save stores a history of at most historyBytes.
func (r recorder) save(h *pb.History) {
	data := codec.Encode(h)
	copy(r.history[historyHeader:], data)
	binary.LittleEndian.PutUint32(r.history, uint32(len(data)))
	binary.LittleEndian.PutUint32(r.history[4:], crc32.ChecksumIEEE(data))
}
