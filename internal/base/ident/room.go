package ident

// Room is how short of space a disk is, or the disks that a shard needs. Its numbers are gossiped.
type Room uint32

// The levels, from the best to the worst.
const (
	RoomAmple Room = iota
	RoomLow        // the reserve is touched
	RoomSpent      // half of it is gone
	RoomGone       // three quarters are
)
