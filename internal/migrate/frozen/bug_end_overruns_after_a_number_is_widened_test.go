package frozen

import (
	"encoding/json"
	"math"
	"reflect"
	"testing"
)

// End reads every item whose shape its type does not cover. So a number must cover another just if it reads that one's extremes.
func TestBugEndOverrunsAfterANumberIsWidened(t *testing.T) {
	extremes := [][]any{
		{int8(math.MinInt8), int8(math.MaxInt8)}, {int16(math.MinInt16), int16(math.MaxInt16)}, {int32(math.MinInt32), int32(math.MaxInt32)},
		{int64(math.MinInt64), int64(math.MaxInt64)}, {math.MinInt, math.MaxInt},
		{uint8(math.MaxUint8)}, {uint16(math.MaxUint16)}, {uint32(math.MaxUint32)}, {uint64(math.MaxUint64)}, {uint(math.MaxUint)},
		{float32(0.1), float32(math.MaxFloat32), float32(math.SmallestNonzeroFloat32)}, {0.1, math.MaxFloat64}, {json.Number("1e999")},
	}
	for _, written := range extremes {
		for _, other := range extremes {
			writer, reader, fits := reflect.TypeOf(written[0]), reflect.TypeOf(other[0]), true
			for _, value := range written {
				data, _ := json.Marshal(value)
				fits = fits && Decode(data, reflect.New(reader).Interface()) == nil
			}
			if Covers(reader, shapeOf(writer).stored) != fits {
				t.Errorf("%v reads every %v: %v, and Covers says otherwise", reader, writer, fits)
			}
		}
	}
}
