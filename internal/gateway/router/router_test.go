package router

import (
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/gateway/router/routerpb"
)

func FuzzRequest(f *testing.F) {
	for _, r := range []*pb.Request{
		{Type: "a", Key: "b", Work: &pb.Request_Send{Send: &pb.Send{Id: "c"}}},
		{Type: "a", Key: "b", Work: &pb.Request_Delivery{Delivery: &pb.Delivery{From: "c/d"}}},
		{Type: "a", Key: "b", Work: &pb.Request_Parked{Parked: &pb.Parked{Id: "c", Action: pb.Parked_SKIP}}},
		{Work: &pb.Request_Parcel{Parcel: &pb.Parcel{Deliveries: []*pb.Delivery{{From: "c/d", To: "a/b"}}}}},
		{Slice: new(uint32(7)), Work: &pb.Request_ListStuck{ListStuck: &pb.ListStuck{From: []byte{0, 7}}}},
	} {
		seed, _ := r.MarshalVT()
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		// A job with neither id nor sender would be taken for a timer's.
		if r, err := decodeRequest(payload); err == nil && r.GetParcel() != nil {
			for _, d := range r.GetParcel().Deliveries {
				if to, _ := ident.ParseActor(d.To); !ident.ValidKey(to.Key) || d.From == "" {
					t.Fatalf("let through %v", r)
				}
			}
		} else if err == nil {
			forActor := r.Slice == nil || r.GetSend() != nil || r.GetDelivery() != nil || r.GetRead() != nil || r.GetHistory() != nil || r.GetParked() != nil
			if sliceOf(r) >= ident.Slices || forActor && !ident.ValidKey(r.Key) || r.GetSend() != nil && r.GetSend().Id == "" || r.GetDelivery() != nil && r.GetDelivery().From == "" {
				t.Fatalf("let through %v", r)
			}
		}
	})
}

func TestNotAppliedIsNeverSaidAfterADoubtfulTry(t *testing.T) {
	for code, want := range map[api.Code]api.Code{
		api.CodeOverloaded:         api.CodeUnavailable,
		api.CodePredecessorMissing: api.CodeUnavailable,
		api.CodeHandlerFailed:      api.CodeUnavailable,
		api.CodeUnknownType:        api.CodeUnavailable, // a host with an older program says so before it looks for the id
		api.CodeUnknownMessage:     api.CodeUnavailable, // and the earlier try may yet reach a later host, with a newer one
		api.CodeInvalid:            api.CodeUnavailable, // likewise
		api.CodeNotFound:           api.CodeNotFound,
		api.CodeRefused:            api.CodeRefused,
		api.CodeIDReused:           api.CodeIDReused,
		api.CodeMinority:           api.CodeMinority,
	} {
		c := &call{doubtful: true, done: func(a *pb.Answer) {
			if api.Code(a.Code) != want {
				t.Errorf("%s became %s, want %s", code, a.Code, want)
			}
		}}
		c.fail(api.Errorf(code, "no"))
	}
}

// The lost try may yet find that the actor has got a state.
func TestSendIsNotToldThatItsActorHasNoStateAfterALostTry(t *testing.T) {
	request := &pb.Request{Work: &pb.Request_Send{Send: &pb.Send{IfState: true}}}
	for doubtful, want := range map[bool]api.Code{false: api.CodeNotFound, true: api.CodeUnavailable} {
		var got api.Code
		c := &call{request: request, doubtful: doubtful, done: func(a *pb.Answer) { got = api.Code(a.Code) }}
		if c.fail(api.Errorf(api.CodeNotFound, "no state")); got != want {
			t.Errorf("with a lost try (%v) it got %s, want %s", doubtful, got, want)
		}
	}
}

func TestAnOrderThatMayHaveBeenCarriedOutIsNotRefused(t *testing.T) {
	for name, request := range map[string]*pb.Request{
		"skip":   {Work: &pb.Request_Parked{Parked: &pb.Parked{Action: pb.Parked_SKIP}}},
		"retry":  {Work: &pb.Request_Parked{Parked: &pb.Parked{Action: pb.Parked_RETRY}}},
		"answer": {Work: &pb.Request_EndCall{EndCall: new(pb.EndCall)}},
	} {
		for _, code := range []api.Code{api.CodeNotFound, api.CodeConflict} {
			for doubtful, want := range map[bool]api.Code{false: code, true: api.CodeUnavailable} {
				c := &call{request: request, doubtful: doubtful, done: func(a *pb.Answer) {
					if api.Code(a.Code) != want {
						t.Errorf("%s: %s became %s, want %s", name, code, a.Code, want)
					}
				}}
				c.fail(api.Errorf(code, "no"))
			}
		}
	}
}
