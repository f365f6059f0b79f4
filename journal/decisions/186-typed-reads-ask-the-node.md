# A typed read asks the node whether a field has moved

## The problem

A Go client decodes a state's JSON into its own type, and must outlive the nodes' gaining a field. With `Cents` tagged `omitempty`, the answer `{"Amount":900}` is what it gets
from a release that has added `Amount` to an actor with no cents, and from one that has renamed `Cents`. It gave 0 in both cases.

## Options

| | |
| --- | --- |
| Fail whenever an answer has an unknown member and lacks a field | Every added field would break old clients on the actors that have an empty one. |
| Look for the missing name elsewhere in the answer | A guess. It finds a move, and never a rename. |
| Give the client the stored form, with its schema | Exact for states. But a reply is stored as JSON, the stored names need not be the JSON ones, and the client would need the `Migrate`s. |
| Read `/openapi.json` | Old nodes have it too. It calls a recursive type, and a `Dropped` field, "any JSON value". |
| **Fetch an outline of the node's types, only for an answer that is ambiguous** | One more pass over each answer, and one request for each deploy that a client outlives. |

The outline is kept. It is recent enough for an answer if it has every member of that answer, at any depth, and otherwise it is fetched again. So a later rename
is seen although the outline has no version.

## What is left

- Behind a load balancer, in the middle of a deploy, six tries may all reach nodes of the other release. The read then fails, though only a field was added.
- A repeated `Ask` gets the first reply, as its release wrote it. If that has a member which neither type knows, and lacks a field, it fails with `ErrBadReply`.
- A type with marshalers of its own is not looked into, and nodes before cluster version 11 cannot be asked.
