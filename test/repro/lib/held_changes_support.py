"""Steps of check_turns for reproductions of changes that sync holds as a possible backup."""
from lib.turns_support import *

REJECT_STEP = f"a {TESSERA} resolve . --restore-deletes"


def build_copy_steps(setup_command: str, colleague_command: str, command_before_start: str = "true") -> list[str]:
    """A makes a backup, B saves x and y, and A restores the backup with `cp -r` while its sync is stopped."""
    return [f"a echo same >same; echo x1 >x; echo y1 >y; {setup_command}", "a mkdir ../backup; cp -a * ../backup",
            f"b cat x y; echo x2 >x; echo y2 >y; {colleague_command}", "a STOP",
            f"a cp -r ../backup/. .; sleep 0.1; {command_before_start}", "a START"]


def run_steps(a: Device, b: Device, steps: list[str]) -> None:
    """Run steps in the format of check_turns."""
    start_devices(a, b)
    for step in steps:
        device, command = {"a": a, "b": b}[step[0]], step[2:]
        if command == "STOP":
            device.stop_sync()
        elif command == "START":
            device.start_sync()
        else:
            subprocess.run(command, shell=True, cwd=device.root, check=True, capture_output=True, env=device.environment)
        time.sleep(1.2)
        if a.process.poll() is None and b.process.poll() is None:
            wait_until_synced(a, b, timeout_s=8)


def check_files(steps: list[str], expected_files: dict[str, bytes | None]) -> None:
    """Like check_turns, but permit conflict copies."""
    def compare_files(a: Device, b: Device) -> str:
        run_steps(a, b, steps)
        actual_files = {path: read_file(b.root / path) for path in expected_files}
        summary = f"B has {actual_files}, expected {expected_files}; A: {describe_status(a)}"
        assert actual_files == expected_files, summary
        return summary
    run_check(compare_files)
