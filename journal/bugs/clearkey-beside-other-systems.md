# hls.js could not use ClearKey beside another DRM system

**Symptom.** A package by the recipe of `docs/drm.md` played with ClearKey in dash.js and Shaka Player. hls.js failed with `keyLoadError`.

**Cause.** hls.js ignores the key format `urn:uuid:1077efec-…` of the common system. If that is the only tag, it falls back to the `encrypted` event. Beside a Widevine or PlayReady tag, it chooses only among the formats that it knows.

**Fix.** Such a playlist also has a tag with `KEYFORMAT="org.w3.clearkey"`. hls.js then takes the init data from the header's `pssh` box. A package without the common system plays with ClearKey only in Shaka Player; the gateway adds no system that
the packager was not asked for. `tests/browser/test_encrypted_tracks.py` has all three libraries.
