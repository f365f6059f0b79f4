package api

import (
	"slices"
	"strings"
)

// Within keeps the actors whose keys have the prefix that was asked for. Nodes of earlier releases list all.
func (l ActorList) Within(prefix string) []ListedActor {
	return slices.DeleteFunc(l.Actors, func(a ListedActor) bool { return !strings.HasPrefix(a.Key, prefix) })
}
