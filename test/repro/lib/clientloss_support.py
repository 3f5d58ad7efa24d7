"""Shared functions of the reproductions in which a client replaces or deletes a colleague's work."""
from lib.deviceloss_support import *


def require_cli(device: Device, *arguments: Any) -> str:
    """Run a command that must have exit status 0, and return its standard output."""
    result = device.run_cli(*arguments)
    assert result.returncode == 0, f"setup: tessera {arguments} has exit status {result.returncode}: {result.stderr}"
    return result.stdout.strip()


def sync_once(device: Device) -> None:
    result = device.run_cli("sync", device.namespace, device.root, "--once")
    assert result.returncode in (0, 3), f"setup: sync --once has exit status {result.returncode}: {result.stderr}"


def require_contents(device: Device, *expected_texts: str) -> str:
    """Assert that each of expected_texts is in a file beneath the root of device, and return a summary."""
    summary = f"{device.user[:3]} has {read_tree(device.root)}; {describe_status(device)}"
    missing_texts = [text for text in expected_texts if not find_paths_with(device.root, text)]
    assert not missing_texts, f"no current file contains {missing_texts}: {summary}"
    return summary


def load_then_receive_revision(a: Device, b: Device, path: str, other_files: dict[str, str] | None = None, remote_root: str = "") -> None:
    """Start both devices, read path on a, and install "edit by ben" there unread. a syncs only the directory remote_root."""
    write_files(b.root / remote_root, {path: "v1"} | (other_files or {}))
    start_devices(b)
    start_devices(a)
    (a.root / path).read_text()
    require_synced(a, b)
    write_files(b.root / remote_root, {path: "edit by ben"})
    wait_until_idle(a, b)
    assert (a.root / path).stat().st_size == len("edit by ben"), f"setup: the revision of {path} has not arrived"
