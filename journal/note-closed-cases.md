# Typing a note closed cases with wrong verdicts

**Found by** a tester (a model). With round trips of 80 ms, a click on the comment box just after "Take it" or `f` did not reach it. Each `a` and `f` of the sentence then closed a case, five in all.

**Cause.** A busy card was `inert` as a whole, so its fields refused the focus, or lost it when the card was drawn anew. The page took the letters for commands.

**Fix.** A letter is a command only if the analyst is in no field, so no field may refuse or lose the focus. A busy card now freezes only its links and buttons, and a field hands its focus to its successor. Text that is typed while another case loads goes to that case. A verdict does not move on while the focus is in a field, and any letter that is no command begins a comment.

A tester (a model) then found that turning the page emptied the card, with the same result. It now stays, and a card with no case yet gets a box too.

We rejected a least time that a card must be in view. A sentence outlasts any such time, and a quick analyst would lose keys.

**Cost.** None in speed. A sentence that is typed with no click on any field, and begins with a small `a` or `f`, is still a verdict.

**Test.** `QueueTest.aNoteThatIsTypedWhileTheCardIsBusyGoesIntoItsBox` holds up the calls at each of three points. `aSentenceThatMissesItsFieldGivesNoVerdict` has the other ways to lose a field.
