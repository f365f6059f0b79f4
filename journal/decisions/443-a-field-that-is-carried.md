# 443. A field that is carried

## The problem

A release added one field and ran for 30 s. After the rollback, 8,141 of 20,000 shipments could not be read, since a node never reads a value of which it
would lose a part. An empty list that was not nil stopped it too. Nearly every release adds a field.

## The choice

The author tags the field `store:",carry"`. To carry every unknown field would be a guess: a sum that an older build does not keep up is wrong.

The older release keeps the field's bytes beside the turn, and writes them after its own fields. The value's schema is that release's own, with the field
added as its writer had it. So whoever reads it next resolves it by the ordinary table, and no reader has a second path.

| Not chosen | Why |
| --- | --- |
| A flag in the schema's format | Nodes of cluster version 12 would take the schema, and the cluster's record of it, for damaged. The mark is a `Dropped` field instead, which they pass over. |
| Unknown fields kept in the Go value, as protocol buffers do | Every state type would need a place for them. |
| Carrying at any depth | A list's elements have no identity: after a sort, nobody knows whose bytes are whose. Only a state's own fields may be tagged, and a program that tags another does not start. |

Three cases still wait, since they would lose the field: the old type of a `Migrate`, a reader that has also gained a field (which may be a rename), and a state that lies within itself.
A new release that removes a tagged field is still refused until it says `actor.Dropped`.

## Evidence

`test/pairs` plays 150 generated pairs with one to six tagged fields of every kind. Another test has three releases take turns in any order, for 500 seeds. Neither found a loss.
A value of a release's own schema costs one comparison with nil more.

## Left

The joint schemas are in no record. So `schema forget` does not count their values as the newer release's, and a later release that retypes the field finds them waiting, and not lost.
Messages and collections' items are not carried.
