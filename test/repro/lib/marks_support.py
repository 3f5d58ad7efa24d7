"""Shared functions of the reproductions on supersession marks. Devices run `sync --once`, which observes no reads, as in macOS and Windows."""
import random
from lib.clientloss_support import *


def create_document(seed: str, edits: dict[int, str] | None = None) -> str:
    """Return 40 distinct lines. edits maps a line index to the label of the line that replaces it."""
    labels = [(edits or {}).get(index, f"{seed} line {index}") for index in range(40)]
    return "".join(f"{label} {random.Random(label).getrandbits(200):x}\n" for label in labels)


def exchange_changes(author: Device, colleague: Device) -> None:
    """Commit the local changes of author, and install them on colleague."""
    sync_once(author)
    sync_once(colleague)


def save_files(author: Device, colleague: Device, contents: dict[str, str]) -> None:
    write_files(author.root, contents)
    exchange_changes(author, colleague)


def describe_conflicts(device: Device) -> list[str]:
    return [f"{conflict['kind']} {conflict['copy']['path']}" for conflict in list_conflicts(device)]


def require_texts_kept(device: Device, *expected_texts: str) -> str:
    """Assert that each of expected_texts is in a current file of device, or in a revision that an open mark offers."""
    summary = f"files {sorted(read_tree(device.root))}, conflicts {describe_conflicts(device)}"
    missing_texts = [text for text in expected_texts if not is_text_kept(device, text)]
    assert not missing_texts, f"no current file or marked revision contains {missing_texts}: {summary}"
    return summary
