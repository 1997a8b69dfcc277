# Clearing fields from a generated client

A patch is a JSON merge patch, so null clears a field. Generated clients do not keep "null" and "left out" apart. With OpenAPI Generator 7.27:

| client | a member that may be null, left out | a list that may not, left out | can it send null? |
| --- | --- | --- | --- |
| Python, by constructor | left out | left out | yes |
| Python, by `from_dict` | sent as null | left out | always does |
| Java | left out | sent as `[]` | no |

A port's patch of one field went out with 17 nulls, and [undid its binding and its groups](bugs/generated-patch-changes-other-fields.md).

## Options

- **Declare nothing as nullable, and add a list of fields to clear.** The obvious way, and the first plan. But the Java client would then send `security_groups: []` in every patch, as it did for the one list that was not nullable.
  Python's `PortPatch(switch=None)` would silently stop unbinding, and the document would hide what the server does.
- **Refuse a patch in which every field is null or set.** That is safe, but leaves `from_dict` unusable.
- **A list `clear` that is itself nullable, and whose presence makes other nulls mean "left out".** Chosen. A client that fills in nulls fills in this one too, so it says of itself that its nulls mean nothing.
  Nothing changes for any other client, and Java gains a way to clear. It is resolved in the parser, so the log and the feature level are untouched.

Its cost: `from_dict({"switch": None})` cannot be told from a dictionary without that key. If such a patch sets nothing else, it is refused with a pointer to `clear`.

## Holding the document to the parser

`ApiDocumentTest` gives every member of every operation, at any depth, each of 28 sample values, and requires that the schema and the parser agree.
That needed patterns for names and addresses, limits for texts, and the demands among a rule's fields, as `dependentSchemas`, which generators pass over.
The parser stays more forgiving of spelling, and of a null in a list's entry that widens no rule, since programs for 0.5.0 may send those. What a schema cannot say, such as a range with host bits, is still a 400.
