package clientjson

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/big"
	"reflect"
	"strconv"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

// scannedOffer has fields that refuse a copy in which the numbers are smaller.
type scannedOffer struct {
	Rate   *rate
	Scan   []byte
	Weight float32
	Ref    string // it has a checksum
	Days   int64
	Extra  any
	Legs   []struct{ Port string }
}

func (o *scannedOffer) UnmarshalJSON(data []byte) error {
	type plain scannedOffer
	err := json.Unmarshal(data, (*plain)(o))
	if o.Ref != "" && o.Ref != "12e45678" {
		return errors.New("bad checksum")
	}
	return err
}

func TestBugBytesFieldLetsAVastNumberThrough(t *testing.T) {
	zeros := strings.Repeat("0", 400)
	for _, field := range []string{`"Scan":"` + zeros + `"`, `"Weight":0.` + zeros + `e99`, `"Ref":"12e45678"`} {
		for more, want := range map[string]string{
			`"days":9007199254740993,"Extra":{"a":[1,null]},"Legs":[{"Port":""}]`: "",
			`"Dais":1`:                         "Dais",
			`"Legs":[{"Prot":"x"}]`:            "Prot",
			`"Days":null`:                      "null",
			`"Days":1,"days":2`:                "twice",
			`"Extra":{"a":[9007199254740993]}`: "round",
		} {
			if !strings.HasPrefix(field, `"Scan"`) { // the message takes no copy with small numbers
				want = "cannot be checked"
			}
			body := `{"Rate":"1e-9999999",` + field + `,` + more + `}`
			wantError(t, field[:8]+" and "+more, DecodeRequest([]byte(body), new(scannedOffer)), want)
		}
	}
}

func TestBugChecksumLikeAVastNumber(t *testing.T) {
	for body, want := range map[string]string{
		`{"Ref":"12e45678"}`:                           "",
		`{"Ref":"12e45678","Rate":"1.5","Days":45678}`: "",
		`{"Ref":"12e45678","Dais":1}`:                  "Dais",
	} {
		wantError(t, body, DecodeRequest([]byte(body), new(scannedOffer)), want)
	}
	// A number that only follows a letter is no exponent.
	wantError(t, "an invoice", DecodeRequest([]byte(`{"Ref":"INVOICE50000000","Number":50000000}`), new(numberedInvoice)), "")
}

type numberedInvoice struct {
	Ref    string
	Number int
}

func (n numberedInvoice) MarshalJSON() ([]byte, error) {
	type plain numberedInvoice
	return json.Marshal(plain(n))
}

func (n *numberedInvoice) UnmarshalJSON(data []byte) error {
	type plain numberedInvoice
	return json.Unmarshal(data, (*plain)(n))
}

// leg takes only its own flight, and so refuses any copy with a smaller number.
type leg struct {
	Flight string
	Stops  []struct{ Port string }
}

var legReads int

func (l *leg) UnmarshalJSON(data []byte) error {
	legReads++
	type fields leg
	if err := json.Unmarshal(data, (*fields)(l)); err != nil || l.Flight == "6E2134" {
		return err
	}
	return errors.New("no such flight")
}

func TestBugFlightNumberIsAVastNumber(t *testing.T) {
	wantError(t, "sound", DecodeRequest([]byte(`{"Flight":"6E2134","Stops":[{"Port":"x"}]}`), new(leg)), "")
	wantError(t, "misspelt", DecodeRequest([]byte(`{"Flight":"6E2134","Stop":"x"}`), new(leg)), "Stop")

	// None is read as a number, so there may be any number of them.
	const parts = 5000
	legReads = 0
	body := "[" + strings.Repeat(`{"Flight":"6E2134"},`, parts) + "null]"
	wantError(t, "many", DecodeRequest([]byte(body), new([]*leg)), "")
	if legReads > 4*parts {
		t.Errorf("%d parts were read %d times", parts, legReads)
	}
	wantError(t, "the next body", DecodeRequest([]byte(`{"Flight":"6E2134"}`), new(leg)), "")
}

// slowReads counts how often a countedOffer has been given the number that a big.Rat is slow to read.
var slowReads int

type countedOffer struct{ scannedOffer }

func (o *countedOffer) UnmarshalJSON(data []byte) error {
	slowReads += bytes.Count(data, []byte("1e999999"))
	return o.scannedOffer.UnmarshalJSON(data)
}

func TestBugProbesRepeatASlowNumber(t *testing.T) {
	legs := strings.Repeat(`{"Port":"x"},`, 50) + "{}"
	for field, want := range map[string]string{
		`"Scan":"` + strings.Repeat("0", 400) + `"`: "",
		`"Ref":"12e45678"`:                          "cannot be checked",
	} {
		slowReads = 0
		wantError(t, field[:8], DecodeRequest([]byte(`{"Rate":"1e999999",`+field+`,"Legs":[`+legs+`]}`), new(countedOffer)), want)
		if slowReads != 1 {
			t.Errorf("beside %s, the number was read %d times, and only the handler's read needs it", field[:8], slowReads)
		}
	}
}

func repeated(element string) string {
	return "[" + strings.Repeat(element+",", maxSlowNumbers) + element + "]"
}

