package openapi_test

import (
	"encoding/json"
	"math/big"
	"net/netip"
	"testing"
	"time"

	"github.com/getkin/kin-openapi/openapi3"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/gateway/openapi"
)

// awkward has the types whose JSON is not what their Go kind suggests.
type awkward struct {
	When    time.Time
	Blob    []byte
	Raw     json.RawMessage
	Address netip.Addr
	Huge    *big.Int
	Number  json.Number
	ByName  map[string]any
	ByIndex map[int]string
	Maybe   *int64
}

type tree struct{ Children []tree }

type history struct{}

func (history) Apply(*actor.Turn[tree]) error { return nil }

func load(t *testing.T) *openapi3.T {
	t.Helper()
	types, err := actor.Registry(freight.Shipments, freight.Accounts,
		actor.Define[awkward]("awkward"), actor.Define("tree", actor.On[history]("history")))
	if err != nil {
		t.Fatal(err)
	}
	data, err := openapi.Describe(types)
	if err != nil {
		t.Fatal(err)
	}
	doc, err := openapi3.NewLoader().LoadFromData(data)
	if err != nil {
		t.Fatal(err)
	}
	if err := doc.Validate(t.Context()); err != nil {
		t.Fatal(err)
	}
	return doc
}

func TestAnErasureNeedsItsID(t *testing.T) {
	erasure := load(t).Paths.Value("/v1/actors/shipment/{key}").Delete
	if id := erasure.Parameters.GetByInAndName("header", "Idempotency-Key"); id == nil || !id.Required {
		t.Errorf("the node refuses an erasure without an id, and its description has %+v", id)
	}
}

func TestPaths(t *testing.T) {
	paths := load(t).Paths
	if paths.Value("/v1/actors/shipment/{key}/customs_fee") == nil {
		t.Error("an open message has no path")
	}
	if paths.Value("/v1/actors/account/{key}/charge") != nil {
		t.Error("a closed message has a path")
	}
	if both := paths.Value("/v1/actors/tree/{key}/history"); both.Get == nil || both.Post == nil {
		t.Error("a message called history and the history itself displaced each other")
	}
}

// Without this, a generated client would send no token.
func TestTokenIsAskedFor(t *testing.T) {
	if security := load(t).Security; len(security) != 1 || security[0]["token"] == nil {
		t.Errorf("the document's security is %v", security)
	}
}

func TestSchemasFitTheJSON(t *testing.T) {
	schemas := load(t).Components.Schemas
	for _, c := range []struct {
		schema string
		value  any
		fits   bool
	}{
		{"shipment.Message.customs_fee", freight.CustomsFee{Account: "acme", Cents: 900}, true},
		{"shipment.Message.customs_fee", json.RawMessage(`{"account":"acme","cents":9,"newer":true}`), false},
		{"shipment.Message.customs_fee", json.RawMessage(`{"account":"acme","cents":"9"}`), false},
		{"shipment.Reply.payment", freight.Receipt{Events: 1}, true},
		{"shipment.State", freight.Account{}, false},
		{"tree.State", tree{Children: []tree{{}}}, true},
		{"awkward.State", awkward{}, true},
		{"awkward.State", awkward{
			When: time.Unix(1, 0), Blob: []byte("x"), Raw: []byte(`[1]`), Address: netip.IPv6Loopback(), Huge: big.NewInt(7),
			Number: "1.5", ByName: map[string]any{"a": 1}, ByIndex: map[int]string{1: "a"}, Maybe: new(int64(1)),
		}, true},
	} {
		data, err := json.Marshal(c.value)
		if err != nil {
			t.Fatal(err)
		}
		var value any
		if err := json.Unmarshal(data, &value); err != nil {
			t.Fatal(err)
		}
		if err := schemas[c.schema].Value.VisitJSON(value, openapi3.EnableJSONSchema2020()); (err == nil) != c.fits {
			t.Errorf("%s against %s: got %v, want fit = %v", data, c.schema, err, c.fits)
		}
	}
}
