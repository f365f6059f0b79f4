package directory

import (
	"context"
	"slices"
	"strconv"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/cluster/directory/directorypb"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
)

// SetDisksNeverRestored changes [placement.Settings.DisksNeverRestored]. Its errors are [*api.Error].
//
// A starting node goes by its own copy of the table, or a later one of a running peer. So the statement is in force once the members
// that run have saved it. Its withdrawal needs every member: one that is away could otherwise clear an old copy, which has it too.
func (d *Directory) SetDisksNeverRestored(ctx context.Context, never bool) error {
	t, err := d.enrolled()
	if err != nil {
		return err
	}
	if err := d.order(ctx, t, &pb.Request{Kind: &pb.Request_DisksNeverRestored{DisksNeverRestored: never}}); err != nil {
		return err
	}
	t = d.Table()
	ctx, cancel := context.WithTimeout(ctx, callTimeout+2*d.Transport.Slack())
	defer cancel()
	for lacking := memberIDs(t.Members); ; {
		lacking = d.yetToSave(ctx, lacking, t.Version)
		if view := d.members.View(); never {
			lacking = slices.DeleteFunc(lacking, func(n ident.Node) bool { return !view.Alive(n) })
		}
		if len(lacking) == 0 {
			return nil
		} else if !pause(ctx, 4*settlePoll, nil, nil) {
			return api.Errorf(api.CodeUnavailable, "the change is recorded, but is not in force until it has been saved by %s: "+
				"start or remove what is down, and run this again; put no folder back until it has succeeded", nameList(t, lacking))
		}
	}
}

// yetToSave has nodes fetch a version of the table, and returns those that have not said that it is on their disks.
func (d *Directory) yetToSave(ctx context.Context, nodes []ident.Node, version uint64) (lacking []ident.Node) {
	for i, o := range d.callAll(ctx, nodes, &pb.Request{Kind: &pb.Request_Nudge{Nudge: version}}) {
		if o.answer.GetVersion() < version {
			lacking = append(lacking, nodes[i])
		}
	}
	return lacking
}

func setDisksNeverRestored(t *placement.Table, never bool) (rows placement.Rows, _ error) {
	if t.DisksNeverRestored != never {
		rows.Settings = new(t.Settings)
		rows.Settings.DisksNeverRestored = never
	}
	return rows, nil
}

// ConfirmSettings ends [placement.Settings.Unconfirmed] in a history. It may be repeated. Its errors are [*api.Error].
func ConfirmSettings(ctx context.Context, d *Directory, history string) error {
	id, err := strconv.ParseUint(history, 16, 64)
	if err != nil {
		return api.Errorf(api.CodeInvalid, "%.40q is no history's id; `keelhaul status` shows the cluster's", history)
	}
	t, err := d.enrolled()
	if err != nil {
		return err
	} else if t.ClusterVersion < api.UnconfirmedSettingsVersion { // none waits, and the leader may not know the request
		return nil
	}
	return d.order(ctx, t, &pb.Request{Kind: &pb.Request_ConfirmSettings{ConfirmSettings: id}})
}

func confirmSettings(t *placement.Table, history ident.History) (rows placement.Rows, _ error) {
	if history != t.History {
		return rows, api.Errorf(api.CodeConflict, "the cluster's history is not %v, and nothing was confirmed: "+
			"another recovery may have followed, so check the settings again", history)
	}
	if t.Unconfirmed {
		rows.Settings = new(t.Settings)
		rows.Settings.Unconfirmed = false
	}
	return rows, nil
}
