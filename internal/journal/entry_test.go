package journal

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/keelhaul/keelhaul/internal/base/codec"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

func sampleEntry(turns int) *pb.Entry {
	e := &pb.Entry{Token: 1, Serial: 2, Trims: []*pb.Trim{{From: "a/b"}}, Waivers: []uint64{3}}
	for i := range turns {
		e.Turns = append(e.Turns, &pb.Turn{
			Actor: fmt.Sprint("a/", i), Position: 1, State: []byte("state"), Names: []byte("nn"), Feed: i%2 == 0,
			Writes: []*pb.Write{{Kind: uint32(kindTimer), Name: []byte("t"), Delete: true}, {}, {Value: []byte("v")}}[i%3:],
		})
	}
	return e
}

// A replica that read an entry differently from the release that wrote it would have other rows.
func FuzzEntryIsReadAsItDecodes(f *testing.F) {
	f.Add(codec.Encode(sampleEntry(4)))
	f.Add(slices.Concat(codec.Encode(sampleEntry(1)), codec.Encode(&pb.Entry{Turns: []*pb.Turn{{}}, Fence: &pb.Fence{}})))
	var r entryReader
	f.Fuzz(func(t *testing.T, command []byte) {
		defer r.close()
		got, want := new(pb.Entry), new(pb.Entry)
		err := r.open(command, got)
		for i := 0; i < len(r.turns) && err == nil; i++ {
			var turn *pb.Turn
			turn, err = r.read(i)
			got.Turns = append(got.Turns, proto.CloneOf(turn))
		}
		switch refusal := want.UnmarshalVT(command); {
		case err == nil && (refusal != nil || string(codec.Encode(got)) != string(codec.Encode(want))):
			t.Fatalf("read %v, want %v (%v)", got, want, refusal)
		case err != nil && refusal == nil && proto.Unmarshal(command, want) == nil: // the generated code takes numbers that overflow
			t.Fatalf("a sound entry is refused: %v", err)
		}
	})
}

func TestReadingAnEntryAllocatesNothingForItsTurns(t *testing.T) {
	var r entryReader
	allocations := func(turns int) float64 {
		command := codec.Encode(sampleEntry(turns))
		return testing.AllocsPerRun(10, func() {
			defer r.close()
			_ = r.open(command, new(pb.Entry))
			for i := range turns {
				_, _ = r.read(i)
			}
		})
	}
	if few, many := allocations(3), allocations(1000); many > few {
		t.Errorf("%v allocations for 1000 turns, and %v for 3", many, few)
	}
}

func TestUnsavedRowsShowTheLastWriteOfEach(t *testing.T) {
	var (
		u     unsavedRows
		model []*pb.Write
		ends  []unsavedEnd
	)
	random := rand.New(rand.NewPCG(1, 2))
	pick := func() (kind, string) { return kindReceipt + kind(random.IntN(2)), fmt.Sprint(random.IntN(150)) }
	for step := range 20000 {
		k, name := pick()
		w := &pb.Write{Kind: uint32(k), Name: []byte(name), Value: fmt.Append(nil, step), Delete: step%5 == 0}
		model, ends = append(model, w), append(ends, u.add([]*pb.Write{w}))
		if random.IntN(60) == 0 {
			saved := min(1+random.IntN(len(ends)+20), len(ends))
			ends[saved-1].forget()
			model, ends = model[saved:], ends[saved:]
		}
		k, name = pick()
		var want *pb.Write
		for _, w := range model {
			if kind(w.Kind) == k && string(w.Name) == name {
				want = w
			}
		}
		if got, found := u.find(k, name); found != (want != nil) || got.deleted != want.GetDelete() || string(got.value) != string(want.GetValue()) {
			t.Fatalf("step %d: found %+v, want %v", step, got, want)
		}
	}
}
