# 541. An omitted enum is read only from a recorded writer

**[Decision 545](545-four-fixes-tried-on-real-nodes.md) has since narrowed this to repeats.**

## The problem

`reply_changes_before_version_13`: a reply leaves out an enum at 0, a deploy gives 0 another name, and a repeated `Ask` reads its first reply by the new name. [The gate](332-what-clients-omit.md) refuses such a deploy only from version 13, and a receipt does not say which release wrote it.

Only enums are at stake. A field that has moved leaves a member which no outline accounts for, and the read fails already. If it was left out, it was zero.

## The decision

Each shard already notes its first token at version 13, and backups carry that. A reply under that token or a later one is of a release that the gate has recorded.
If a reply leaves out an enum, and is a repeat or came before the client knew the cluster to be gated, `Ask` fetches that token, once for each slice. For an earlier reply it fails with `ErrBadReply`. The message stays applied, and `Client.Send` gives the JSON as it is.

Below version 13 there is no such token, so every such `Ask` fails. That also ends a case which had no test: a first answer that is checked against the outline of another node, in the middle of a deploy.

Two releases that run side by side as the version rises are both recorded, unjudged. A node now calls the cluster gated only while the recorded forms of its replies agree.

## Options

| Option | Why not |
| --- | --- |
| Refuse the deploy, by a file of forms in each folder | It judges neither the deploy that leaves `5002eb52` nor any before it, and not an empty node. |
| Answer the repeat with `id_unverified` | That tells the caller to take the first answer, which is the misread one. It would also fail senders that read no reply. |
| A flag in the acknowledgement | Every form of an answer would change, and the binary one has no spare bit that old clients pass over. |
| Spell the enum out in replies at version 12 | It does nothing for stored replies, an unnamed 0, or a `MarshalJSON`. |

## Cost, and what is left

A sound program's typed `Ask` fails if its reply leaves out an enum, and either the cluster is at version 12 or the id is from then. Sends pay nothing.

A caller that reads the JSON itself, as the Python and TypeScript clients do, gets the first answer byte for byte and must know what an absent member meant. A Go client of `5002eb52` misreads as before.
Read from the code and not run: if two disagreeing releases run as the version rises, a client that fetches outlines in the moment between their registrations takes the cluster for gated.
