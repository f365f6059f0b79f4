//go:build ignore

package main

import (
	"os"
	"strconv"

	"github.com/keelhaul/keelhaul/actor"
)

func limits() actor.Limits {
	rate, _ := strconv.Atoi(os.Getenv("RATE"))
	return actor.Limits{PerSecond: rate}
}
