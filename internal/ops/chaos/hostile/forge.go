package hostile

import (
	"encoding/binary"
	"hash/crc32"
	"math/rand/v2"
	"strings"
	"unicode/utf8"

	"github.com/keelhaul/keelhaul/internal/base/codec"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/internal/ops/chaos/forgery"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// A forgery is bytes that Keelhaul would accept as its own, checksums and all, if it
// ever looked for structure in what a user chose. Ids, keys and JSON must be UTF-8, so
// each format is drawn again and again until it happens to be; binary state takes any.
var forgeries = []func(*rand.Rand) []byte{forgeLogFrame, forgeLogFrame, forgeFrame, forgeRowKey, forgeEntry, forgeSyntax}

// forgeText returns up to that many bytes of UTF-8, made of whole forgeries.
func forgeText(r *rand.Rand, size int) string {
	var text strings.Builder
	for range size {
		forge := pick(r, forgeries...)
		for range 64 {
			if b := forge(r); utf8.Valid(b) {
				if text.Len()+len(b) > size {
					return text.String()
				}
				text.Write(b)
				break
			}
		}
	}
	return text.String()
}

// forgeBytes returns a few KiB. Most are frames for a run of segments, so that one of them
// is likely to be the segment that the disk will have when it next reads these bytes.
func forgeBytes(r *rand.Rand) (b []byte) {
	const logs = 128
	first := uint32(logs * pick(r, 0, 0, 0, 1, 1, 2, r.IntN(16)))
	for log := range uint32(logs) {
		b = append(b, forgery.Frame(first+log)...)
	}
	for range 16 {
		b = append(b, pick(r, forgeries...)(r)...)
	}
	return b
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// ascii is a random number none of whose bytes stands in the way of UTF-8.
func ascii(r *rand.Rand) uint64 { return r.Uint64() & 0x7f7f7f7f7f7f7f7f }

func forgeLogFrame(r *rand.Rand) []byte { return forgery.Text(r.Uint64()) }

func forgeFrame(r *rand.Rand) []byte {
	return frame(byte(1+r.IntN(7)), byte(r.IntN(16)), ascii(r), 0, forgeRowKey(r))
}

// frame is one of the transport between nodes.
func frame(typ, kind byte, id, cluster uint64, payload []byte) []byte {
	b := append(binary.BigEndian.AppendUint32(make([]byte, 4), uint32(len(payload))), typ, kind)
	b = append(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, id), cluster), payload...)
	binary.BigEndian.PutUint32(b, crc32.Checksum(b[4:], castagnoli))
	return b
}

// victim is an actor that a forgery names.
func victim(r *rand.Rand) ident.Actor {
	return ident.Actor{Type: "shipment", Key: string(rune('a' + r.IntN(26)))}
}

// forgeRowKey is the key of one of a journal's rows.
func forgeRowKey(r *rand.Rand) []byte {
	a := victim(r)
	b := binary.BigEndian.AppendUint16([]byte{byte(disk.KindJournal + r.IntN(12))}, uint16(a.Slice()))
	return append(binary.AppendUvarint(b, uint64(len(a.String()))), a.String()...)
}

// forgeEntry is a Raft entry of a journal: a fence, or a turn that drops an actor's items.
func forgeEntry(r *rand.Rand) []byte {
	turn := &pb.Turn{Actor: victim(r).String(), Position: 1, DropsItems: true}
	return codec.Encode(pick(r, &pb.Entry{Fence: &pb.Fence{AtLeast: 127}}, &pb.Entry{Token: 2, Turns: []*pb.Turn{turn}}))
}

// forgeSyntax is what means something in a path, a query, JSON, HTTP, an event stream or a key.
func forgeSyntax(r *rand.Rand) []byte {
	return []byte(pick(r, "/", "/../", "%2F", "%", "?x=#", "+ ", `"}`, `\`, `\u0000`, "\x00", "\x7f", "<&>", "%!s", "\r\n\r\n",
		"\n\ndata: ", "ask/", "service/", "\u2028", "\ufffd", "\U0010ffff"))
}
