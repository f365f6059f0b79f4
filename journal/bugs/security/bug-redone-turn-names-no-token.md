# A redone turn named no token

`redone_turn_names_no_token`.

**Who found it.** An independent tester.

**How it showed.** The refusal had `sent_by`, and the turn that applied its message had none.

**The cause.** The redo took only the message and the body from the refused turn.

**The fix.** It takes the name too.

**Test.** `TestRedoNamesTheTokenOfItsMessage`.

**Cost.** None.
