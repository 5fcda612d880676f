# Quoting invalid UTF-8 ended the process

The fuzzer of unit requests found a `Range` header that would have ended a node. fmt 9's debug
format fails an assertion if its text ends inside a multi-byte character. So did 24 other messages that quote a user's text, such as a Latin-1
"café" in a manifest or an argument. Cutting valid text to a length could cause it too.

`QuoteText` replaces them all, and the lint rejects the format. It uses the JSON library, which replaces invalid bytes. Abseil's escapes were rejected,
because they also escape apostrophes and either keep invalid bytes or escape all non-ASCII text.
