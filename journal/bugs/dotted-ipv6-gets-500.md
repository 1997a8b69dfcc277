# An IPv6 address with a dotted end got a 500

Status: fixed

**Found by** trying 0.7.0 as operators run it.

**How it showed.** `64:ff9b::192.0.2.33` got a 500 wherever only IPv4 is taken.

**Cause.** Netty's test for IPv6 did not know that form, and `IpAddress.parse` did.

**Fix.** Only the latter decides. Text is parsed before the log, so no level is needed. `?ip=` takes IPv6 too.

**Test.** `OperationParserTest`.
