package directory

import (
	"cmp"
	"context"
	"encoding/json"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/cluster/directory/directorypb"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
	"github.com/keelhaul/keelhaul/internal/cluster/recovery"
)

// A standby is founded as a restore is. But its backup is not known until the promotion, so its table
// takes again from each later cut what a restore takes from the backup once.

const maxStandbyPlace = 1024

func checkStandby(r *api.Restore) error {
	switch s := r.Standby; {
	case s.Place == "" && s.Edges == nil:
		return nil
	case s.Place == "" || len(s.Place) > maxStandbyPlace || s.DelayMs < 0 || s.Promoted != api.CutTimes{}:
		return api.Errorf(api.CodeInvalid, "a standby needs a place of up to %d bytes, and no delay below zero",
			maxStandbyPlace)
	case r.ClusterVersion < api.StandbyVersion:
		return api.Errorf(api.CodeInvalid, "a standby needs cluster version %d", api.StandbyVersion)
	}
	return api.CheckEdges(r.Standby.Edges)
}

// RefusedByStandby is the answer to an order whose effect the next cut would undo.
func RefusedByStandby() error {
	return api.Errorf(api.CodeConflict, "nothing was done: a standby has its primary's holds, retention and schemas; "+
		"give the order there, or here after `keelhaul promote`, which holds all calls until you release them")
}

// takenByStandby lists the requests whose effects a standby keeps. Its nodes swap the schemas to add their own.
func takenByStandby(request *pb.Request) bool {
	switch request.Kind.(type) {
	case *pb.Request_Report, *pb.Request_Admit, *pb.Request_SetState, *pb.Request_Amend, *pb.Request_LeapFrom,
		*pb.Request_SwapSchemas, *pb.Request_DisksNeverRestored, *pb.Request_Mirror:
		return true
	}
	return false
}

// Mirror brings a standby's table in line with a cut. It does nothing once the cluster has opened.
func Mirror(ctx context.Context, d *Directory, m api.Mirror) error {
	encoded, _ := json.Marshal(m) // plain structs
	return d.change(ctx, &pb.Request{Kind: &pb.Request_Mirror{Mirror: encoded}})
}

func mirror(t *placement.Table, encoded []byte, now time.Time) (rows placement.Rows, _ error) {
	var m api.Mirror
	if err := cmp.Or(json.Unmarshal(encoded, &m), api.CheckEdges(m.Edges)); err != nil || !t.StandsBy() {
		return rows, err
	}
	s, origin := new(t.Settings), m.Origin
	s.Standby.Edges, s.ServiceHolds, s.BackupDated = m.Edges, origin.ServiceHolds, origin.AllBreaksDated
	s.Unconfirmed = origin.Unconfirmed
	s.RetentionSet, s.LeastRetention = 0, time.Duration(origin.LeastRetentionMs)*time.Millisecond
	if origin.FirstRetentionMs != 0 {
		s.RetentionSet = time.Duration(origin.RetentionMs) * time.Millisecond
	}
	rows.Settings = s
	if origin.Schemas != t.Schemas.Record { // the nodes add their own again
		rows.Schemas = &placement.Schemas{Record: origin.Schemas}
	}
	if m.Opening == nil {
		return rows, nil
	}
	floor, err := floorAfter(&api.Restore{TokensAbove: m.Opening.TokensAbove}, now)
	if err != nil {
		return placement.Rows{}, err
	}
	s.Descent.TokenFloor = max(s.Descent.TokenFloor, recovery.Stagger(floor, t.History))
	s.CallHoldsMs = t.WithHoldAfter(origin.HoldDatesMs, now)
	s.Restoring, s.Standby.Edges, s.Standby.Promoted = false, nil, m.Opening.Cut
	if m.Opening.ReleaseCalls {
		s.CallsReleased, s.CallsReleasedMs = s.History, now.UnixMilli()
	}
	return rows, nil
}

func encodeStandby(s api.Standby) *pb.Standby {
	if s.Place == "" {
		return nil
	}
	return &pb.Standby{
		Place: s.Place, Primary: s.Primary, BeganMs: s.BeganMs, DelayMs: s.DelayMs,
		Edges:          mapped(s.Edges, func(edge ident.Slice) uint32 { return uint32(edge) }),
		PromotedFromMs: s.Promoted.FromMs, PromotedUntilMs: s.Promoted.UntilMs,
	}
}

func decodeStandby(s *pb.Standby) api.Standby {
	if s == nil {
		return api.Standby{}
	}
	return api.Standby{
		Place: s.Place, Primary: s.Primary, BeganMs: s.BeganMs, DelayMs: s.DelayMs,
		Edges:    mapped(s.Edges, func(edge uint32) ident.Slice { return ident.Slice(edge) }),
		Promoted: api.CutTimes{FromMs: s.PromotedFromMs, UntilMs: s.PromotedUntilMs},
	}
}
