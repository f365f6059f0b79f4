package values

import (
	"encoding/binary"
	"errors"
	"math"
	"math/bits"
	"strconv"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

var errDamaged = errors.New("the stored value is damaged")

// decoder reads the bytes that an [encoder] wrote. It trusts none of them.
type decoder struct {
	b         []byte
	s         string // a copy of b, which all strings share
	at, depth int
	// absent says that a field which was left out is being read. All its bytes are zero.
	absent bool
	// inert says that no method of the program may run. Leaves stay zero, so nothing can be judged by them.
	inert bool
	// carries says that the marked fields which the reader lacks are not lost.
	carries bool
	// signs says that -0 is not blank.
	signs bool
	// notes says that lists are to be noted in reuse, which then needs the zones that have been made.
	notes bool
	reuse *Reuse
	zones []*time.Location
	// atMixed, if set, is told where each leaf with the [mixedPadding] begins.
	atMixed func(start int)
}

func (d *decoder) check(sound bool) {
	if !sound {
		panic(failure{errDamaged})
	}
}

func (d *decoder) end() { d.check(d.at == len(d.b)) }

// enter bounds the recursion, with room for pointers and unions beside each level of JSON.
func (d *decoder) enter() { d.depth++; d.check(d.depth <= 20*api.MaxBodyDepth) }
func (d *decoder) leave() { d.depth-- }

func (d *decoder) uvarint() uint64 {
	if d.absent {
		return 0
	} else if d.at+8 <= len(d.b) {
		// Up to eight bytes, with no branch on their number, which the processor could not predict.
		w := binary.LittleEndian.Uint64(d.b[d.at:])
		if ends := ^w & 0x8080808080808080; ends != 0 {
			d.at += bits.TrailingZeros64(ends)>>3 + 1
			w &= ends ^ (ends - 1)
			w = w&0x007f007f007f007f | w&0x7f007f007f007f00>>1
			w = w&0x00003fff00003fff | w&0x3fff00003fff0000>>2
			return w&0x000000000fffffff | w&0x0fffffff00000000>>4
		}
	}
	v, n := binary.Uvarint(d.b[d.at:])
	d.check(n > 0)
	d.at += n
	return v
}

func (d *decoder) varint() int64 { u := d.uvarint(); return int64(u>>1) ^ -int64(u&1) }

// take returns nil within an absent field.
func (d *decoder) take(n uint64) []byte {
	if d.absent {
		return nil
	}
	d.check(n <= uint64(len(d.b)-d.at))
	d.at += int(n)
	return d.b[d.at-int(n) : d.at]
}

func (d *decoder) bytes() []byte { return d.take(d.uvarint()) }

func (d *decoder) optional() []byte {
	if n := d.uvarint(); n > 0 {
		return d.take(n - 1)
	}
	return nil
}

// count returns -1 for nil.
func (d *decoder) count() int {
	n := d.uvarint()
	d.check(n <= uint64(len(d.b)-d.at)+1)
	return int(n) - 1
}

func (d *decoder) uint(w *node) uint64 {
	if w.size == 1 && !d.absent {
		return uint64(d.take(1)[0])
	}
	return d.uvarint()
}

func (d *decoder) float(w *node) float64 {
	head := d.varint()
	if scale := int(head & 3); scale != wholeFloat {
		return unscale(head>>2, scale, w.size)
	}
	f := math.Float64frombits(binary.LittleEndian.Uint64(d.take(8)))
	d.check(f-f == 0 && (w.size == 8 || float64(float32(f)) == f))
	return f
}

// digits gives an integer's exact value, even in a float. Any other number has the fewest digits that tell it from its neighbours, as in JSON.
func (d *decoder) digits(w *node) string {
	switch w.kind {
	case kindInt:
		return strconv.FormatInt(d.varint(), 10)
	case kindUint:
		return strconv.FormatUint(d.uint(w), 10)
	}
	return digitsOf(d.float(w), w.size)
}

func digitsOf(f float64, size int) string {
	if f == 0 {
		return "0"
	} else if f == math.Trunc(f) {
		return strconv.FormatFloat(f, 'f', 0, 64)
	}
	return strconv.FormatFloat(f, 'f', -1, 8*size)
}

func (d *decoder) text() string {
	if at := d.at + 1; at <= len(d.s) && !d.absent { // most are short, and come after another
		if n := int(d.s[at-1]); n < 0x80 && n > 0 && at+n <= len(d.s) {
			d.at = at + n
			return d.s[at : at+n]
		}
	}
	n := d.uvarint()
	if n == 0 {
		return ""
	} else if d.s == "" {
		d.s = string(d.b)
	}
	rest := d.s[d.at:]
	d.check(n <= uint64(len(rest)))
	d.at += int(n)
	return rest[:n]
}

// time chooses the zone as [time.Parse] does.
func (d *decoder) time() time.Time {
	t, offset := time.Unix(d.varint()+zeroTime, int64(d.uvarint())), 60*int(d.varint())
	if offset == 0 {
		return t.UTC()
	} else if _, local := t.Zone(); local == offset {
		return t
	}
	zone := time.FixedZone("", offset)
	if d.notes {
		d.zones = append(d.zones, zone)
	}
	return t.In(zone)
}

// bitmap says which of a struct's fields are present.
type bitmap []byte

func (d *decoder) bitmap(w *node) bitmap { return d.take(uint64(bitmapSize(w))) }

func (b bitmap) has(i int) bool { return b != nil && b[i>>3]&(1<<(i&7)) != 0 }

// skip passes over a value, and reports whether it is zero. An empty list or map is not: a program can tell it from nil.
func (d *decoder) skip(w *node) (blank bool) {
	if d.absent {
		return true
	}
	switch w.kind {
	case kindBool, kindInt, kindDropped:
		return d.uvarint() == 0
	case kindUint:
		return d.uint(w) == 0
	case kindFloat:
		f := d.float(w)
		return f == 0 && !(d.signs && math.Signbit(f))
	case kindText, kindDigits:
		return len(d.bytes()) == 0
	case kindRaw, kindBigFloat, kindAny:
		return d.optional() == nil
	case kindTime:
		return d.time() == time.Time{}
	case kindWord, kindSealed:
		data, flags := d.leaf()
		return data == nil || flags&wasZero != 0
	}
	d.enter()
	blank = true
	switch w.kind {
	case kindPointer:
		if blank = d.uvarint() == 0; !blank {
			d.skip(w.elem)
		}
	case kindList, kindMap:
		count := d.count()
		blank = count < 0
		for range count {
			if w.kind == kindMap {
				d.skip(w.key)
			}
			d.skip(w.elem)
		}
	case kindArray:
		if w.size == 0 {
			d.uvarint()
		}
		for range w.size {
			blank = d.skip(w.elem) && blank
		}
	case kindStruct:
		present := d.bitmap(w)
		for i, f := range w.fields {
			if present.has(i) {
				blank = d.skip(f.node) && blank
			}
		}
	}
	d.leave()
	return blank
}

// skipLosesNothing passes over a value, and reports whether a reader that finds none there gets the very same.
func (d *decoder) skipLosesNothing(w *node) bool {
	d.signs = true
	blank := d.skip(w)
	d.signs = false
	return blank
}

// isBlank is [decoder.skip] without moving on.
func (d *decoder) isBlank(w *node) bool {
	at := d.at
	blank := d.skip(w)
	d.at = at
	return blank
}
