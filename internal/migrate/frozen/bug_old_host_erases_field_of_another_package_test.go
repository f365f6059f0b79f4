package frozen

import (
	"sync"
	"testing"

	"github.com/keelhaul/keelhaul/internal/migrate/frozen/testdata/money"
)

func TestBugOldHostErasesFieldOfAnotherPackage(t *testing.T) {
	taxed := money.NewGross(900, 180)
	wantFate(t, added, gobbed[of[money.Gross]]{of[money.Gross]{taxed}}, new(gobbed[of[money.Net]]))
	wantFate(t, added, gobbed[of[money.Gross]]{of[money.Gross]{money.NewGross(900, 900)}}, new(gobbed[of[money.Net]]))
	wantFate(t, added, gobbed[of[money.Gross]]{of[money.Gross]{taxed}}, new(gobbed[of[money.Cached]]))
	wantFate(t, added, gobbed[map[string][]*money.Gross]{map[string][]*money.Gross{"k": {{}, &taxed}}}, new(gobbed[map[string][]*money.Net]))

	// Nothing is lost by these.
	wantFate(t, fits, gobbed[of[money.Gross]]{of[money.Gross]{money.NewGross(900, 0)}}, new(gobbed[of[money.Net]]))
	wantFate(t, fits, gobbed[of[money.Net]]{of[money.Net]{money.NewNet(900)}}, new(gobbed[of[money.Gross]]))
	wantFate(t, fits, gobbed[of[money.Net]]{of[money.Net]{money.NewNet(900)}}, new(gobbed[of[money.Renamed]]))
	wantFate(t, fits, gobbed[of[money.Cached]]{of[money.Cached]{money.NewCached(900)}}, new(gobbed[of[money.Net]]))
}

func TestOldHostKeepsAFieldBesideALock(t *testing.T) {
	type (
		before struct {
			_     sync.Mutex
			Cents int
		}
		after struct {
			_          sync.Mutex
			Cents, Tax int
		}
	)
	wantFate(t, added, gobbed[of[*after]]{of[*after]{&after{Cents: 900, Tax: 180}}}, new(gobbed[of[*before]]))
	wantFate(t, fits, gobbed[of[*after]]{of[*after]{&after{Cents: 900}}}, new(gobbed[of[*before]]))
	wantFate(t, fits, gobbed[of[*before]]{of[*before]{&before{Cents: 900}}}, new(gobbed[of[*after]]))
}

func TestOldHostKeepsAFieldThatReadersAreNotShown(t *testing.T) {
	type (
		before struct{ Cents int }
		after  struct {
			Cents int
			PIN   string `json:"-"`
		}
	)
	wantFate(t, added, gobbed[after]{after{900, "1234"}}, new(gobbed[before]))
	wantFate(t, fits, gobbed[after]{after{Cents: 900}}, new(gobbed[before]))
	wantFate(t, fits, gobbed[before]{before{900}}, new(gobbed[after]))
}

func TestHandwrittenFormIsNoGob(t *testing.T) {
	if size := gobValueBytes([]byte("\x03\x01\x00\x07\x04paid")); size != 0 {
		t.Errorf("two fields with their lengths pass for a gob with %d bytes of values", size)
	}
}
