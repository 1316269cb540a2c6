# E164 made a foreign number domestic

## The problem
A tester (a model) gave `E164(callee, 'HR')` the number 88299123456789, as a switch writes it without its plus. It became +38588299123456789, which no hot list has.
The foreign reading was taken only if it was a valid number, and revenue share fraud often calls ranges that are not allocated.

## The fix
The foreign reading is now also taken if the domestic one is too long, or if only the foreign one has a possible length. No text gains or loses a value, so no build takes another's push for unsound.
A text that is too long, and begins with no country's code, still becomes a domestic number. `TextFunctionsTest` has the cases.

## What it costs in an upgrade
The keys of those numbers change, and each node works keys out for itself.

| option | why not, or why |
| --- | --- |
| Stored rules keep the old reading, and new ones get a mark in their text | A rule would have to be put again, with a key that counts as another. A rule of 30 days would lose its whole archive for a few numbers. |
| The reading follows the feature level | Every cache of parsed rules would depend on the level, and the archives would have the old keys all the same. |
| **Change it at once, and open those rules' lanes anew at the raise** | Chosen. |

We upgraded a cluster of two sites from 0.8.0, one site at a time, under a rule of an hour and one of a week. No node failed, and ordinary numbers were alerted as ever.
One such number had two calls at an old site and two at a new one, and got no alert until the raise, which brought it. A number that had been alerted under its wrong key was alerted again under the right one.

So a match of such a number can be lost if the raise comes over an hour after it. And a long rule no longer counts the calls of such a number that 0.8.0 had archived under the wrong key, once they have left the site's log.
The raise delays all rules that call `E164`, for about as long as a new rule prepares.
