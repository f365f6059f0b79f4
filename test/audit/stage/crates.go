package stage

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io/fs"
	random "math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/keelhaul/keelhaul/internal/ops/chaos/forgery"
	"github.com/keelhaul/keelhaul/test/audit/record"
)

var crates = numbered("crate/c", 4)

// With its reply in base64, a cargo of the first size is a little under a turn's 8 MiB, and one of the second a little over.
const largestCargo, oversizedCargo = 3500 << 10, 3520 << 10

// packing is the body that has a crate repeat a note up to some size.
func packing(note []byte, size int) object {
	return object{"note": note, "size": size, "digest": record.DigestOf(bytes.Repeat(note, size/len(note)+1)[:size])}
}

// noise is long enough that repeating it gains a compressor little.
func noise() []byte {
	note := make([]byte, 70<<10)
	rand.Read(note)
	return note
}

// largeValues saves turns and refusals at and past the limits, while a replica is away
// and has to be sent them, and one is rebuilt. Then it backs them up and restores them.
func largeValues(s *stage) {
	s.found()
	s.track(crates...)
	s.startShipments()
	s.startLockers()
	s.sendExtremes()
	away := s.newFault("kill", s.hostOf(crates[0]))
	away.victim.kill()
	away.during([]*node{away.victim}, nil, s.sendExtremes)
	s.restart(away.victim)
	s.awaitWhole("kill")
	s.deal("empty")

	place := s.path("copy")
	resend := s.backUp(place, "--node-rate", "32")
	s.destroy(s.machines)
	s.restore(place, "--nodes", "3", "--shards", "7")
	resend()
	s.startShipments()
	s.startLockers()
	s.sendExtremes()
	s.deal("kill-all")
	s.finish()
}

// sendExtremes sends each size of cargo and of refusal, the latter also by mail, as a question and by a timer.
func (s *stage) sendExtremes() {
	settle := func(m message) {
		start := record.Now()
		s.within(30*time.Second, "a large turn is settled", func() { s.insist(m, s.goodNode) })
		s.record.Add(record.Event{Kind: record.Probe, Start: start, Actor: m.actor})
	}
	for i, size := range []int{1, 1 << 20, largestCargo, largestCargo} {
		settle(s.compose(crates[i], "pack", packing(noise(), size)))
	}
	tooMuch := s.compose(crates[0], "pack", packing(noise(), oversizedCargo))
	s.await("limits", "a turn of over 8 MiB gets 500", 15*time.Second, func() bool {
		return s.send(s.goodNode(), tooMuch, 3000).Status == http.StatusInternalServerError
	})
	for _, size := range []int{4 << 10, 4<<10 + 1, 3 << 20, 20 << 20} {
		settle(s.compose(pick(crates), "pack", object{"note": []byte("x"), "size": 1, "rant": size}))
		for _, by := range []string{"mail", "question", "timer"} {
			from, to := pick(lockers), pick(lockers)
			if by == "timer" { // which is in no order with mail, so it has an actor to itself
				from = fmt.Sprint("locker/ranter", s.serials.Add(1))
				to = from
				s.track(from)
			}
			settle(s.compose(from, "tell", record.Body{Serial: s.serials.Add(1), To: keyOf(to), By: by, TimeoutMs: 60000, Rant: size}))
		}
	}
	for _, crate := range crates {
		s.read(s.goodNode(), crate, 5000)
	}
}

// hostileBytes fills ids, keys and binary state with what a node might take for its
// own structure, until its files have been reused. No restart may then condemn a disk.
func hostileBytes(s *stage) {
	frames, names := forgedFrames()
	keyed := ofType("shipment", names...)
	s.found()
	s.track(slices.Concat(crates, keyed)...)
	s.startShipments()
	for _, crate := range crates {
		s.loop(1, 0.5, func() {
			note := frames
			if chance(50) {
				note = s.anyNode().ownBytes()
			}
			s.send(s.anyNode(), s.compose(crate, "pack", packing(note, 256<<10)), 3000)
			s.read(s.anyNode(), crate, 3000)
		})
	}
	s.loop(1, 0.5, func() {
		var messages []message
		round := s.serials.Add(1)
		for i, name := range names {
			id := fmt.Sprint(strings.Map(printable, name), round)
			messages = append(messages, message{actor: keyed[i], name: "carrier_event", id: id, body: `{"code":"x"}`})
		}
		s.batch(s.anyNode(), messages, 3000)
	})
	for _, name := range []string{"term-all", "term", "kill-all", "term-all"} {
		sleep(10)
		s.deal(name)
		for _, n := range s.nodes() {
			s.expect("disks", n.name+" has set a sound disk aside after "+name, false, n.hasSetAside())
		}
	}
	s.finish()
}

// printable replaces what an id cannot hold. The keys have the forgeries whole.
func printable(r rune) rune {
	if r <= ' ' || r == 0x7f {
		return '_'
	}
	return r
}

// forgedFrames makes a frame for each of the first segments of the log, and names, for ids and keys, that hold frames too.
func forgedFrames() (all []byte, names []string) {
	const perName = 3
	var texts [][]byte
	for segment := range uint32(1024) {
		all = append(all, forgery.Frame(segment)...)
		if segment%2 == 0 {
			texts = append(texts, forgery.Text(uint64(segment/128)<<8|uint64(segment%128)))
		}
	}
	for group := range slices.Chunk(texts, perName) {
		names = append(names, string(bytes.Join(group, nil)))
	}
	return all, names
}

// ownBytes is the start, the end or some other part of one of a node's files, whatever their formats are.
func (n *node) ownBytes() []byte {
	const length = 40 << 10
	var files []string
	filepath.WalkDir(n.data(), func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			files = append(files, path)
		}
		return nil // files come and go
	})
	for _, i := range random.Perm(len(files)) {
		if content, _ := os.ReadFile(files[i]); len(content) > 0 {
			last := max(0, len(content)-length)
			from := pick([]int{0, last, random.N(last + 1)})
			return content[from:min(from+length, len(content))]
		}
	}
	return noise()
}
