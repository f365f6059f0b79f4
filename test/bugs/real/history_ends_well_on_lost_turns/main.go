//go:build ignore

package main

import (
	"github.com/keelhaul/keelhaul"
	"github.com/keelhaul/keelhaul/actor"
)

type Till struct{ N int }
type Add struct{}

func (Add) Apply(t *actor.Turn[Till]) error { t.State.N++; return nil }

func main() { keelhaul.Main(actor.Define("till", actor.On[Add]("add"))) }
