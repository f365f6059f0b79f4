//go:build ignore

// This file is left out of the builds on earlier releases.

package main

import (
	"os"
	"time"

	"github.com/keelhaul/keelhaul/actor"
)

type Loss struct{}

func (Loss) Answer(t *actor.Turn[Box]) (bool, error) { return t.AfterLoss(), nil }

type Early struct{}

func (Early) Apply(*actor.Turn[Box]) error { return actor.NotYet("later") }

func init() {
	parts = append(parts, actor.OnQuestion[Loss]("loss"), actor.On[Early]("early"))
	if os.Getenv("FORGET") != "" {
		parts = append(parts, actor.KeepIDsAfterEnd[Box](time.Second))
	}
}
