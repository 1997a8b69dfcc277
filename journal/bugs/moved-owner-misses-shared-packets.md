# The owner of a shared address can miss packets just after it has moved

Status: open

**Found by** the packet model.

**How it showed.** In 2 of 10 seeds on a busy machine, the owner was bound to another switch, and the next reply to its shared address never came. Both
seeds had passed before, so it is a race.

**Cause.** Not established. A port that is new on a switch stands by for the first claim that it hears, and its own follows up to a second later. The agent of
a switch that a former owner has left may still be repeating an old one.

**Fix.** No attempt yet.

**Test.** `UpheavalsTest` counts such a loss as this bug, within 2 s of the move. Any other loss, and any leak, fails it.
