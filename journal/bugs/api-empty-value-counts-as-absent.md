# An empty, null, repeated or misspelled value counted as absent, and widened the request

**Found by** an independent test of the manual, by a model, on the real programs.

| Request | Effect |
|---|---|
| `GET /v1/viewings?account=`, or `?account=&account=carol` | Every customer's history |
| `POST /v1/urls` with a null `end_unix_s`, `max_height` or `account`, or an empty account | A URL without that restriction |
| `DELETE /v1/titles/dune?version=` | The current version was deleted |
| `GET /v1/titles?available=True` | Embargoed titles were listed |
| `stripecast url --page $UNSET` | A URL for the whole catalog |

**Cause.** `GetParameter` gave "" for an absent and for an empty parameter, the router kept the first of a repeated one and the JSON parser the last,
null stood for absent, and each boolean was compared with "true". [The earlier fix](api-absent-value-widens-access.md) had guarded only `title`.

**Fix.** Two functions check every request before its handler runs, at head-ends and gateways: `CheckQueryParameters` and `ParseJsonObject`.

| Option | Verdict |
|---|---|
| Make `GetParameter` return an optional, and check in each handler | About 60 call sites, and the next handler can forget it. Rejected |
| Refuse centrally, so that "" can only mean absent | Chosen. No handler changed |
| Accept `True` and `1` as true | It guesses, and `on`, `yes` and `0` would follow. The 400 names the two values |
| Refuse an empty `after` and `search` too | The example backend of 0.4.0 sends `after=` for the first page, and a search box sends its empty text. Neither is a restriction, so nobody would gain. They have `allowEmptyValue` |
| Check a player's `CMCD` | A player makes it, and would lose its media. It stays unchecked, as do the parameters that a gateway does not know |

The project's own clients sent null and "" for every unset field of a message. `HeadendClient` now leaves those out. That widens nothing, since the CLI refuses an empty argument.
Only the top level is checked: nested objects are messages that the programs exchange, in which null is documented.

The CLI cannot see an unquoted empty variable, so the whole catalog needs `--all-titles`.

**The limit of 4,096 JSON tokens** went with this. It existed because nlohmann's parser is quadratic with a callback, and it kept titles with over 72 tracks and batches of 512
revocations from being restored. The depth and repeated keys are now checked in a SAX pass of their own, which is linear, and the body's 1 MiB bounds the time.

**Tests.** `tests/integration/api/test_parameters.py` sends each kind of value for each parameter and field of both OpenAPI files; all three cases fail on 0.4.0. `JsonFieldTest` has the parser's.
Two cases of `test_request_limits.py` expect another message, with the same status.
