package bench

import (
	"encoding/json"
	"fmt"
	"time"

	hdr "github.com/HdrHistogram/hdrhistogram-go"
)

const longestMicros = int64(time.Hour / time.Microsecond)

// Histogram holds durations to within 1%. In JSON it has its main percentiles, to
// read, and HdrHistogram's standard encoding in microseconds, to merge or plot.
type Histogram struct{ micros *hdr.Histogram }

func newHistogram() *Histogram { return &Histogram{hdr.New(1, longestMicros, 2)} }

func (h *Histogram) record(d time.Duration) {
	_ = h.micros.RecordValue(min(max(d.Microseconds(), 0), longestMicros)) // in range, so it cannot fail
}

// Count is the number of durations. A nil Histogram is empty.
func (h *Histogram) Count() int64 {
	if h == nil {
		return 0
	}
	return h.micros.TotalCount()
}

// Ms returns a percentile in milliseconds; 100 is the longest.
func (h *Histogram) Ms(percentile float64) float64 {
	if h.Count() == 0 {
		return 0
	}
	return float64(h.micros.ValueAtPercentile(percentile)) / 1000
}

// merged returns the sum of two histograms, either of which may be nil.
func merged(a, b *Histogram) *Histogram {
	sum := newHistogram()
	for _, h := range []*Histogram{a, b} {
		if h != nil {
			sum.micros.Merge(h.micros)
		}
	}
	return sum
}

type histogramJSON struct {
	Count int64   `json:"count"`
	P50   float64 `json:"p50_ms"`
	P99   float64 `json:"p99_ms"`
	P999  float64 `json:"p999_ms"`
	Max   float64 `json:"max_ms"`
	HDR   string  `json:"hdr"`
}

// MarshalJSON implements [json.Marshaler].
func (h *Histogram) MarshalJSON() ([]byte, error) {
	encoded, err := h.micros.Encode(hdr.V2CompressedEncodingCookieBase)
	if err != nil {
		return nil, err
	}
	return json.Marshal(histogramJSON{h.Count(), h.Ms(50), h.Ms(99), h.Ms(99.9), h.Ms(100), string(encoded)})
}

// UnmarshalJSON implements [json.Unmarshaler].
func (h *Histogram) UnmarshalJSON(data []byte) (err error) {
	var document histogramJSON
	if err := json.Unmarshal(data, &document); err != nil {
		return err
	}
	if h.micros, err = hdr.Decode([]byte(document.HDR)); err != nil {
		return fmt.Errorf("a histogram is damaged: %w", err)
	}
	return nil
}
