# In parts, `cidr6: auto` took prefixes that a later part named

Status: fixed

**Found by** the tester of the clients.

**How it showed.** One tenant got 17 of another's 60, and `apply --in-parts` stopped halfway.

**Cause.** The order of parts knew only of outside addresses and `ofport`s. `apply --help` also promised all or nothing, though an export goes in parts unasked.

**Fix.** If a file has both, every subnet that names a prefix goes before any with `auto`. No subnet needs another, so that order always exists, and `avoid` needs no new form. The help speaks of parts.

**Test.** `PartsTest.noPartIsGivenAPrefixThatALaterOneNames`.
