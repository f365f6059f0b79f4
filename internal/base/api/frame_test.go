package api

import (
	"reflect"
	"testing"
)

func frameOf(sends ...*Send) []byte {
	frame := BeginFrame(nil, len(sends))
	for _, s := range sends {
		frame = s.AppendFrame(frame)
	}
	return frame
}

var twoSends = []*Send{
	{Type: "t", Key: "k", Message: "m", ID: "1", Body: []byte(`{}`)},
	{Type: "t", Key: "k", Message: "n", ID: "2", After: "1", Body: []byte(`7`)},
}

// Programs that were built on the client go on sending these bytes.
const (
	sendsFrame   = "\x02" + "\x01t\x01k\x01m\x011\x00\x02{}" + "\x01t\x01k\x01n\x012\x011\x017"
	resultsFrame = "\x02" + "\x01\x11\x05\x03\x04null" + "\x02\x2e" + `{"status":422,"code":"refused","detail":"no"}` + "\n"
)

func TestFramesKeepTheirBytes(t *testing.T) {
	if got, err := DecodeSends([]byte(sendsFrame)); string(frameOf(twoSends...)) != sendsFrame || err != nil || !reflect.DeepEqual(got, twoSends) {
		t.Errorf("the sends are written as %q, and read as %v, %v", frameOf(twoSends...), got, err)
	}
	frame := BeginFrame(nil, 2)
	err := DecodeResults([]byte(resultsFrame), 2, func(_ int, ack Ack, err *Error) {
		head, last := (&Result{Ack: ack, Err: err}).AppendFrame(frame)
		frame = append(head, last...)
	})
	if err != nil || string(frame) != resultsFrame {
		t.Errorf("the results came back as %q, %v", frame, err)
	}
}

func TestOnlyAWholeFrameIsRead(t *testing.T) {
	for n := range len(sendsFrame) + 2 {
		if _, err := DecodeSends([]byte(sendsFrame + "\x00")[:n]); (err == nil) != (n == len(sendsFrame)) {
			t.Errorf("%d bytes of sends gave %v", n, err)
		}
	}
	for n := range len(resultsFrame) + 2 {
		if err := DecodeResults([]byte(resultsFrame + "\x00")[:n], 2, func(int, Ack, *Error) {}); (err == nil) != (n == len(resultsFrame)) {
			t.Errorf("%d bytes of results gave %v", n, err)
		}
	}
}

func FuzzDecodeSends(f *testing.F) {
	f.Add([]byte(sendsFrame))
	f.Add([]byte("\x01\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01"))
	f.Fuzz(func(t *testing.T, frame []byte) {
		sends, err := DecodeSends(frame)
		if err != nil {
			return
		}
		if again, err := DecodeSends(frameOf(sends...)); err != nil || !reflect.DeepEqual(again, sends) || len(sends) > MaxBatchSends {
			t.Errorf("%v came back as %v, %v", sends, again, err)
		}
	})
}

func FuzzDecodeResults(f *testing.F) {
	f.Add([]byte(resultsFrame))
	f.Fuzz(func(t *testing.T, frame []byte) {
		told := 0
		err := DecodeResults(frame, 2, func(_ int, ack Ack, err *Error) {
			if (ack.Position > 0) != (err != nil && err.Code != "") {
				told++
			}
		})
		if err == nil && told != 2 {
			t.Errorf("only %d results are either an acknowledgement or an error", told)
		}
	})
}
