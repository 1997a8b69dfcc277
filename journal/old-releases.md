# Dropping what served only old releases

## The problem

A live upgrade need only work from 0.7.0, but every release's data must still open. The code did not say which of the two a
check of the feature level served. It compared levels in 133 lines of 48 files, with names such as `MENDED` that tell nothing of what differs.
A review guessed that keeping only two levels would save 2,000 lines.

## What went

| Part | Lines of product code saved |
| --- | --- |
| Writers of images 2 to 7. Image 8 holds the level, so it can hold any older one | 89 |
| Streams for receivers of old levels, and the request of 0.5.0 | 3 |
| Optional ends of frames, and the guess at a switch's contact. The refusals of old peers took their place | -2 |
| Cursors for members below level 6, uncompressed commands, and guesses in the status | 33 |
| The command line's allowances for old clusters | 18 |
| **In all** | **141** |

Each frame was compared with what 0.7.0 writes. A peer of 0.6.0 is refused at its greeting, with the cause, on the links of the log, the map and the reports.

## What stayed, against the guess

Nearly every check of a level decides how the log is applied, and so must stay for old logs. These looked like candidates too:

- **`Levels.fit` and `EarlierAnswers.atLowerLevels`.** An old folder holds answers to requests that were saved without their `revision`. A retry must still find its answer.
- **The levels of commands.** Any member could now read them, but no release has applied them at a lower level, and an old folder stays there only until its lower layers start.
- **Sets of tenants and sweeps in cursors.** They go by the log's record of installs, which levels below 7 lack, and only level 8 keeps in full.
- **The ends of `SeatReport`, `Lease` and `Offer`,** which today's writers leave out too.
- **Old versions on switches, receipts files, and certificates of 0.1.0.** They are stored data.

## Named questions

| Option | Cost |
| --- | --- |
| A method for each question, as in Kafka's `MetadataVersion` | about 360 lines for 90 questions, and a new type wherever a level is an `int` |
| An enum, `Feature`, with a line for each | 123 lines, and 31 in the callers |

The enum won. It also shows on one page what each level changed. A script took each feature's level from the comparison that it replaced.
So the product's code is 13 lines longer than before, and compares with no old level.

## How it was checked

`experiments/schema/same` gives the same answers, costs and records as 0.7.0 at levels 2 to 8. Both builds load each other's images to the same state.
That check found one difference in the first try: the image also held the key spaces of kinds above its level, whose settled group older images drop.
It did no harm, but two members could have had different bytes, so those are still left out.

`StoredFormatTest` now takes a snapshot of every fixture at its old level, restarts from it, and only then lets the level rise.
