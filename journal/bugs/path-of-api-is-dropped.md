# The path of `--api` was dropped, so the token went to another service

Status: fixed

**Found by** trying 0.7.0 as operators run it.

**How it showed.** With `--api https://HOST/tern`, commands asked `https://HOST/v1/...`. The status page named its files from the root too.

**Cause.** Routes were resolved against the address as absolute paths.

**Fix.** They are appended. A final `/v1` is taken off, as such addresses worked before. The page uses relative addresses, and keeps a token for each path.

**Test.** `TernClientTest.keepsThePathOfItsAddress` and `StatusPageTruthTest.itWorksUnderAProxysPrefix`.
