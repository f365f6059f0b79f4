# A time-out gave actors each other's states

**Found by** an independent tester: `typescript_timeout_gives_actors_each_others_state`.

**How it showed.** One handler read its collection under the `timeout` of `node:vm`. From then on sound actors got 200, and saved the whole state of the actor before them.

**Cause.** The time-out came between a query and its result, which stayed in the pipe. The worker took it for steps, and answered one frame too many. Only their order matched answers to steps.

**Fix.** [Protocol 2](../../decisions/610-every-answer-names-its-question.md). Each frame, answer and query has its number, and both ends check them. A worker that has a query unanswered ends before it sends anything else.

**Tests.** `TestAReadInTypeScriptThatIsInterruptedGivesNobodyAnothersData`, and its twin for Python, interrupt the real libraries at every line of a read. `TestAnAnswerForAnotherTurnIsNeverUsed` has the node's side.

**Cost.** 4 bytes a frame, 2 to 5 an answer and 20 a read. A read that is interrupted on the pipes costs a worker, and its turn is repeated alone. A library and its node must be of one release.
