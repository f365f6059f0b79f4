package directory

import (
	"context"

	"github.com/keelhaul/keelhaul/internal/api"
	pb "github.com/keelhaul/keelhaul/internal/directory/directorypb"
	"github.com/keelhaul/keelhaul/internal/placement"
)

var statesByAction = map[api.NodeAction]placement.State{
	api.Drain:  placement.Draining,
	api.Resume: placement.Active,
	api.Remove: placement.Retired,
}

// ChangeNode drains, resumes or removes a member. It returns once the table says
// so; replicas move afterwards. Its errors are [*api.Error].
func (d *Directory) ChangeNode(ctx context.Context, change api.NodeChange) error {
	state, ok := statesByAction[change.Action]
	if !ok {
		return api.Errorf(api.CodeInvalid, `"action" must be %q, %q or %q`, api.Drain, api.Resume, api.Remove)
	}
	t, err := d.enrolled()
	if err != nil {
		return err
	}
	return d.order(ctx, t, &pb.Request{Kind: &pb.Request_SetState{SetState: &pb.StateChange{Name: change.Name, State: uint32(state)}}})
}

func (g *governor) setState(t *placement.Table, change *pb.StateChange) (placement.Rows, error) {
	m := t.Named(change.Name)
	if m == nil {
		return placement.Rows{}, api.Errorf(api.CodeNotFound, "no member is named %.100q; `keelhaul status` lists them", change.Name)
	}
	return conflictIf(t.SetState(m.ID, placement.State(change.State), g.members.View().Willing))
}
