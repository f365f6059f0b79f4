//go:build ignore

package main

func tally(int) {}
