# A filter with an accent, as curl sends it, silently matched nothing

Status: fixed

**Found by** the tester who worked as a user in the field.

**How it showed** `?label=site=zürich` gave an empty list, and `PUT .../fête` made `fÃªte`.

**Cause** Netty reads a request line as Latin-1.

**Fix** `Target` decodes the URL to bytes and those as UTF-8, and refuses what is not UTF-8. A semicolon no longer ends a parameter, and parameters past the 1,024th are no longer dropped.

**Test** `readsAUrlAsUtf8WhetherOrNotItIsEscaped` and `refusesAUrlThatIsNotUtf8` in `HttpServerTest`, which failed without the fix.
