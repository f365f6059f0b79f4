//go:build ignore

package main

import (
	"time"

	"github.com/keelhaul/keelhaul"
	"github.com/keelhaul/keelhaul/actor"
)

type Till struct{ N int }

// Add is sound. Its parameter makes many messages of it.
type Add[T any] struct{}

func (Add[T]) Apply(t *actor.Turn[Till]) error { t.State.N++; return nil }

// Note leaves work behind that panics a little later.
type Note struct{}

func (Note) Apply(*actor.Turn[Till]) error {
	time.AfterFunc(1500*time.Millisecond, func() { panic("a bug") })
	return nil
}

func main() {
	keelhaul.Main(actor.Define("till", actor.On[Note]("note"),
		actor.On[Add[[0]int]]("add0"),
		actor.On[Add[[1]int]]("add1"),
		actor.On[Add[[2]int]]("add2"),
		actor.On[Add[[3]int]]("add3"),
		actor.On[Add[[4]int]]("add4"),
		actor.On[Add[[5]int]]("add5"),
		actor.On[Add[[6]int]]("add6"),
		actor.On[Add[[7]int]]("add7"),
		actor.On[Add[[8]int]]("add8"),
		actor.On[Add[[9]int]]("add9"),
		actor.On[Add[[10]int]]("add10"),
		actor.On[Add[[11]int]]("add11"),
		actor.On[Add[[12]int]]("add12"),
		actor.On[Add[[13]int]]("add13"),
		actor.On[Add[[14]int]]("add14"),
		actor.On[Add[[15]int]]("add15"),
		actor.On[Add[[16]int]]("add16"),
		actor.On[Add[[17]int]]("add17"),
		actor.On[Add[[18]int]]("add18"),
		actor.On[Add[[19]int]]("add19"),
	))
}
