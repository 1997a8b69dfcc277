# The advised repeat of `apply --in-parts` applied every part again

Status: fixed

**Found by** the tester of the clients.

**How it showed.** After exit 4, the repeat with the key from the message enabled a port that an operator had disabled in between.

**Cause.** Each part drew its own key, and the repeat derived others from the last one.

**Fix.** A part's key (`PartKey`) names its place and a digest of what came before it. Given such a key, the command goes on from there. Deriving all
keys from one and sending every part again was the first idea. It fails after ten minutes, when the keys are forgotten, and after a refusal, which its
key remembers.

**Test.** `ApplyCommandTest.theKeyInTheMessageGoesOnAfterALostAnswerAndAfterARefusal`, which fails without the fix.

**Cost.** A command that goes on waits only for the parts that it sends.
