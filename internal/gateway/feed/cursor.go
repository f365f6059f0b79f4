package feed

import (
	"encoding/base64"
	"encoding/binary"
	"hash/crc32"
	"slices"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// cursor is all that there is to know of a reader. It names slices and no shard or node, so it holds
// wherever those go. It is not secret, and grants nothing: a forged one can only mislead its own reader.
type cursor struct {
	history ident.History
	types   uint64          // their digest: a shard numbers all its types' turns together, so another list would have gaps
	places  []api.FeedPlace // adjacent, and in order
	first   ident.Slice     // where the next page begins to look, so that every shard gets its turn

	// While a copy is under way, the places wait where they were when it began.
	copyType int    // an index into the types
	copyFrom []byte // in that type's list of actors; nil if there is no copy
}

// cursorFormat is a cursor's first byte. Readers store cursors, so every later release must read this one.
const cursorFormat = 1

var errCursor = api.Errorf(api.CodeInvalid, `"cursor" must be that of an earlier page, whole and unchanged`)

// digest stands for what a reader gets. Its cursor has passed over all else, so it is no place for a reader of anything else.
func digest(types []string, keys api.KeyPrefixes) uint64 {
	names := slices.Clone(types)
	if scope := keys.Scope(); scope != "" {
		names = append(names, "", string(scope)) // no type's name is empty
	}
	return xxhash.Sum64String(strings.Join(names, "/"))
}

// String takes three to seven bytes for each shard. Neighbours count at about the same pace, so it has their differences.
func (c *cursor) String() string {
	b := binary.BigEndian.AppendUint64([]byte{cursorFormat}, uint64(c.history))
	b = binary.BigEndian.AppendUint64(b, c.types)
	for _, n := range []int{int(c.first), c.copyType, len(c.copyFrom)} {
		b = binary.AppendUvarint(b, uint64(n))
	}
	b = binary.AppendUvarint(append(b, c.copyFrom...), uint64(c.places[0].Range.Start))
	var last api.FeedPlace
	for _, p := range c.places {
		if width := uint64(p.Range.End-p.Range.Start) << 1; p.Recoveries == last.Recoveries {
			b = binary.AppendUvarint(b, width)
		} else {
			b = binary.AppendUvarint(binary.AppendUvarint(b, width|1), uint64(p.Recoveries))
		}
		b, last = binary.AppendVarint(b, int64(p.Next-last.Next)), p
	}
	return base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32(b, crc32.ChecksumIEEE(b)))
}

func parseCursor(text string) (*cursor, error) {
	const head, sum = 1 + 8 + 8, 4
	b, err := base64.RawURLEncoding.Strict().DecodeString(text)
	if err != nil || len(b) < head+sum || crc32.ChecksumIEEE(b[:len(b)-sum]) != binary.BigEndian.Uint32(b[len(b)-sum:]) {
		return nil, errCursor
	} else if b[0] != cursorFormat {
		return nil, api.Errorf(api.CodeUnavailable, "a later release has given this cursor out; ask another node")
	}
	c := &cursor{history: ident.History(binary.BigEndian.Uint64(b[1:])), types: binary.BigEndian.Uint64(b[9:])}
	in := scanner{rest: b[head : len(b)-sum]}
	c.first, c.copyType = ident.Slice(in.number(ident.Slices)), int(in.number(api.MaxFeedTypes))
	c.copyFrom = in.bytes()
	p := api.FeedPlace{Range: ident.Range{End: ident.Slice(in.number(ident.Slices))}}
	for len(in.rest) > 0 && !in.bad {
		width := in.number(uint64(ident.Slices-p.Range.End)<<1 | 1)
		if width&1 != 0 {
			p.Recoveries = uint32(in.number(1<<32 - 1))
		}
		p.Range = ident.Range{Start: p.Range.End, End: p.Range.End + ident.Slice(width>>1)}
		p.Next += uint64(in.difference())
		in.bad = in.bad || width < 2 || p.Next == 0 || p.Next >= 1<<62
		c.places = append(c.places, p)
	}
	if in.bad || len(c.places) == 0 || len(c.copyFrom) == 1 {
		return nil, errCursor
	}
	return c, nil
}

// scanner reads what it can, and remembers if that was not everything.
type scanner struct {
	rest []byte
	bad  bool
}

func (s *scanner) number(most uint64) uint64 {
	n, size := binary.Uvarint(s.rest)
	if size <= 0 || n > most {
		s.bad = true
		return 0
	}
	s.rest = s.rest[size:]
	return n
}

func (s *scanner) difference() int64 {
	n, size := binary.Varint(s.rest)
	s.rest, s.bad = s.rest[max(size, 0):], s.bad || size <= 0
	return n
}

// bytes is nil if there are none.
func (s *scanner) bytes() (b []byte) {
	n := s.number(1 << 10)
	if s.bad = s.bad || n > uint64(len(s.rest)); !s.bad {
		b, s.rest = append(b, s.rest[:n]...), s.rest[n:]
	}
	return b
}

func (c *cursor) span() ident.Range {
	return ident.Range{Start: c.places[0].Range.Start, End: c.places[len(c.places)-1].Range.End}
}

// narrow keeps the places of a part. It reports false unless the cursor covers all of that.
func (c *cursor) narrow(part ident.Range) bool {
	if all := c.span(); part.Start < all.Start || part.End > all.End {
		return false
	}
	c.places = slices.DeleteFunc(c.places, func(p api.FeedPlace) bool { return !p.Range.Overlaps(part) })
	c.places[0].Range.Start, c.places[len(c.places)-1].Range.End = part.Start, part.End
	return true
}

// parsePart returns the slices of a part such as "2/8". Part 0 is the last, so readers may count from 0 or from 1.
func parsePart(text string) (ident.Range, error) {
	if text == "" {
		return ident.Range{End: ident.Slices}, nil
	}
	left, right, _ := strings.Cut(text, "/")
	i, badI := strconv.ParseUint(left, 10, 16)
	n, badN := strconv.ParseUint(right, 10, 16)
	if badI != nil || badN != nil || n < 1 || n > ident.Slices || i > n {
		return ident.Range{}, api.Errorf(api.CodeInvalid, `"part" must be like "2/8", the second of eight, of at most %d; got %.40q`, ident.Slices, text)
	}
	i = (i + n - 1) % n
	return ident.Range{Start: ident.Slice(i * ident.Slices / n), End: ident.Slice((i + 1) * ident.Slices / n)}, nil
}
