package node

import (
	"context"
	"encoding/json"
	"slices"
	"strings"
	"sync"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/cluster/membership"
	"github.com/keelhaul/keelhaul/internal/transport"
)

// awaitsVouch says why this node, or some of its replicas, cannot tell its disk from an old copy. It is empty if they can.
func (c cluster) awaitsVouch() string {
	if why := c.life.unsure.Load(); why != nil {
		return *why
	} else if c.Table() == nil {
		return ""
	}
	return c.life.witness.Waiting()
}

// Vouch takes an operator's word that this node's disk is current.
func (c cluster) Vouch() error {
	if err := c.life.witness.Vouch(); err != nil {
		return api.Errorf(api.CodeConflict, "nobody can vouch for node %s: %v", c.life.cfg.Name, err)
	}
	c.life.store.Vouch()
	c.Directory.Vouch()
	return nil
}

// VouchAll goes through the cluster's own network, since an operator may reach only a load balancer.
func (c cluster) VouchAll(ctx context.Context, request api.VouchAll) api.Vouchers {
	nodes := slices.DeleteFunc(c.life.members.View().Members(), func(m membership.Member) bool {
		return !m.Enrolled() || c.History().Differs(m.History)
	})
	answers := make([]api.Voucher, len(nodes))
	var asking sync.WaitGroup
	for i, m := range nodes {
		asking.Go(func() {
			// A node of an earlier release knows nothing of starts, and is bound by its disk alone.
			own, disk := request, m.ID.String()
			own.Confirm = confirms(request, func(start string) bool { return strings.HasPrefix(start, disk) })
			answers[i].Start = disk
			question, _ := json.Marshal(own) // a plain struct
			answer, err := c.life.transport.Call(ctx, m.ID, transport.KindVouch, question)
			if err == nil {
				err = json.Unmarshal(answer, &answers[i])
			}
			if err != nil {
				answers[i] = api.Voucher{Name: m.Name, Refusal: "it did not answer: " + err.Error()}
			} else if v := &answers[i]; request.Confirm && v.Waiting != "" && !v.Vouched && v.Refusal == "" {
				v.Refusal = "it has started since the list that you confirmed"
			}
		})
	}
	asking.Wait()
	return api.Vouchers{Nodes: slices.DeleteFunc(answers, func(v api.Voucher) bool { return v.Waiting == "" && v.Refusal == "" })}
}

// confirms reports whether the operator's word covers a node.
func confirms(request api.VouchAll, isItsStart func(string) bool) bool {
	return request.Confirm && (request.Only == nil || slices.ContainsFunc(request.Only, isItsStart))
}

// answerVouchAll is one node's part in that. A word that is given for all at once does not
// settle a dispute, in which some node has seen another disk of this identity.
func (c cluster) answerVouchAll(_ ident.Node, question []byte, answer func([]byte)) {
	var request api.VouchAll
	v := api.Voucher{Name: c.life.cfg.Name, Waiting: c.awaitsVouch(), Start: c.life.witness.Start()}
	switch err := json.Unmarshal(question, &request); {
	case err != nil:
		v.Refusal = err.Error()
	case v.Waiting == "":
	case c.life.witness.Disputed() || len(c.life.store.Peers.Accusers()) > 0:
		v.Refusal = "there is evidence that its disk is a copy"
	case confirms(request, func(start string) bool { return start == v.Start }):
		if err := c.Vouch(); err != nil {
			v.Refusal = err.Error()
		}
		v.Vouched = v.Refusal == ""
	}
	encoded, _ := json.Marshal(v) // a plain struct
	answer(encoded)
}