func TestParseFloatAgreesWithStrconv(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		digits := rapid.StringMatching(`-?[0-9]{1,3}(\.[0-9]{0,30})?`).Draw(t, "digits")
		for power := -350; power <= 350; power++ {
			for _, bits := range []int{32, 64} {
				text := fmt.Sprintf("%se%d", digits, power)
				got, err := parseFloat(text, bits)
				want, wantErr := strconv.ParseFloat(text, bits)
				if math.Float64bits(got) != math.Float64bits(want) || (err == nil) != (wantErr == nil) {
					t.Fatalf("%s in %d bits is %v, %v; want %v, %v", text, bits, got, err, want, wantErr)
				}
			}
		}
	})
}

// rate is a big.Float that panics where that would take for ever.
type rate struct{ f big.Float }

func (r *rate) UnmarshalJSON(data []byte) error {
	text, _ := tree(data).(string)
	if text == "" {
		text = string(data)
	}
	return r.f.UnmarshalText([]byte(text))
}

func (r *rate) MarshalJSON() ([]byte, error) {
	if exponent := r.f.MantExp(nil); max(exponent, -exponent) > 1000 {
		panic("a vast number is being written out")
	}
	return json.Marshal(&r.f)
}

// offer has a default.
type offer struct {
	Rates []*rate
	Ref   string
	Days  int
}

func (o *offer) UnmarshalJSON(data []byte) error {
	type plain offer
	o.Days = 30
	return json.Unmarshal(data, (*plain)(o))
}

func TestBugVastExponentIsNeverWrittenOut(t *testing.T) {
	for _, number := range []string{`"1e-9999999"`, `1E+600000000`, `"1e60000000\u0030"`, `"0x1p99999999"`, `"-.5e9_999_999"`, `"0.` + strings.Repeat("0", 5000) + `1"`} {
		wantError(t, number, DecodeRequest([]byte(`{"V":`+number+`}`), new(of[*rate])), "")
		var got offer
		wantError(t, number, DecodeRequest([]byte(`{"Rates":[`+number+`],"Ref":"12e45678"}`), &got), "")
		var want rate
		wantError(t, number, want.UnmarshalJSON([]byte(number)), "")
		if exponent := got.Rates[0].f.MantExp(nil); got.Rates[0].f.Cmp(&want.f) != 0 || got.Ref != "12e45678" {
			t.Errorf("%s: the handler got the exponent %d and the text %s", number, exponent, got.Ref)
		}
		wantError(t, number, DecodeRequest([]byte(`{"Rates":[`+number+`],"Dais":1}`), new(offer)), "Dais")
	}
}

// pricedOffer takes its price as a text such as "1.5 EUR".
type pricedOffer struct {
	Price    *rate
	Currency string
}

func (o *pricedOffer) UnmarshalJSON(data []byte) error {
	var given struct{ Price string }
	if err := json.Unmarshal(data, &given); err != nil {
		return err
	}
	amount, currency, _ := strings.Cut(given.Price, " ")
	o.Price, o.Currency = new(rate), currency
	return o.Price.f.UnmarshalText([]byte(amount))
}

// scaled is a library's decimal, which panics where that would write out gigabytes.
type scaled struct {
	digits   int64
	exponent int32
}

func (s *scaled) UnmarshalText(text []byte) error {
	amount, _, _ := strings.Cut(string(text), " ")
	d, _ := decimalOf(amount)
	s.digits, _ = strconv.ParseInt(d.digits, 10, 64)
	s.exponent = int32(d.exponent)
	return nil
}

func (s scaled) MarshalText() ([]byte, error) {
	if max(s.exponent, -s.exponent) > 1e6 {
		panic("a vast number is being written out")
	}
	return fmt.Appendf(nil, "%de%d", s.digits, s.exponent), nil
}

// scaledOffer takes only its own reference.
type scaledOffer struct {
	Prices map[scaled]scaled
	Ref    string
}

func (o *scaledOffer) UnmarshalJSON(data []byte) error {
	type plain scaledOffer
	if err := json.Unmarshal(data, (*plain)(o)); err != nil || o.Ref == "" || o.Ref == "12e45678" {
		return err
	}
	return errors.New("bad checksum")
}

func TestBugVastNumberInsideAText(t *testing.T) {
	for _, price := range []string{"1e-9999999 EUR", `1\u0065-99999\u00399 EUR`, "0x1ap99999999 EUR"} {
		wantError(t, price, DecodeRequest([]byte(`{"Price":"`+price+`"}`), new(pricedOffer)), "cannot be checked")
	}
	for body, want := range map[string]string{
		`{"Prices":{"1":"1.25e-9999999 EUR"}}`:           "cannot be checked",
		`{"Prices":{"1e9999999":"1"}}`:                   "cannot be checked",
		`{"Prices":{"1":"1e9999999"},"Ref":"12e45678"}`:  "cannot be checked",
		`{"Prices":{"1e0":"1.25 EUR"},"Ref":"12e45678"}`: "",
		`{"Ref":"12e45678","Price":"1.25 EUR"}`:          "Price",
	} {
		wantError(t, body, DecodeRequest([]byte(body), new(scaledOffer)), want)
	}
}

func TestManyVastExponentsAreSeenBeforeTheyAreRead(t *testing.T) {
	if !HasBigNumbers(reflect.TypeFor[of[[]*big.Rat]]()) || HasBigNumbers(reflect.TypeFor[scaledOffer]()) {
		t.Error("a big.Rat is not told from other types")
	}
	if !HasVastExponents([]byte(repeated(`"1e999999"`))) || HasVastExponents([]byte(`{"Rate":"1.5e300","Ref":"12e456789012e345678"}`)) {
		t.Error("a thousand vast numbers are not told from a hash")
	}
}
