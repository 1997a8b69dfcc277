# `apply` crashed on Tern's own export

Status: fixed

**Found by** the tester of the clients.

**How it showed.** An emoji across a 64 KiB boundary ended the command with an exception. A description with U+007F to U+009F or U+FFFE made a JSON
export unreadable.

**Cause.** The YAML library overruns a buffer that ends within a surrogate pair. And JSON was read by YAML's stricter rules on characters.

**Fix.** One buffer holds the whole text, and those characters are escaped before JSON is read.

**Test.** `OperationFilesTest.anyCharacterThatJsonMayHoldIsReadAnywhereInALongFile`, which fails without the fix. `PrintedTextTest` prints and reads back all of Unicode.
