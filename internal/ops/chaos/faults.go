package chaos

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/ops/chaos/checker"
	"github.com/keelhaul/keelhaul/internal/ops/chaos/cluster"
)

// The faults that scenarios are made of. Each is in force when it returns.

type nodes = []*cluster.Node

func (s *stage) kill(victims ...*cluster.Node) *fault {
	// Stopping all first makes the deaths simultaneous: none sees another go.
	for _, n := range victims {
		n.Pause()
	}
	for _, n := range victims {
		n.Kill()
	}
	return s.begin("kill", func() (err error) {
		for _, n := range victims {
			err = errors.Join(err, n.Start())
		}
		return err
	}, victims...)
}

func (s *stage) terminate(n *cluster.Node) *fault {
	f := s.begin("terminate", n.Start, n)
	ctx, cancel := context.WithTimeout(s.ctx, wholeWithin)
	defer cancel()
	s.try(n.Terminate(ctx))
	return f
}

// reboot is a planned one.
func (s *stage) reboot(n *cluster.Node) *fault {
	f := s.terminate(n)
	f.Kind = "reboot"
	s.try(n.Reboot())
	return f
}

func (s *stage) pause(victims ...*cluster.Node) *fault {
	for _, n := range victims {
		n.Pause()
	}
	return s.begin("pause", func() error {
		for _, n := range victims {
			n.Resume()
		}
		return nil
	}, victims...)
}

// loseDisk kills the node and does the damage. Ending the fault restarts it.
func (s *stage) loseDisk(kind string, n *cluster.Node, damage func() error) *fault {
	f := s.kill(n)
	f.Kind, f.LostDisk = kind, true
	s.try(damage())
	return f
}

func (s *stage) emptyDisk(n *cluster.Node) *fault { return s.loseDisk("empty-disk", n, n.EmptyDisk) }

// oldDisk restores the copy that copyDisk took.
func (s *stage) oldDisk(n *cluster.Node) *fault { return s.loseDisk("old-disk", n, n.RestoreDisk) }

// copyDisk copies the disk of a node that it kills for the purpose, and lets the copy age.
func (s *stage) copyDisk(n *cluster.Node) {
	f := s.kill(n)
	s.try(n.CopyDisk())
	f.end()
	s.recover()
	s.sleep(500*time.Millisecond, 1500*time.Millisecond)
}

// sendBallast makes a node write until it exits. The actors are none of the workload's.
func (s *stage) sendBallast(n *cluster.Node) {
	ctx, cancel := context.WithTimeout(s.ctx, wholeWithin)
	defer cancel()
	body, _ := json.Marshal(map[string]string{"code": "ballast", "note": strings.Repeat("#", api.MaxBodyBytes/2)})
	for i := 0; n.Running() && ctx.Err() == nil; i++ {
		send := api.Send{Type: "shipment", Key: fmt.Sprint("ballast-", i), Message: checker.CarrierEvent, ID: s.recorder.Now().String(), Body: body}
		if n.Post(ctx, "/v1/batch", api.Batch{Sends: []api.Send{send}}, nil) != nil {
			time.Sleep(50 * time.Millisecond) // it is on its way out
		}
	}
}

// isolate cuts a minority of the nodes off from the rest.
func (s *stage) isolate(minority ...*cluster.Node) *fault {
	s.try(s.Cut(minority, s.others(minority...)))
	f := s.begin("cut", s.Heal, minority...)
	f.Minority, f.Outage = f.Nodes, len(minority) > s.replicas/2
	return f
}

// lose makes a node's links lossy.
func (s *stage) lose(n *cluster.Node, percent int) *fault {
	s.try(s.Lose(nodes{n}, s.others(n), percent))
	f := s.begin("loss", s.Heal, n)
	f.Detail = fmt.Sprintf("%d%% each way", percent)
	return f
}
