"""The loader's unit tests, and its packed tarball as a TypeScript project uses it."""

import re
import subprocess
from pathlib import Path

from tests.browser.loader_package import WEB_DIRECTORY, run_npm

IMPORTS = """
import * as dashjs from "dashjs";
import Hls from "hls.js";
import shaka from "shaka-player";
declare const signedUrl: string;
declare const video: HTMLVideoElement;
"""


def test_policy(loader_project: Path) -> None:
    assert re.search(r"^\S+ fail 0$", run_npm(loader_project.parent / "loader", "test"), re.MULTILINE)


def test_examples_of_the_readme_compile(loader_project: Path) -> None:
    readme = (loader_project / "node_modules" / "stripecast-loader" / "README.md").read_text()
    examples = re.findall(r"```js\n(.*?)```", readme, re.DOTALL)
    paths = [loader_project / f"example_{index}.ts" for index in range(len(examples))]
    for path, example in zip(paths, examples):
        path.write_text(IMPORTS + example)
    flags = "--noEmit --strict --skipLibCheck --target es2022 --module es2022 --moduleResolution bundler".split()
    assert len(paths) == 3
    subprocess.run([WEB_DIRECTORY / "node_modules" / ".bin" / "tsc", *flags, *paths], cwd=loader_project, check=True)
