package frozen

import (
	"encoding/json"
	"reflect"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/app"
)

func TestBugGoRenameChangesRawJSON(t *testing.T) {
	type list = []json.RawMessage
	raws := list{[]byte(`{"from": "Smith & Sons"}`), nil, []byte(`{"from": "Smith & Sons"}`), []byte("7")}
	var moved own[list] // whose Go field the writer did not have
	if wantFate(t, fits, raws, &moved); !reflect.DeepEqual(moved, own[list]{raws}) {
		t.Errorf("got %q", moved)
	}

	twins := list{[]byte("[1]"), []byte("[ 1]"), nil, []byte("null")}
	var same list
	if wantFate(t, fits, twins, &same); !reflect.DeepEqual(same, twins) {
		t.Errorf("got %q", same)
	}
	wantFate(t, added, twins, new(own[list]))

	var grown struct{ V, New json.RawMessage }
	if wantFate(t, fits, of[json.RawMessage]{[]byte(" null")}, &grown); string(grown.V) != " null" || grown.New != nil {
		t.Errorf("got %q", grown)
	}
}

func TestBugRawJSONCountsAgainstTheLimit(t *testing.T) {
	rows := make([]fee, 20_000)
	for i := range rows {
		rows[i] = fee{i * i, "paid"}
	}
	indented, _ := json.MarshalIndent(rows, "", "    ")
	for _, value := range [][]json.RawMessage{{indented}, make([]json.RawMessage, 50_000)} {
		var back []json.RawMessage
		data, err := EncodeStamped(value)
		if err != nil || Decode(data, &back) != nil || !reflect.DeepEqual(back, value) {
			t.Errorf("%d values did not come back: %v", len(value), err)
		} else if counted, bare := app.Counted(data), len(app.Unstamped(data)); counted != bare {
			t.Errorf("%d bytes of JSON count as %d", bare, counted)
		}
	}
}
