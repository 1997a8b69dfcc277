# `remote_cidr: null` in the API opened a port to everyone

Status: fixed

**Found by** the tester of the known bugs.

**How it showed** A template with an unset variable wrote `null`. `tern apply` refused it, but the API saved a rule for anyone.

**Cause** The parser took `null` in a rule as a field that was left out.

**Fix** `NullsInRules` refuses a `null` that would widen the rule. One that widens nothing, as in `remote_group: null` beside a `remote_cidr`, is still taken, since generated clients send those. The first fix refused in the parser. A tester of the fixes found that the retry of what 0.4.0 had saved then got a 400, so the check now comes after parsing, and the key is looked up before the refusal.

**Test** `TrueAnswersTest.aNullThatWidensARuleIsRefusedUnlessAnEarlierReleaseSavedItUnderThatKey`, which failed without the fix, and `NullsInRulesTest`.

**Cost** A program that wrote `null` for "anyone" must leave the field out.
