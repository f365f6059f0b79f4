//go:build ignore

package main

import "github.com/keelhaul/keelhaul/actor"

func limits() actor.Limits { return actor.Limits{} }
