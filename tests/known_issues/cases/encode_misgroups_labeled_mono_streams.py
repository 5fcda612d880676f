"""`ingest --encode` takes the back channels of a labeled 7.1 mix as a stereo mix, so the default track has no
dialogue.

Promise: docs/encoding.md gives stereo and 5.1 for each mix, and assumes a channel order only without channel
labels.
Trigger: a QuickTime master has eight mono PCM streams labeled L, R, C, LFE, Ls, Rs, Lrs and Rrs. Only C has a
signal.
Expected: the default audio track has the center channel, or ingest refuses the master. The warning that the streams
have no channel labels is false, and does not count. --control: the master has only the first six streams.
"""

import array
import re

from tests.known_issues.support.local_cluster import IS_CONTROL, check_setup, exit_with_result
from tests.known_issues.support.media_support import HlsTitle, create_cluster

channel_labels = ["FL", "FR", "FC", "LFE", "SL", "SR", "BL", "BR"][: 6 if IS_CONTROL else 8]
with create_cluster() as cluster:
    inputs = " ".join(
        f"-f lavfi -i sine=d=4:r=48000,volume={int(label == 'FC')},channelmap=0:{label}" for label in channel_labels
    )
    maps = " ".join(f"-map {index}" for index in range(len(channel_labels) + 1))
    cluster.run_ffmpeg(f"-f lavfi -i testsrc2=d=4:s=320x180 {inputs} {maps} -c:v prores_ks -c:a pcm_s24le film.mov")
    is_saved, output = cluster.attempt_ingest(cluster.directory / "film.mov", "--encode")
    peak_amplitude = None
    if is_saved:
        title = HlsTitle(cluster, "film")
        match = re.search(r'TYPE=AUDIO,.*DEFAULT=YES.*URI="([^"]+)"', title.master_playlist)
        check_setup(match, "master.m3u8 has no default audio track")
        samples = array.array("h", cluster.run_ffmpeg(f"-i {title.download_track(match[1]).name} -f s16le -"))
        peak_amplitude = max(samples)
exit_with_result(
    not is_saved or peak_amplitude > 500,
    "peak_amplitude over 500 in the default audio track",
    f"peak_amplitude={peak_amplitude} {output!r}",
)
