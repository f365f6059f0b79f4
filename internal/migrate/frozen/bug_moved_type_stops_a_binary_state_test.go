package frozen

import (
	"encoding/json"
	"testing"

	"github.com/keelhaul/keelhaul/internal/migrate/frozen/testdata/money"
)

// ownNet is a [money.Net] in the state's package.
type ownNet struct{ cents int64 }

func (m ownNet) MarshalText() ([]byte, error) { return money.NewNet(m.cents).MarshalText() }
func (m ownNet) GobEncode() ([]byte, error)   { return m.MarshalText() }

func (m *ownNet) GobDecode(form []byte) error {
	var wire struct{ Cents int64 }
	err := json.Unmarshal(form, &wire)
	m.cents = wire.Cents
	return err
}

// doubledNet reads that form as another amount.
type doubledNet struct{ money.Net }

func (m *doubledNet) GobDecode([]byte) error { m.Net = money.NewNet(1800); return nil }

func TestBugMovedTypeStopsABinaryState(t *testing.T) {
	own, moved := ownNet{900}, money.NewNet(900)
	wantFate(t, fits, gobbed[of[ownNet]]{of[ownNet]{own}}, new(gobbed[of[money.Net]]))
	wantFate(t, fits, gobbed[of[money.Net]]{of[money.Net]{moved}}, new(gobbed[of[ownNet]]))
	wantFate(t, fits, gobbed[[]*ownNet]{[]*ownNet{&own}}, new(gobbed[[]*money.Net]))
	wantFate(t, fits, gobbed[map[ownNet]int]{map[ownNet]int{own: 1}}, new(gobbed[map[money.Net]int]))
	wantFate(t, fits, gobbed[map[money.Net]int]{map[money.Net]int{moved: 1}}, new(gobbed[map[ownNet]int]))

	wantFate(t, added, gobbed[of[ownNet]]{of[ownNet]{own}}, new(gobbed[of[doubledNet]]))
}
