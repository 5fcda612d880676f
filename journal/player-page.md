# The player page: one way to recover

The page stayed dead after an outage, and a rewind played the audio and quality from before the viewer's choice.

hls.js and dash.js each have their own recovery and flush calls, for some errors and some buffers. The page uses none of them. It has one
operation, which restarts the library at a position with the viewer's choices. That serves a resume, a change of format, a recovery, and
a seek into media that was buffered before a choice. It costs one more start wait at the first such seek.

The libraries hide why a request failed, so the page fetches the playlist itself, and keeps the last frame until that succeeds. With
the whole cluster stopped for 45 s, the message came after 3.6 s, and the film continued 0.8 s after `cluster up` had returned (one run).
A stream that was resumed elsewhere is not resumed automatically, because two tabs would evict each other forever.

What failed:

- Applying the quality at dash.js's `streamInitialized` played the first segment in the wrong one. It is now set from the parsed manifest.
- Following the browser's subtitle menu switched DASH subtitles off: dash.js names a text track after its adaptation set's id, and the manifest had none.

## The rules as built in 0.4

### The web page

The page lists the titles in natural order, 200 at a time. Its filter has the head-end search for words in any order, without case and accents. The browser remembers each
title's stream and its audio, subtitle and quality choices. A click replaces the current title only once the new one is admitted.
Of several tabs with one title, the one that started it last keeps the position, and the others stop.

After an outage or a refusal, the page shows a message and continues by itself. It waits for the viewer only if the title is
deleted, the link has expired, the browser cannot decode the title, or the stream was revoked or resumed elsewhere.
