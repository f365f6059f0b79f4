package frozen

import (
	"bytes"
	"testing"

	"github.com/keelhaul/keelhaul/internal/migrate/frozen/testdata/money"
)

// To range over the table while another goroutine writes it would end the process. A stamp that shows nothing of it has not entered it.
func TestBugSecondDigestsRangeOverASharedMap(t *testing.T) {
	digests := func(table map[int]int) []byte {
		state := &gobbed[of[money.Quote]]{of[money.Quote]{money.NewQuote(900, nil)}}
		data, err := EncodeStateStamped(state)
		if err != nil {
			t.Fatal(err)
		}
		state = &gobbed[of[money.Quote]]{of[money.Quote]{money.NewQuote(900, table)}}
		_, st := cutStamp(WithHiddenFields(data, state, 10, func() {}))
		return st.program
	}
	if !bytes.Equal(digests(nil), digests(map[int]int{1: 1})) {
		t.Error("a save has looked into a table that the form does not keep")
	}
}
