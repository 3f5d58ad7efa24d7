"""Importing this makes upgrade_support start the programs of 7b4767fc. It builds them unless TESSERA_PREVIOUS_BIN_DIRECTORY names them."""
import atexit, os, shutil, subprocess, tempfile

PREVIOUS_RELEASE = "7b4767fc"


def build_previous_release() -> str:
    directory = tempfile.mkdtemp(prefix="tessera-previous-")
    atexit.register(shutil.rmtree, directory, ignore_errors=True)
    subprocess.run(["tar", "-x", "-C", directory], input=subprocess.check_output(["git", "archive", PREVIOUS_RELEASE]), check=True)
    subprocess.run(["go", "build", "-trimpath", "-o", "bin/", "./cmd/tessera"], cwd=directory, check=True)
    return f"{directory}/bin"


os.environ["TESSERA_RELEASE_BIN_DIRECTORY"] = os.environ.get("TESSERA_PREVIOUS_BIN_DIRECTORY") or build_previous_release()
