# A time in the wrong unit was accepted, and did nothing

**Symptom.** A revocation with `revocation_unix_ms` in seconds answered 200. It covered what had been issued before 1970-01-22, so nothing.

Every number of both APIs was then checked for the same kind:

| Parameter | Effect of another unit | Now |
|---|---|---|
| `revocation_unix_ms` | Seconds revoked nothing | 400 if it is over 32 days old |
| `link_signed_unix_ms` of an admission, resume or renewal; `signed_unix_ms` of a URL check | In microseconds, no revocation of the account ever covered the stream | 400 unless it is a date from 2000 to 2999 |
| `expiry_unix_s` of a URL check | None, as the check does not use it | The same |
| `age_ms` | Microseconds or a Unix time made the new stream the oldest, which the limit revoked | 400 above an hour |
| `position_s` of a report | Milliseconds stored the title's end | 400 from 60 s after the end; the playback's token has the duration |
| `expires_in_s`, `start_s`, `duration_s`, `viewers`, `limit`, `command` | Refused outside their ranges already | Unchanged |

The signing times are not compared with the clock, because a URL that a head-end with a wrong clock has signed must keep working. A small duration in the wrong unit, such as 5000 for 5 s of a long
film, is a valid value, and cannot be detected.

**Tests.** `AccountTest.TimesInAnotherUnitAreRefused` and `test_position_in_milliseconds_is_refused`.
