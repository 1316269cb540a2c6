# The layout, and tests side by side

## Moving the packages
The site had 70 files in one package, and `node` was a module with eleven jobs. A program on the compiler's API moved them all in one commit, from a table of old and new names.
It added the imports, and made public exactly the 1,129 declarations that are now used across a package's border. That is the price of the layout: much that was private to a package no longer is.

The packages of the site and of the coordinator still have cycles, because the classes did. `ArchitectureTest` holds the directions that are true today.

One thing broke, and no compiler showed it. Maven takes the nearest of two versions of a library, and with more modules JRaft's old `slf4j-api` became the nearest. Nodes then logged nothing, and some never became ready.
The version is now fixed for all modules.

## Why the tests took 41 minutes
Maven runs a module's tests only after those of all modules below it, even with `-T`. Most of that time one to four cores were busy.

| change | effect |
| --- | --- |
| One build, and then a Maven for each module, side by side | The whole takes as long as the slowest module. |
| No compiling in those Mavens (the profile `built`) | Without it, one rewrote the classes that another was loading. |
| The lab's cases run side by side, and not only its classes | No class of twenty cases holds one core for three minutes. |
| Real nodes get cores of their own | Simulations take every core that they are given, and a starved node misses its timeouts. |

Only the total was timed, and [the tests' page](../docs/tests.md) has it. No test or seed was dropped.

What remains is one seed of the ordeal. Seed 11 has a cut of over an hour and a paused key, and at 9355888e each of its two runs had not ended after 13 minutes, where most seeds take half a minute.
We first suspected seed 3, which floods a key, and that JUnit ran the seeds one after another. Both guesses were wrong.

## The wrapper
`mvnw` uses the installed Maven if there is one, and otherwise fetches a fixed version from Apache and checks its digest. That second path was tested against a local copy of the archive.
