package quarantine

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
	"sync/atomic"
	"unsafe"

	"github.com/keelhaul/keelhaul/internal/base/codec"
	"github.com/keelhaul/keelhaul/internal/base/env"
	pb "github.com/keelhaul/keelhaul/internal/host/quarantine/quarantinepb"
)

// The recorder's file is the slots, those of calls that have returned, and then the
// history after its length and checksum.
const (
	slotCount     = 4096
	slotBytes     = slotCount * 16
	returnedCount = 1024
	codeCount     = 256 // of those
	historyAt     = slotBytes + returnedCount*16
	historyHeader = 8
	historyBytes  = 3 * slotBytes
	fileBytes     = historyAt + historyHeader + historyBytes

	maxProbes = 8
)

// recorder is a flight recorder: a mapped file that says which calls are running. The
// kernel keeps it however the process ends, so it needs no system call and no fsync.
// A loss of power may leave it old or torn, which at worst adds innocent suspects.
type recorder struct {
	slots *[slotCount]slot
	// returned begins with a slot for each piece of code that has ever returned in this process.
	// The rest has the latest calls to return, each until another takes its place. The last is [recorder.orderlyStart].
	returned *[returnedCount]slot
	history  []byte
}

type slot struct{ call, code word } // free while call is zero

// word is an atomic number in the file. A write may wait for the disk, and must not hold up other goroutines meanwhile.
type word struct{ value uint64 }

func (w *word) Load() uint64 { return atomic.LoadUint64(&w.value) }

func (w *word) Store(value uint64) { env.StoreMapped(&w.value, value) }

func (s *slot) words() *[2]uint64 { return (*[2]uint64)(unsafe.Pointer(s)) }

func (id callID) words() [2]uint64 { return [2]uint64{id.call, id.code} }

func newRecorder(memory []byte) recorder {
	return recorder{
		slots:    (*[slotCount]slot)(unsafe.Pointer(&memory[0])),
		returned: (*[returnedCount]slot)(unsafe.Pointer(&memory[slotBytes])),
		history:  memory[historyAt:fileBytes],
	}
}

// enter records that a call is running. If thousands are, it takes an older one's slot,
// since a call that kills is likelier to be new than one of those that merely wait.
func (r recorder) enter(id callID) *slot {
	var s *slot
	for probe := range uint64(maxProbes) {
		if s = &r.slots[(id.call+probe)%slotCount]; env.ClaimMapped(s.words(), id.words()) {
			return s
		}
	}
	s.call.Store(id.call)
	s.code.Store(id.code)
	return s
}

func (r recorder) leave(s *slot, id callID) {
	r.noteCode(id.code)
	last := &r.returned[codeCount+id.call%(returnedCount-codeCount-1)]
	env.MoveMapped(s.words(), last.words(), id.words())
}

// noteCode keeps busy code from crowding out the rest: a timer may crash thousands of calls after the one that set it.
// The code's own id stands in for a call. If there is no room, only its latest calls speak of it.
func (r recorder) noteCode(code uint64) {
	for probe := range uint64(codeCount) {
		s := &r.returned[(code+probe)%codeCount]
		if s.call.Load() == 0 {
			env.ClaimMapped(s.words(), [2]uint64{code, code})
		}
		if s.call.Load() == code {
			return
		}
	}
}

// orderlyStart is the time, in milliseconds, of the latest start that followed no death. Its slot
// has no call, so earlier releases pass it over. They may leave any number there.
func (r recorder) orderlyStart() *word { return &r.returned[returnedCount-1].code }

// running returns the calls that have not returned, as a death that lacks its id and time.
func (r recorder) running() *pb.Death {
	d := new(pb.Death)
	addCalls(d, r.slots[:])
	return d
}

// addCalls lists each once, although reads of one actor share an id: to be listed twice is the mark of [blame].
func addCalls(d *pb.Death, slots []slot) {
	for i := range slots {
		if call := slots[i].call.Load(); call != 0 && !slices.Contains(d.Calls, call) {
			d.Calls, d.Codes = append(d.Calls, call), append(d.Codes, slots[i].code.Load())
		}
	}
}

func (r recorder) clear() {
	for _, slots := range [][]slot{r.slots[:], r.returned[:]} {
		for i := range slots {
			slots[i].call.Store(0)
		}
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
	header := binary.LittleEndian.AppendUint32(nil, uint32(len(data)))
	env.CopyMapped(r.history, append(binary.LittleEndian.AppendUint32(header, crc32.ChecksumIEEE(data)), data...))
}
