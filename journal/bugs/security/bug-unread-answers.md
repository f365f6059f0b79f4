# The weakest token could have all others refused

`unread_answers`

**How it showed.** Three hundred connections asked for `/openapi.json` and did not read it. Every other token's sends got 429.

**Cause.** An answer that no route had claimed room for was charged to the gateway's budget by force, however much its token held.

**Fix.** `/openapi.json` is one copy for all, and is no longer charged. Other such answers to a GET, as of `/v1/cluster`, must fit in a budget for
reports, or get 429. That is apart from the budget for requests and shared among tokens in the same way, so an operator still sees a node that is full of sends.

**Test.** `TestBugUnreadAnswers`.

**Cost.** The new budget is 3/256 of `--memory`, on top of the shares. It fills only if answers are left unread.

**Attacked.** The test fails with the fix undone. [Bodies that never end](bug-slow-bodies-keep-out-batches.md) still keep out other tokens' large batches.
