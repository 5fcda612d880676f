# A header that reaches its limit exactly makes the HTTP parser compute with a null pointer

**Found by** the `server_input` fuzzer, in a run of the test suite.

**Symptom.** UBSan reported a non-zero offset applied to a null pointer in Beast's `parse_fields`. A release build answers
correctly, with 413.

**Cause.** With no byte of the limit left, the parser got an empty `string_view`, for which `asio::buffer` returns a null
pointer. The first guesses were Beast's handling of a control character in the reason phrase, and of folded fields.

**Fix.** The buffer is made of the input's pointer and a length.

**Cost.** None.

**Tests.** `scripts/fuzz` always runs a request line of exactly that length, because only Clang's UBSan reports the offset.
`HttpTest.RefusesAHeaderWhoseFirstLineHasExactlyTheLimit` checks the answer.
